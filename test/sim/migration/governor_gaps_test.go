package migration_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// restartCoordinatorsWithoutGovernor runs them as the old software does, until they next crash.
func restartCoordinatorsWithoutGovernor(n *simtest.Network) {
	n.T.Helper()
	simtest.Crash(n.Coordinators...)
	for _, node := range n.Coordinators {
		node.Host = n.AddHost(node.Endpoint)
		var err error
		node.Coordinator, err = coordinator.New(node.Host, coordinator.Config{
			Network: n.Config.Clone(), Key: node.Key, Storage: node.Disk.Raft, State: node.Disk.State, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			n.T.Fatal(err)
		}
		node.Host.SetHandler(node.Coordinator)
	}
}

func TestHorizonOfV2RestartsAfterItEmptiesUnderAnOldLeader(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 2*time.Minute, 50*time.Second })
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(time.Minute)
	restartCoordinatorsWithoutGovernor(n)
	n.Run(2 * n.Config.MembershipLease)
	n.RunAll(n.GetServers(), (*simulation.Node).Downgrade)
	n.Run(n.Config.MembershipLease)
	upgradeTime := n.Elapsed()
	for _, server := range n.GetServers() {
		server.Upgrade()
	}
	n.Run(2 * n.Config.MembershipLease)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	n.WaitForStatus("v2 to be complete", 2*n.Config.GetHorizon(), func(s migration.Status) bool { return s.Keyspaces[1].Complete })
	if delay := n.Elapsed() - upgradeTime; delay < n.Config.GetHorizon() {
		t.Errorf("v2 was complete %v after it had no members, expected at least %v", delay, n.Config.GetHorizon())
	}
}

func TestForwardDwellRestartsAfterACoordinatorOutage(t *testing.T) {
	const dwell, outage = time.Minute, 30 * time.Second
	for name, test := range map[string]struct {
		interrupt func(*simtest.Network)
		restarts  bool
	}{
		"one election": {func(n *simtest.Network) { n.RestartLeader() }, false},
		"all crash": {func(n *simtest.Network) {
			simtest.Crash(n.Coordinators...)
			n.Run(outage)
			simtest.Start(n.Coordinators...)
		}, true},
		"no majority": {func(n *simtest.Network) {
			n.Partition(n.Coordinators[:1])
			simtest.Crash(n.Coordinators[1])
			n.Run(outage)
			n.Heal()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 10, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.Dwell = dwell })
			n.MustExecute(policy.CommandResume)
			n.WaitForStatus("most of the dwell", 2*dwell, func(s migration.Status) bool { return s.NextGate.ElapsedSeconds > 45 })
			test.interrupt(n)
			endTime := n.Elapsed()
			if !n.WaitUntil(3*dwell, func() bool { return n.NewClient.Peer.GetStatus().Policy.Sequence > 0 }) {
				t.Fatalf("no step:\n%s", n.GetMigrationStatus().Format())
			}
			if delay := n.Elapsed() - endTime; delay >= dwell != test.restarts {
				t.Errorf("the step began %v after the interruption, with a dwell of %v", delay, dwell)
			}
		})
	}
}

func TestConvertedRecordsLastAfterTheLifetimeIsRaised(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseLifetime(90*time.Second, 40*time.Second))
	runUntilShortlyBeforeThePass(n)
	contents, expiry := n.NewContents(3), n.Elapsed()+n.Config.RecordLifetime
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=10m"))
	waitForCompleteV2(n, time.Minute)
	n.Run(expiry - n.Elapsed() - time.Second)
	expectWriteQuorumInV2(n, contents)
}
