package simulation_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// restartCoordinatorsWithoutGovernor runs them as the old software does, until they next crash.
func (n *network) restartCoordinatorsWithoutGovernor() {
	n.t.Helper()
	crash(n.Coordinators...)
	for _, node := range n.Coordinators {
		node.Host = n.AddHost(node.Endpoint)
		var err error
		node.Coordinator, err = coordinator.New(node.Host, coordinator.Config{
			Network: n.Config.Clone(), Key: node.Key, Storage: node.Disk.Raft, State: node.Disk.State, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			n.t.Fatal(err)
		}
		node.Host.SetHandler(node.Coordinator)
	}
}

func TestHorizonOfV2RestartsAfterItEmptiesUnderAnOldLeader(t *testing.T) {
	n := newNetwork(t, 10, 10, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 2*time.Minute, 50*time.Second })
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.Run(time.Minute)
	n.restartCoordinatorsWithoutGovernor()
	n.Run(2 * n.Config.MembershipLease)
	n.runAll(n.getServers(), (*simulation.Node).Downgrade)
	n.Run(n.Config.MembershipLease)
	upgradeTime := n.Elapsed()
	for _, server := range n.getServers() {
		server.Upgrade()
	}
	n.Run(2 * n.Config.MembershipLease)
	crash(n.Coordinators...)
	start(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	n.waitForStatus("v2 to be complete", 2*n.Config.GetHorizon(), func(s migration.Status) bool { return s.Keyspaces[1].Complete })
	if delay := n.Elapsed() - upgradeTime; delay < n.Config.GetHorizon() {
		t.Errorf("v2 was complete %v after it had no members, expected at least %v", delay, n.Config.GetHorizon())
	}
}

func TestForwardDwellRestartsAfterACoordinatorOutage(t *testing.T) {
	const dwell, outage = time.Minute, 30 * time.Second
	for name, test := range map[string]struct {
		interrupt func(*network)
		restarts  bool
	}{
		"one election": {func(n *network) { n.restartLeader() }, false},
		"all crash": {func(n *network) {
			crash(n.Coordinators...)
			n.Run(outage)
			start(n.Coordinators...)
		}, true},
		"no majority": {func(n *network) {
			n.Partition(n.Coordinators[:1])
			crash(n.Coordinators[1])
			n.Run(outage)
			n.Heal()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 10, 10, useGatesBelowASplit, func(p *config.Parameters) { p.Dwell = dwell })
			n.execute(policy.CommandResume)
			n.waitForStatus("most of the dwell", 2*dwell, func(s migration.Status) bool { return s.NextGate.ElapsedSeconds > 45 })
			test.interrupt(n)
			endTime := n.Elapsed()
			if !n.WaitUntil(3*dwell, func() bool { return n.newClient.Peer.GetStatus().Policy.Sequence > 0 }) {
				t.Fatalf("no step:\n%s", n.getMigrationStatus().Format())
			}
			if delay := n.Elapsed() - endTime; delay >= dwell != test.restarts {
				t.Errorf("the step began %v after the interruption, with a dwell of %v", delay, dwell)
			}
		})
	}
}

func TestMissBlocksTheMarkAfterTheLifetimeIsRaised(t *testing.T) {
	n := newNetwork(t, 12, 12, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 90*time.Second, 40*time.Second })
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon() - 10*time.Second)
	expiry := n.Elapsed() + n.Config.RecordLifetime
	n.writeOnlyV1(virtual.NewKey(9000), n.newContents(3))
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandConfigure, Change: &config.Change{Parameters: []config.Parameter{{Key: "record_lifetime", Value: "10m"}}}}); err != nil {
		t.Fatal(err)
	}
	n.expectMarkOnlyAfter(expiry)
}

func TestReplicaThatLacksAMissDoesNotSettleIt(t *testing.T) {
	n := newNetwork(t, 12, 12, func(p *config.Parameters) {
		p.RecordLifetime, p.ReannounceInterval, p.RepairInterval = 90*time.Second, 40*time.Second, time.Second
	})
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon() - 5*time.Second)
	expiry := n.Elapsed() + n.Config.RecordLifetime
	n.writeOnlyV1(virtual.NewKey(9000), n.newContents(1))
	n.waitForStatus("a deciding sample with a miss", time.Minute, func(s migration.Status) bool {
		return s.Keyspaces[1].IsAwaitingSample() && s.Sample != nil && s.Sample.MissingCount > 0
	})
	n.Run(5 * time.Second)
	for _, server := range n.getServers()[:n.Config.FaultCount] { // as many as may lack a confirmed record
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isSample := request.(*wire.Sample); isSample {
				send(&wire.SampleReply{})
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	n.expectMarkOnlyAfter(expiry)
}

func (n *network) expectMarkOnlyAfter(expiry time.Duration) {
	n.t.Helper()
	n.waitForStatus("v2 to be complete", 3*time.Minute, func(s migration.Status) bool { return s.Keyspaces[1].Complete })
	if n.Elapsed() < expiry {
		n.t.Errorf("v2 was complete %v before the expiry of a record that it lacks", expiry-n.Elapsed())
	}
}
