package simulation_test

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
)

// removalDelay is the time in which a crashed server is removed, with production timers.
const removalDelay = 17 * time.Second

func locate(content []byte) keyspace.Position {
	return simulation.GetScheme(oldVersion).Locate(content)
}

// newSettledNetwork has production timers, and no periodic repair for five minutes.
func newSettledNetwork(t *testing.T, serverCount int) *network {
	n := newNetwork(t, serverCount, 0, useProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	return n
}

func (n *network) countHoldingReplicas(content []byte) int {
	return len(slices.DeleteFunc(n.getReplicas(oldVersion, content), func(replica *simulation.Node) bool {
		return len(replica.GetRecords(oldVersion, content)) == 0
	}))
}

// One holder crashes, and the other two before any successor has copied.
func TestStaggeredLossOfThreeHoldersLosesNothing(t *testing.T) {
	for name, waitingCount := range map[string]int{"covering holders": 0, "two holders wait to copy": 2} {
		for lossName, isSplit := range map[string]bool{"crash": false, "are cut off": true} {
			t.Run(name+" "+lossName, func(t *testing.T) {
				n := newSettledNetwork(t, 30)
				contents := n.newContents(1)
				crash(n.getReplicas(oldVersion, contents[0])[:waitingCount]...)
				n.Run(removalDelay)
				holders := n.getReplicas(oldVersion, contents[0])[17:]
				provider := n.plant(contents[0], holders)
				refuseRequestedSpreads(holders)
				crash(holders[0])
				if n.Run(removalDelay); isSplit {
					n.Partition(holders[1:])
				} else {
					crash(holders[1:]...)
				}
				n.Run(removalDelay)
				n.expectFound(contents, provider)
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
			n := newSettledNetwork(t, 36)
			contents, _ := n.storeAndExit(oldVersion, 1)
			start := n.Elapsed()
			crash(n.getReplicas(oldVersion, contents[0])[:test.lostCount]...)
			// The view changes throughout, which must not restart the delay.
			farthest := n.GetClosest(oldVersion, locate(contents[0]))[len(n.getServers())-1]
			for n.countHoldingReplicas(contents[0]) < keyspace.ReplicaCount && n.Elapsed()-start <= test.maxDelay {
				if test.maxDelay > removalDelay && n.Elapsed()-start > removalDelay {
					n.stop(farthest)
					farthest.Start()
				}
				n.Run(test.maxDelay / 10)
			}
			if delay := n.Elapsed() - start; delay < test.minDelay || delay > test.maxDelay+time.Second {
				t.Errorf("the successors had the record after %v, expected %v to %v", delay, test.minDelay, test.maxDelay)
			}
		})
	}
}

func TestRestartsAndShortSplitsCopyNoRecord(t *testing.T) {
	for name, disturb := range map[string]func(*network){
		"rolling restart": func(n *network) {
			for _, server := range n.getServers()[:8] {
				n.stop(server)
				n.Run(5 * time.Second)
				server.Start()
				n.waitUntilReady()
			}
		},
		"25 s split": func(n *network) {
			n.Partition(n.getServers()[:12])
			n.Run(25 * time.Second)
			n.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSettledNetwork(t, 44)
			contents, provider := n.storeAndExit(oldVersion, 300)
			count := n.countTransfers()
			disturb(n)
			if n.Run(n.Config.RepairInterval); count.recordCount > 0 {
				t.Errorf("servers sent each other %d records, expected none", count.recordCount)
			}
			n.expectFound(contents[:20], provider)
			n.expectAbsent(n.newContents(20))
		})
	}
}

func TestRestartSendsNoWholeView(t *testing.T) {
	n := newSettledNetwork(t, 30)
	n.storeAndExit(oldVersion, 300)
	deltaCount, wholeCount, server := 0, 0, n.getServers()[0]
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isRequest := message.(*wire.Reconcile); isRequest && request.Context.View != nil {
			wholeCount++
		} else if isRequest && request.ViewDelta != nil {
			deltaCount++
		}
	}
	n.stop(server)
	n.Run(5 * time.Second)
	server.Start()
	if n.waitUntilReady(); wholeCount > 0 || deltaCount == 0 {
		t.Errorf("sessions sent %d whole views and %d deltas, expected only deltas", wholeCount, deltaCount)
	}
}

