package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestLoweredIntervalReplacesARunningLongerOne(t *testing.T) {
	defaults := config.NewDevelopmentParameters(recordLifetime)
	for key, interval := range map[string]time.Duration{
		"probe_interval": defaults.ProbeInterval, "heartbeat_interval": defaults.HeartbeatInterval, "repair_interval": defaults.RepairInterval,
	} {
		t.Run(key, func(t *testing.T) {
			n := newNetwork(t, 9, 0)
			n.configure(newChange(t, key+"=2h"))
			n.Run(2 * defaults.RepairInterval)
			n.configure(newChange(t, fmt.Sprint(key, "=", interval)))
			content := n.newContents(1)[0]
			n.plant(content, n.getServers()[:3])
			n.Run(2 * interval)
			if n.WaitUntil(2*defaults.RepairInterval, func() bool { return !n.IsReady() }) {
				t.Error("a healthy peer is not ready")
			}
			if count := n.getMigrationStatus().ClientCount; count < 1.5 {
				t.Errorf("the census has %.1f clients, expected 2", count)
			}
			if holders := n.GetHolders(oldVersion, content); len(holders) <= 3 {
				t.Errorf("the record has %d holders, expected repair to add some", len(holders))
			}
		})
	}
}

func TestLoweredRenewIntervalAppliesToTheGrantThatBringsIt(t *testing.T) {
	n := newNetwork(t, 9, 0)
	n.configure(newChange(t, "membership_lease=3m", "renew_interval=1m"))
	n.Run(2 * time.Minute)
	storetest.RequireNoError(t, n.Configure(newChange(t, "membership_lease=3s", "renew_interval=1s")))
	for range 120 {
		n.Run(time.Second)
		for _, server := range n.getServers() {
			if !server.Peer.GetHolder(oldVersion).Member.IsLeased() {
				t.Fatalf("a healthy server has no lease at %v", n.Elapsed())
			}
		}
	}
}
