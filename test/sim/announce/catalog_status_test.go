package announce_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestProviderStatusNamesAFullOrStalledCatalog(t *testing.T) {
	t.Parallel()
	const faultDuration = 70 * time.Second
	for name, fault := range map[string]struct {
		inject   func(*simtest.Network)
		expected string
	}{
		"full": {func(n *simtest.Network) { n.OldClient.Faults.SetDiskFull(true) }, "space"},
		"stalled": {func(n *simtest.Network) {
			n.DiskDelay = func() time.Duration { return faultDuration + time.Second }
			n.OldClient.Peer.Provide(n.NewContents(1), 0, func([]announce.Result, error) {})
			n.DiskDelay = nil
		}, "Check the disk"},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseLifetime(80*time.Second, 36*time.Second))
			n.Store(n.OldClient, 20)
			fault.inject(n)
			n.Run(faultDuration)
			if status := n.OldClient.Peer.GetStatus().Provider; !status.IsAtRisk || !strings.Contains(status.WriteError, fault.expected) {
				t.Errorf("the status is %+v, expected a risk and an error with %q", status, fault.expected)
			}
			n.OldClient.Faults.SetDiskFull(false)
			n.Run(n.Config.ReannounceInterval)
			if status := n.OldClient.Peer.GetStatus().Provider; status.IsAtRisk || status.WriteError != "" {
				t.Errorf("the status after the fault is %+v, expected no risk and no error", status)
			}
		})
	}
}
