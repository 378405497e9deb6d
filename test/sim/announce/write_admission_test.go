package announce_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The servers are cut off one by one, so each is presumed crashed. The provider is on their side.
func TestServersThatAreCutOffOneByOneTakeNoWrite(t *testing.T) {
	for name, lastCutAge := range map[string]time.Duration{"after the last lease": 15 * time.Second, "within the last lease": 1200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
			content := n.NewContents(1)[0]
			servers := n.GetReplicas(simtest.OldVersion, content)[:3]
			for index, delay := range []time.Duration{5 * n.Config.MembershipLease, 5 * n.Config.MembershipLease, lastCutAge} {
				n.Partition(servers[:index+1])
				n.Run(delay)
			}
			for _, provider := range slices.Backward(servers) {
				if _, err := provider.Provide(content); err != nil {
					t.Fatal(err)
				}
			}
			if count := len(n.GetHolders(simtest.OldVersion, content)); count > 0 {
				t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
			}
			n.Heal()
			n.WaitUntilReady()
			if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return len(n.GetHolders(simtest.OldVersion, content)) > len(servers) }) {
				t.Fatal("no provider has repeated its announce after the split")
			}
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
		})
	}
}

// The servers have left, so they are no suspects, and their saved views list a majority of them.
func TestServersThatLeftAndRestartBeyondASplitTakeNoWrite(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20, simtest.UseGatesBelowASplit)
	n.MoveToNewOnly() // where a write needs no policy check
	n.OldClient.Crash()
	content, servers := n.NewContents(1)[0], n.GetServers()[:11:11]
	n.Store(n.NewClient, 1)
	runningCount := len(servers)
	for _, server := range servers {
		server.Stop(func(err error) {
			if runningCount--; err != nil {
				t.Error(err)
			}
		})
	}
	if !n.WaitUntil(time.Minute, func() bool { return runningCount == 0 }) {
		t.Fatalf("%d servers have not stopped", runningCount)
	}
	n.Partition(append(servers, n.NewClient))
	simtest.Start(servers...)
	n.Run(5 * time.Second)
	if _, err := n.NewClient.Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(simtest.NewVersion, content)); count > 0 {
		t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
	}
}

// restartUnlisted removes servers one by one, runs prepare, and starts them at addresses that no coordinator can dial.
func restartUnlisted(n *simtest.Network, servers []*simulation.Node, prepare func()) {
	for _, server := range servers {
		server.Crash()
		n.Run(5 * n.Config.MembershipLease)
	}
	prepare()
	for _, server := range servers {
		server.AdvertisedAddress = netip.AddrPortFrom(server.Endpoint.Address.Addr(), server.Endpoint.Address.Port()+1)
		server.Start()
	}
}

// Each server has a saved view that lists it, and reaches all its members.
func TestUnlistedServersTakeNoWrite(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	content, provider := n.NewContents(1)[0], n.OldClient
	servers := n.GetReplicas(simtest.OldVersion, content)[:3]
	restartUnlisted(n, servers, func() {})
	lease := &record.Lease{Sequence: 1, Expiry: n.Now().Add(time.Minute).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}}
	lease.Sign(n.Config.ID, provider.Key)
	written := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, provider.Key, 1, content), lease)
	context, refusalCount := wire.Context{Keyspace: simtest.OldVersion}, 0
	requests := []wire.Message{&wire.Store{Context: context, Batch: record.NewBatch([]record.Record{written})}, &wire.Extend{Context: context, Leases: []*record.Lease{lease}}}
	for _, server := range servers {
		for _, request := range requests {
			provider.Host.Call(server.Endpoint, request, host.CallOptions{Timeout: n.Config.RequestTimeout}, func(_ wire.Message, err error) {
				if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure && failure.Reason == wire.FailureRefused {
					refusalCount++
				}
			})
		}
	}
	n.Run(n.Config.RequestTimeout)
	if count := len(n.GetHolders(simtest.OldVersion, content)); count > 0 || refusalCount != len(servers)*len(requests) {
		t.Errorf("the record has %d holders after %d refusals, expected 0 after %d", count, refusalCount, len(servers)*len(requests))
	}
}

// The record is on their disks when they start, and each lookup precedes any repair.
func TestRecordOnThreeUnlistedServersIsNotReportedMissing(t *testing.T) {
	findAfterStart := func(t *testing.T, delay time.Duration) lookup.Result {
		n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
		content := n.NewContents(1)[0]
		holders := n.GetReplicas(simtest.OldVersion, content)[:3]
		restartUnlisted(n, holders, func() { n.Plant(content, holders) })
		n.Run(delay)
		return n.OldClient.Find(content)
	}
	for _, delay := range []time.Duration{250 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) { simtest.ExpectOutcomeOrReport(t, findAfterStart(t, delay), lookup.Found) })
	}
	t.Run("at their start", func(t *testing.T) {
		result := findAfterStart(t, 0)
		knownbug.ExpectFailure(t, 4, func(t testing.TB) {
			if result.Outcome == lookup.NotFound {
				t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
			}
		})
	})
}

// The holders reach only the coordinators while they stop, so they can pass no record on, and do not leave.
func TestRecordOfFailedHandoffsIsPushedAtTheRestart(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			n.CutFromPeers(holders...)
			n.Plant(content, holders)
			for _, holder := range holders {
				if simulation.Await(n.Cluster, holder.Stop) == nil {
					t.Fatalf("the handoff of %s succeeded, expected an error", holder.Name)
				}
			}
			n.Heal()
			n.Run(n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable) // they have expired as suspects
			restartUnlisted(n, holders, func() {})
			n.Run(delay)
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
		})
	}
}