func TestGracefulStopOfAWholeReplicaSetLosesNothing(t *testing.T) {
	runWithSeeds(t, []uint64{1, 2, 4}, checkGracefulStopOfAReplicaSet)
}

func checkGracefulStopOfAReplicaSet(t *testing.T, seed uint64) {
	n := newSeededNetwork(t, seed, 44, 0, useProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	contents, provider := n.storeAndExit(oldVersion, 1)
	n.stop(n.getReplicas(oldVersion, contents[0])...)
	n.expectFound(contents, provider)
}

// The process exits before its successors copy, but not while it has the only copy of a record.
func TestGracefulStopPassesOnWhatTheOthersLack(t *testing.T) {
	const minHolderCount = 9 // so many make no copy urgent
	n := newSettledNetwork(t, 22)
	contents := n.newContents(1)
	server := n.getReplicas(oldVersion, contents[0])[0]
	provider := n.plant(contents[0], []*simulation.Node{server})
	n.stop(server)
	if count := n.countHoldingReplicas(contents[0]); count < minHolderCount {
		t.Errorf("%d replicas have the record when its holder exits, expected at least %d", count, minHolderCount)
	}
	n.expectFound(contents, provider)
}

func TestRetainedRecordsAreAtMostTwiceTheOthers(t *testing.T) {
	n := newNetwork(t, 20, 0)
	holders := n.getServers()
	contents, _ := n.storeAndExit(oldVersion, 200)
	for range 70 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.waitUntilReady()
	n.Run(3 * n.Config.RepairInterval)
	n.expectHolders(oldVersion, contents)
	for _, holder := range holders {
		keys := holder.Peer.GetHolder(oldVersion).Member.GetKeys()
		ownCount := len(slices.DeleteFunc(slices.Clone(contents), func(content []byte) bool { return !keys.Contains(locate(content)) }))
		if count := countEntries([]*simulation.Node{holder}); count > 3*ownCount {
			t.Errorf("%s has %d records and is a replica of %d, expected at most three times as many", holder.Name, count, ownCount)
		}
	}
}

// displace adds a server to 20 that hold contents, and returns a server that has
// handed some of them off, and those.
func (n *network) displace(contents [][]byte) (displaced *simulation.Node, retained [][]byte) {
	holders := n.getServers()
	n.AddPeer(config.RoleServer, oldVersion)
	n.Run(5 * n.Config.MembershipLease)
	for _, holder := range holders {
		keys := holder.Peer.GetHolder(oldVersion).Member.GetRetainedKeys()
		own := slices.DeleteFunc(slices.Clone(contents), func(content []byte) bool { return !keys.Contains(locate(content)) })
		if len(own) > len(retained) {
			displaced, retained = holder, own
		}
	}
	if displaced == nil {
		n.t.Fatal("no server retains a record")
	}
	return displaced, retained
}

func TestDisplacedHolderCopiesNothingWhenTheNewcomerLeaves(t *testing.T) {
	n := newNetwork(t, 20, 0)
	contents, _ := n.storeAndExit(oldVersion, 300)
	displaced, _ := n.displace(contents)
	displaced.Crash()
	displaced.Start()
	n.waitUntilReady()
	count := n.countTransfers()
	crash(n.getServers()[20])
	n.Run(2 * n.Config.RepairInterval)
	if n.expectHolders(oldVersion, contents); count.recordCount > 0 {
		t.Errorf("servers sent each other %d records, expected none", count.recordCount)
	}
}

func TestRetainedRecordsAreDeletedAtHalfTheQuota(t *testing.T) {
	const recordCount = 300
	n := newNetwork(t, 20, 0)
	for _, server := range n.getServers() {
		server.Crash()
		server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntries: 2 * recordCount})
		server.Start()
		n.waitUntilReady()
	}
	contents, _ := n.storeAndExit(oldVersion, recordCount)
	displaced, retained := n.displace(contents)
	n.storeAndExit(oldVersion, recordCount/3)
	n.Run(n.Config.RepairInterval)
	if slices.ContainsFunc(retained, func(content []byte) bool { return len(displaced.GetRecords(oldVersion, content)) > 0 }) {
		t.Error("a store above half its quota still retains records")
	}
	n.expectHolders(oldVersion, contents)
}

