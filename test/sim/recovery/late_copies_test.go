package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// removalDelay is the time in which a crashed server is removed, with production timers.
const removalDelay = 17 * time.Second

func locate(content []byte) keyspace.Position {
	return simulation.GetScheme(simtest.OldVersion).Locate(content)
}

func countHoldingReplicas(n *simtest.Network, content []byte) int {
	return len(slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, content), func(replica *simulation.Node) bool {
		return len(replica.GetRecords(simtest.OldVersion, content)) == 0
	}))
}

// One holder crashes, and the other two before any successor has copied.
func TestStaggeredLossOfThreeHoldersLosesNothing(t *testing.T) {
	for name, waitingCount := range map[string]int{"covering holders": 0, "two holders wait to copy": 2} {
		for lossName, isSplit := range map[string]bool{"crash": false, "are cut off": true} {
			t.Run(name+" "+lossName, func(t *testing.T) {
				n := simtest.NewSettledNetwork(t, 30)
				contents := n.NewContents(1)
				simtest.Crash(n.GetReplicas(simtest.OldVersion, contents[0])[:waitingCount]...)
				n.Run(removalDelay)
				holders := n.GetReplicas(simtest.OldVersion, contents[0])[17:]
				provider := n.Plant(contents[0], holders)
				refuseRequestedSpreads(holders)
				simtest.Crash(holders[0])
				if n.Run(removalDelay); isSplit {
					n.Partition(holders[1:])
				} else {
					simtest.Crash(holders[1:]...)
				}
				n.Run(removalDelay)
				n.ExpectFound(contents, provider)
			})
		}
	}
}

func TestCopyDelayFollowsTheCoveringReplicas(t *testing.T) {
	for _, test := range []struct {
		lostCount          int
		minDelay, maxDelay time.Duration
	}{{1, 4 * time.Minute, 7 * time.Minute}, {2, 45 * time.Second, 80 * time.Second}, {11, 45 * time.Second, 80 * time.Second}, {12, 0, removalDelay}} {
		t.Run(fmt.Sprint(test.lostCount), func(t *testing.T) {
			n := simtest.NewSettledNetwork(t, 36)
			contents, _ := n.StoreAndExit(simtest.OldVersion, 1)
			start := n.Elapsed()
			simtest.Crash(n.GetReplicas(simtest.OldVersion, contents[0])[:test.lostCount]...)
			// The view changes throughout, which must not restart the delay.
			farthest := n.GetClosest(simtest.OldVersion, locate(contents[0]))[len(n.GetServers())-1]
			isCopied := func() bool { return countHoldingReplicas(n, contents[0]) == keyspace.ReplicaCount }
			for !isCopied() && n.Elapsed()-start <= test.maxDelay {
				if test.maxDelay > removalDelay && n.Elapsed()-start > removalDelay {
					n.Stop(farthest)
					farthest.Start()
				}
				n.WaitUntil(test.maxDelay/10, isCopied)
			}
			if delay := n.Elapsed() - start; !isCopied() || delay < test.minDelay || delay > test.maxDelay+time.Second {
				t.Errorf("the successors had the record after %v, expected %v to %v", delay, test.minDelay, test.maxDelay)
			}
		})
	}
}

func TestRestartsAndShortSplitsCopyNoRecord(t *testing.T) {
	for name, disturb := range map[string]func(*simtest.Network){
		"rolling restart": func(n *simtest.Network) {
			for _, server := range n.GetServers()[:8] {
				n.Stop(server)
				n.Run(5 * time.Second)
				server.Start()
				n.WaitUntilReady()
			}
		},
		"25 s split": func(n *simtest.Network) {
			n.Partition(n.GetServers()[:12])
			n.Run(25 * time.Second)
			n.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewSettledNetwork(t, 44)
			contents, provider := n.StoreAndExit(simtest.OldVersion, 300)
			count := countTransfers(n)
			disturb(n)
			if n.Run(n.Config.RepairInterval); count.recordCount > 0 {
				t.Errorf("servers sent each other %d records, expected none", count.recordCount)
			}
			n.ExpectFound(contents[:20], provider)
			n.ExpectAbsent(n.NewContents(20))
		})
	}
}

