package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

func TestProviderStatusNamesAFullOrStalledCatalog(t *testing.T) {
	t.Parallel()
	const faultDuration = 70 * time.Second
	for name, fault := range map[string]struct {
		inject   func(*network)
		expected string
	}{
		"full": {func(n *network) { n.oldClient.Faults.SetDiskFull(true) }, "space"},
		"stalled": {func(n *network) {
			n.DiskDelay = func() time.Duration { return faultDuration + time.Second }
			n.oldClient.Peer.Provide(n.newContents(1), 0, func([]announce.Result, error) {})
			n.DiskDelay = nil
		}, "Check the disk"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 0, useLifetime(80*time.Second, 36*time.Second))
			n.store(n.oldClient, 20)
			fault.inject(n)
			n.Run(faultDuration)
			if status := n.oldClient.Peer.GetStatus().Provider; !status.IsAtRisk || !strings.Contains(status.WriteError, fault.expected) {
				t.Errorf("the status is %+v, expected a risk and an error with %q", status, fault.expected)
			}
			n.oldClient.Faults.SetDiskFull(false)
			n.Run(n.Config.ReannounceInterval)
			if status := n.oldClient.Peer.GetStatus().Provider; status.IsAtRisk || status.WriteError != "" {
				t.Errorf("the status after the fault is %+v, expected no risk and no error", status)
			}
		})
	}
}