// isShownToCopiers reports whether server has a record of content in its replies to a copier.
func (n *network) isShownToCopiers(server *simulation.Node, content []byte) bool {
	request := &wire.Reconcile{
		Context: wire.Context{Keyspace: oldVersion}, Keys: keyspace.NewPrefix(locate(content), keyspace.BitCount).Set(),
		NeedsRecords: true, Parts: []wire.Part{{IsListed: true}},
	}
	reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
		server.Peer.HandleRequest(host.Caller{ID: n.getServers()[0].Key.ID()}, request, done)
	})
	return len(reply.(*wire.ReconcileReply).Batch.Entries) > 0
}

func TestCopierSeesTheWritesToRetainedKeys(t *testing.T) {
	n := newNetwork(t, 20, 0, disableRepair)
	displaced, retained := n.displace(n.store(n.oldClient, 300))
	retainedKeys := displaced.Peer.GetHolder(oldVersion).Member.GetRetainedKeys()
	crash(n.getServers()[20])
	n.Run(2 * n.Config.MembershipLease)
	if n.isShownToCopiers(displaced, retained[0]) {
		t.Error("a successor shows an outdated record before it has copied")
	}
	written := slices.DeleteFunc(n.store(n.oldClient, 300), func(content []byte) bool { return !retainedKeys.Contains(locate(content)) })
	if n.Run(time.Second); !n.isShownToCopiers(displaced, written[0]) {
		t.Error("a successor hides a new record")
	}
	if n.Run(n.Config.ReannounceInterval * 3 / 2); !n.isShownToCopiers(displaced, retained[0]) {
		t.Error("a successor hides a renewed record")
	}
}

func TestCopySlowsToAQuarterForBusySources(t *testing.T) {
	const replyDelay, minPageSize = 100 * time.Millisecond, 256
	n := newNetwork(t, 8, 0, disableRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	n.plantMany(12_000, n.getServers())
	var lastIntervals []time.Duration
	for _, isBusy := range []bool{false, true} {
		for _, server := range n.getServers() {
			server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
				server.Peer.HandleRequest(caller, request, func(message wire.Message) {
					if reply, isReply := message.(*wire.ReconcileReply); isReply && len(reply.Batch.Entries) >= minPageSize {
						reply.IsBusy = isBusy
						server.Host.AfterFunc(replyDelay, func() { send(reply) })
					} else {
						send(message)
					}
				})
			}))
		}
		var times []time.Duration
		n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
			if reply, isReply := message.(*wire.ReconcileReply); isReply && len(reply.Batch.Entries) >= minPageSize {
				times = append(times, n.Elapsed())
			}
		}
		if !n.WaitUntil(time.Minute, n.AddPeer(config.RoleServer, oldVersion).Peer.GetHolder(oldVersion).IsCaughtUp) {
			t.Fatal("the joiner did not catch up")
		}
		lastIntervals = append(lastIntervals, (times[len(times)-1]-times[len(times)-6])/5)
	}
	if ratio := float64(lastIntervals[1]) / float64(lastIntervals[0]); ratio < 3 || ratio > 4.5 {
		t.Errorf("pages came every %v from idle and from busy sources, expected a ratio of about 4", lastIntervals)
	}
}