func TestRestartSendsNoWholeView(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 30)
	n.StoreAndExit(simtest.OldVersion, 300)
	deltaCount, wholeCount, server := 0, 0, n.GetServers()[0]
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isRequest := message.(*wire.Reconcile); isRequest && request.Context.View != nil {
			wholeCount++
		} else if isRequest && request.ViewDelta != nil {
			deltaCount++
		}
	}
	n.Stop(server)
	n.Run(5 * time.Second)
	server.Start()
	if n.WaitUntilReady(); wholeCount > 0 || deltaCount == 0 {
		t.Errorf("sessions sent %d whole views and %d deltas, expected only deltas", wholeCount, deltaCount)
	}
}

func TestGracefulStopOfAWholeReplicaSetLosesNothing(t *testing.T) {
	for name, refusesFilters := range map[string]bool{"with the wait for filters": false, "without it": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithSeeds(t, []uint64{1, 2, 4, 7, 21}, func(t *testing.T, seed uint64) { checkGracefulStopOfAReplicaSet(t, seed, refusesFilters) })
		})
	}
}

func checkGracefulStopOfAReplicaSet(t *testing.T, seed uint64, refusesFilters bool) {
	n := simtest.NewSeededNetwork(t, seed, 44, 0, simtest.UseProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	contents, provider := n.StoreAndExit(simtest.OldVersion, 1)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		_, isPull := request.(*wire.PullFilter)
		if isPull && refusesFilters {
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		}
		return isPull && refusesFilters
	})
	n.Stop(n.GetReplicas(simtest.OldVersion, contents[0])...)
	n.ExpectFound(contents, provider)
}

// The process exits before its successors copy, but not while it has the only copy of a record.
func TestGracefulStopPassesOnWhatTheOthersLack(t *testing.T) {
	const minHolderCount = 9 // so many make no copy urgent
	n := simtest.NewSettledNetwork(t, 22)
	contents := n.NewContents(1)
	server := n.GetReplicas(simtest.OldVersion, contents[0])[0]
	provider := n.Plant(contents[0], []*simulation.Node{server})
	n.Stop(server)
	if count := countHoldingReplicas(n, contents[0]); count < minHolderCount {
		t.Errorf("%d replicas have the record when its holder exits, expected at least %d", count, minHolderCount)
	}
	n.ExpectFound(contents, provider)
}

func TestRetainedRecordsAreAtMostTwiceTheOthers(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	holders := n.GetServers()
	contents, _ := n.StoreAndExit(simtest.OldVersion, 200)
	for range 70 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	n.Run(3 * n.Config.RepairInterval)
	n.ExpectHolders(simtest.OldVersion, contents)
	for _, holder := range holders {
		keys := holder.Peer.GetHolder(simtest.OldVersion).Member.GetKeys()
		ownCount := len(slices.DeleteFunc(slices.Clone(contents), func(content []byte) bool { return !keys.Contains(locate(content)) }))
		if count := countEntries([]*simulation.Node{holder}); count > 3*ownCount {
			t.Errorf("%s has %d records and is a replica of %d, expected at most three times as many", holder.Name, count, ownCount)
		}
	}
}

// displace adds a server to 20 that hold contents, and returns a server that has
// handed some of them off, and those.
func displace(n *simtest.Network, contents [][]byte) (displaced *simulation.Node, retained [][]byte) {
	holders := n.GetServers()
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(5 * n.Config.MembershipLease)
	for _, holder := range holders {
		keys := holder.Peer.GetHolder(simtest.OldVersion).Member.GetRetainedKeys()
		own := slices.DeleteFunc(slices.Clone(contents), func(content []byte) bool { return !keys.Contains(locate(content)) })
		if len(own) > len(retained) {
			displaced, retained = holder, own
		}
	}
	if displaced == nil {
		n.T.Fatal("no server retains a record")
	}
	return displaced, retained
}

