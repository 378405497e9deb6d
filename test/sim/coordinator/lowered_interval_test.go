package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestLoweredIntervalReplacesARunningLongerOne(t *testing.T) {
	defaults := config.NewDevelopmentParameters(simtest.RecordLifetime)
	for key, interval := range map[string]time.Duration{
		"probe_interval": defaults.ProbeInterval, "heartbeat_interval": defaults.HeartbeatInterval, "repair_interval": defaults.RepairInterval,
	} {
		t.Run(key, func(t *testing.T) {
			n := simtest.NewNetwork(t, 9, 0)
			n.MustConfigure(simtest.NewChange(t, key+"=2h"))
			n.Run(2 * defaults.RepairInterval)
			n.MustConfigure(simtest.NewChange(t, fmt.Sprint(key, "=", interval)))
			content := n.NewContents(1)[0]
			n.Plant(content, n.GetServers()[:3])
			n.Run(2 * interval)
			if n.WaitUntil(2*defaults.RepairInterval, func() bool { return !n.IsReady() }) {
				t.Error("a healthy peer is not ready")
			}
			if count := n.GetMigrationStatus().ClientCount; count < 1.5 {
				t.Errorf("the census has %.1f clients, expected 2", count)
			}
			if holders := n.GetHolders(simtest.OldVersion, content); len(holders) <= 3 {
				t.Errorf("the record has %d holders, expected repair to add some", len(holders))
			}
		})
	}
}

func TestLoweredRenewIntervalAppliesToTheGrantThatBringsIt(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0)
	n.MustConfigure(simtest.NewChange(t, "membership_lease=3m", "renew_interval=1m"))
	n.Run(2 * time.Minute)
	storetest.RequireNoError(t, n.Configure(simtest.NewChange(t, "membership_lease=3s", "renew_interval=1s")))
	for range 120 {
		n.Run(time.Second)
		for _, server := range n.GetServers() {
			if !server.Peer.GetHolder(simtest.OldVersion).Member.IsLeased() {
				t.Fatalf("a healthy server has no lease at %v", n.Elapsed())
			}
		}
	}
}