// Two of three holders return empty, and the third is listed but silent. If they were
// removed meanwhile, their successors have not copied either.
func TestCopyNeedsTheLastListedHolder(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"replaced in place": 0, "removed first": removalDelay} {
		t.Run(name, func(t *testing.T) {
			n := newSettledNetwork(t, 25)
			contents := n.newContents(1)
			holders := n.getReplicas(oldVersion, contents[0])[:3]
			n.plant(contents[0], holders)
			isBlocked := func(a, b identity.Endpoint) bool {
				return a == holders[2].Endpoint && b != a && !slices.Contains(n.Config.Coordinators, b)
			}
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				return time.Millisecond, !isBlocked(from, to) && !isBlocked(to, from)
			}
			crash(holders[:2]...)
			n.Run(downtime)
			for _, holder := range holders[:2] {
				holder.WipeDisk()
				holder.Start()
			}
			n.Run(n.Config.MembershipLease)
			n.expectOutcome(n.oldClient, contents[0], lookup.Unavailable, lookup.Found)
		})
	}
}

func TestReturningServerCoversItsFormerKeysBeforeThoseItTakesOver(t *testing.T) {
	n := newSettledNetwork(t, 30)
	content := n.newContents(1)[0]
	closest := n.GetClosest(oldVersion, locate(content))
	successor := closest[keyspace.ReplicaCount]
	successor.Crash()
	successor.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntries: 1})
	successor.Start()
	n.Run(n.Config.RepairInterval)
	formerKeys := successor.Peer.GetHolder(oldVersion).Member.GetKeys()
	for range 2 { // more than the successor's quota, so that no copy of them ends
		n.plant(content, closest[:keyspace.ReplicaCount])
	}
	crash(closest[0])
	n.Run(n.Config.RepairInterval)
	n.Partition([]*simulation.Node{successor})
	n.Run(removalDelay)
	n.Heal()
	n.Run(n.Config.MembershipLease)
	gapKeys := successor.Peer.GetHolder(oldVersion).Member.GetGapKeys()
	if !gapKeys.Contains(locate(content)) {
		t.Error("the server covers a key whose records it could not store")
	}
	if !gapKeys.Intersect(formerKeys).IsEmpty() {
		t.Error("the server's former keys still have a gap")
	}
}

func TestPushEndsOnceTheServerHasTheRecordsFromElsewhere(t *testing.T) {
	const recordCount, maxPushedCount = 5000, 3 * 2048
	n := newSettledNetwork(t, 10)
	contents, _ := n.storeAndExit(oldVersion, recordCount)
	pusher, receivers := n.getServers()[0], map[identity.Endpoint]*memory.Records{}
	var records []record.Record
	for _, content := range contents {
		records = append(records, pusher.GetRecords(oldVersion, content)...)
	}
	for _, server := range n.getServers()[1:4] { // the stop waits for all but 2
		receivers[server.Endpoint] = server.Disk.Stores[oldVersion]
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
	if n.stop(pusher); pushedCount == 0 || pushedCount > maxPushedCount {
		t.Errorf("the server pushed %d records, expected 1 to %d", pushedCount, maxPushedCount)
	}
}

// The first servers of a network cover its first epochs for every key.
func TestReturningServerDefersTheKeysThatItLostLongAgo(t *testing.T) {
	n := newSettledNetwork(t, keyspace.ReplicaCount)
	founder := n.getServers()[0]
	var joiners []*simulation.Node
	for range 6 {
		joiners = append(joiners, n.AddPeer(config.RoleServer, oldVersion))
	}
	n.waitUntilReady()
	n.storeAndExit(oldVersion, 300)
	n.stop(founder)
	n.stop(joiners...)
	entryCount := countEntries([]*simulation.Node{founder})
	founder.Start()
	n.Run(n.Config.MembershipLease)
	if count := countEntries([]*simulation.Node{founder}); count != entryCount || count == 300 {
		t.Errorf("the server has %d of 300 records, expected the %d that it had when it stopped, and not all", count, entryCount)
	}
}