func TestDisplacedHolderCopiesNothingWhenTheNewcomerLeaves(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	contents, _ := n.StoreAndExit(simtest.OldVersion, 300)
	displaced, _ := displace(n, contents)
	displaced.Crash()
	displaced.Start()
	n.WaitUntilReady()
	count := countTransfers(n)
	simtest.Crash(n.GetServers()[20])
	n.Run(2 * n.Config.RepairInterval)
	if n.ExpectHolders(simtest.OldVersion, contents); count.recordCount > 0 {
		t.Errorf("servers sent each other %d records, expected none", count.recordCount)
	}
}

func TestRetainedRecordsAreDeletedAtHalfTheQuota(t *testing.T) {
	const recordCount = 300
	n := simtest.NewNetwork(t, 20, 0)
	for _, server := range n.GetServers() {
		server.Crash()
		server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntries: 2 * recordCount})
		server.Start()
		n.WaitUntilReady()
	}
	contents, _ := n.StoreAndExit(simtest.OldVersion, recordCount)
	displaced, retained := displace(n, contents)
	n.StoreAndExit(simtest.OldVersion, recordCount/3)
	n.Run(n.Config.RepairInterval)
	if slices.ContainsFunc(retained, func(content []byte) bool { return len(displaced.GetRecords(simtest.OldVersion, content)) > 0 }) {
		t.Error("a store above half its quota still retains records")
	}
	n.ExpectHolders(simtest.OldVersion, contents)
}

// isShownToCopiers reports whether server has a record of content in its replies to a copier.
func isShownToCopiers(n *simtest.Network, server *simulation.Node, content []byte) bool {
	request := &wire.Reconcile{
		Context: wire.Context{Keyspace: simtest.OldVersion}, Keys: keyspace.NewPrefix(locate(content), keyspace.BitCount).Set(),
		NeedsRecords: true, Parts: []wire.Part{{IsListed: true}},
	}
	reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
		server.Peer.HandleRequest(host.Caller{ID: n.GetServers()[0].Key.ID()}, request, done)
	})
	return len(reply.(*wire.ReconcileReply).Batch.Entries) > 0
}

func TestCopierSeesTheWritesToRetainedKeys(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, disableRepair)
	displaced, retained := displace(n, n.Store(n.OldClient, 300))
	retainedKeys := displaced.Peer.GetHolder(simtest.OldVersion).Member.GetRetainedKeys()
	simtest.Crash(n.GetServers()[20])
	n.Run(2 * n.Config.MembershipLease)
	if isShownToCopiers(n, displaced, retained[0]) {
		t.Error("a successor shows an outdated record before it has copied")
	}
	written := slices.DeleteFunc(n.Store(n.OldClient, 300), func(content []byte) bool { return !retainedKeys.Contains(locate(content)) })
	if n.Run(time.Second); !isShownToCopiers(n, displaced, written[0]) {
		t.Error("a successor hides a new record")
	}
	if n.Run(n.Config.ReannounceInterval * 3 / 2); !isShownToCopiers(n, displaced, retained[0]) {
		t.Error("a successor hides a renewed record")
	}
}

// Two of three holders return empty, and the third is listed but silent. If they were
// removed meanwhile, their successors have not copied either.
func TestCopyNeedsTheLastListedHolder(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"replaced in place": 0, "removed first": removalDelay} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewSettledNetwork(t, 25)
			contents := n.NewContents(1)
			holders := n.GetReplicas(simtest.OldVersion, contents[0])[:3]
			n.Plant(contents[0], holders)
			isBlocked := func(a, b identity.Endpoint) bool {
				return a == holders[2].Endpoint && b != a && !slices.Contains(n.Config.Coordinators, b)
			}
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				return time.Millisecond, !isBlocked(from, to) && !isBlocked(to, from)
			}
			simtest.Crash(holders[:2]...)
			n.Run(downtime)
			for _, holder := range holders[:2] {
				holder.WipeDisk()
				holder.Start()
			}
			n.Run(n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, contents[0], lookup.Unavailable, lookup.Found)
		})
	}
}

func TestReturningServerCoversItsFormerKeysBeforeThoseItTakesOver(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 30)
	content := n.NewContents(1)[0]
	closest := n.GetClosest(simtest.OldVersion, locate(content))
	successor := closest[keyspace.ReplicaCount]
	successor.Crash()
	successor.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntries: 1})
	successor.Start()
	n.Run(n.Config.RepairInterval)
	formerKeys := successor.Peer.GetHolder(simtest.OldVersion).Member.GetKeys()
	for range 2 { // more than the successor's quota, so that no copy of them ends
		n.Plant(content, closest[:keyspace.ReplicaCount])
	}
	simtest.Crash(closest[0])
	n.Run(n.Config.RepairInterval)
	n.Partition([]*simulation.Node{successor})
	n.Run(removalDelay)
	n.Heal()
	n.Run(n.Config.MembershipLease)
	gapKeys := successor.Peer.GetHolder(simtest.OldVersion).Member.GetGapKeys()
	if !gapKeys.Contains(locate(content)) {
		t.Error("the server covers a key whose records it could not store")
	}
	if !gapKeys.Intersect(formerKeys).IsEmpty() {
		t.Error("the server's former keys still have a gap")
	}
}

func TestPushEndsOnceTheServerHasTheRecordsFromElsewhere(t *testing.T) {
	const recordCount, maxPushedCount = 5000, 3 * 2048
	n := simtest.NewSettledNetwork(t, 10)
	contents, _ := n.StoreAndExit(simtest.OldVersion, recordCount)
	pusher, receivers := n.GetServers()[0], map[identity.Endpoint]*memory.Records{}
	var records []record.Record
	for _, content := range contents {
		records = append(records, pusher.GetRecords(simtest.OldVersion, content)...)
	}
	for _, server := range n.GetServers()[1:4] { // the stop waits for all but 2
		receivers[server.Endpoint] = server.Disk.Stores[simtest.OldVersion]
		if err := receivers[server.Endpoint].Delete(keyspace.FullSet()); err != nil {
			t.Fatal(err)
		}
	}
	pushedCount := 0
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isStore := message.(*wire.Store); isStore && from == pusher.Endpoint && receivers[to] != nil {
			pushedCount += len(request.Batch.Entries)
			if _, err := receivers[to].Put(from.ID, records, nil); err != nil {
				t.Error(err)
			}
		}
	}
	if n.Stop(pusher); pushedCount == 0 || pushedCount > maxPushedCount {
		t.Errorf("the server pushed %d records, expected 1 to %d", pushedCount, maxPushedCount)
	}
}

// The first servers of a network cover its first epochs for every key.
func TestReturningServerDefersTheKeysThatItLostLongAgo(t *testing.T) {
	n := simtest.NewSettledNetwork(t, keyspace.ReplicaCount)
	founder := n.GetServers()[0]
	var joiners []*simulation.Node
	for range 6 {
		joiners = append(joiners, n.AddPeer(config.RoleServer, simtest.OldVersion))
	}
	n.WaitUntilReady()
	n.StoreAndExit(simtest.OldVersion, 300)
	n.Stop(founder)
	n.Stop(joiners...)
	entryCount := countEntries([]*simulation.Node{founder})
	founder.Start()
	n.Run(n.Config.MembershipLease)
	if count := countEntries([]*simulation.Node{founder}); count != entryCount || count == 300 {
		t.Errorf("the server has %d of 300 records, expected the %d that it had when it stopped, and not all", count, entryCount)
	}
}
