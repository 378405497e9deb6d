package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
)

// useProductionLeases sets the timers that decide how soon a view changes.
func useProductionLeases(p *config.Parameters) {
	production := config.NewProductionParameters()
	p.MembershipLease, p.RenewInterval, p.EpochInterval = production.MembershipLease, production.RenewInterval, production.EpochInterval
	p.RequestTimeout, p.ProbeInterval, p.HeartbeatInterval = production.RequestTimeout, production.ProbeInterval, production.HeartbeatInterval
	p.WriteGrace, p.RepairInterval, p.RecordLifetime, p.ReannounceInterval = production.WriteGrace, production.RepairInterval, production.RecordLifetime, production.ReannounceInterval
}

// stallCopies keeps every copy from servers from ending, which is the limit of a slow copy.
func stallCopies(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Faults.SetBehavior(faulty.StalledCopies)
	}
}

// stallPulls is stallCopies, but serves pushes. Without a spread, 3 losses cause a hold however far apart they are.
func stallPulls(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); !isReconcile || !request.NeedsRecords && !request.NeedsSource {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
}

func (n *network) selectServers(count int) []*simulation.Node {
	servers := n.getServers()
	n.Random().Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:count]
}

// lookupLoad is open-loop lookups of stored and absent content by both clients.
type lookupLoad struct {
	*network
	isStopped                 bool
	startedCount, endedCount  int
	absentCount, requestCount int
	replyCount, replySize     int
}

// startLookupsWithoutCopies stores 50 records, stalls the copies of every server, and starts lookups.
func (n *network) startLookupsWithoutCopies() *lookupLoad {
	stored := n.store(n.newClient, 50)
	stallCopies(n.getServers()...)
	return n.startLookups(stored)
}

// startLookups fails the test for each lookup that is not definite and right.
func (n *network) startLookups(stored [][]byte) *lookupLoad {
	load := &lookupLoad{network: n}
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if reply, isReply := message.(*wire.QueryReply); isReply && reply.Standing != nil && reply.Context.View == nil && len(reply.Groups)+len(reply.Contacts) == 0 {
			load.replyCount, load.replySize = load.replyCount+1, load.replySize+len(encoded)
		}
	}
	var startLookup func()
	startLookup = func() {
		if load.isStopped {
			return
		}
		reader, content, expected := []*simulation.Node{n.oldClient, n.newClient}[load.startedCount%2], n.newContents(1)[0], lookup.NotFound
		if load.startedCount%8 < 2 {
			content, expected = stored[n.Random().IntN(len(stored))], lookup.Found
		}
		load.startedCount++
		startTime := n.Elapsed()
		reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
			if load.endedCount++; result.Outcome != expected {
				n.t.Errorf("lookup by %s at %v: expected %s, got %s (%s)", reader.Name, startTime, expected, result.Outcome, result.Reason)
			} else if expected == lookup.NotFound && reader == n.oldClient {
				load.absentCount, load.requestCount = load.absentCount+1, load.requestCount+result.RequestCount
			}
		})
		n.AfterFunc(200*time.Millisecond, startLookup)
	}
	startLookup()
	return load
}

// finish waits for the lookups, and checks that some of them met replicas with gaps.
func (l *lookupLoad) finish(maxMeanRequestCount float64) {
	l.t.Helper()
	l.isStopped = true
	l.RunUntil(time.Minute, func() bool { return l.endedCount == l.startedCount })
	meanRequestCount := float64(l.requestCount) / float64(l.absentCount)
	l.t.Logf("%d lookups; %.1f requests for each absent key of an old reader; %d B in a reply with a standing", l.endedCount, meanRequestCount, l.replySize/max(l.replyCount, 1))
	if l.replyCount == 0 || l.endedCount != l.startedCount || meanRequestCount > maxMeanRequestCount {
		l.t.Errorf("%d replies had a standing, %d of %d lookups ended, and an absent key took %.1f requests; expected some, all, and at most %.0f",
			l.replyCount, l.endedCount, l.startedCount, meanRequestCount, maxMeanRequestCount)
	}
}

func TestAbsenceNeedsNoCopyAfterASplit(t *testing.T) {
	n := newNetwork(t, 80, 40, useProductionLeases)
	stored := n.store(n.newClient, 50)
	stallCopies(n.getServers()...)
	n.Partition(n.selectServers(24))
	n.Run(20 * time.Second)
	n.newClient.Provide(n.newContents(20)...) //nolint:errcheck // a range that is cut off confirms nothing
	n.Heal()
	n.Run(15 * time.Second)
	load := n.startLookups(stored)
	n.Run(20 * time.Second)
	load.finish(28)
}

func TestAbsenceNeedsNoCopyWhileServersJoin(t *testing.T) {
	n := newNetwork(t, 60, 30, useProductionLeases)
	load := n.startLookupsWithoutCopies()
	for i := range 30 {
		stallCopies(n.AddPeer(config.RoleServer, oldVersion+keyspace.Version(i%2)))
		n.Run(3 * time.Second)
	}
	load.finish(28)
}

func TestUpgradedServersAreListedAtOnceAndAbsenceNeedsNoCopy(t *testing.T) {
	n := newNetwork(t, 60, 24, useProductionLeases)
	load := n.startLookupsWithoutCopies()
	for _, server := range n.getServers()[24:48] {
		server.Upgrade()
		if n.Run(3750 * time.Millisecond); !server.Peer.GetHolder(newVersion).Member.IsLeased() {
			t.Errorf("%s is not listed in the new keyspace 3.75 s after its upgrade", server.Name)
		}
	}
	stallCopies(n.AddPeer(config.RoleServer, newVersion))
	n.Run(5 * time.Second)
	load.finish(28)
}

func TestRollingRestartFailsNoLookupWithoutACopy(t *testing.T) {
	n := newNetwork(t, 30, 15, useProductionLeases)
	load := n.startLookupsWithoutCopies()
	for _, server := range n.getServers() {
		server.Peer.Leave(time.Second, func(error) { server.Crash() })
		n.Run(3 * time.Second)
		server.Start()
		n.Run(time.Second)
	}
	load.finish(28)
}

// forEachStall runs test with stalled pulls, where separate losses must cause no hold, and with
// all comparisons stalled, where a declaration must suffice to end the holds.
func forEachStall(t *testing.T, test func(t *testing.T, stall func(...*simulation.Node), endHolds func(*network))) {
	t.Parallel()
	t.Run("pulls", func(t *testing.T) { test(t, stallPulls, func(*network) {}) })
	t.Run("all comparisons", func(t *testing.T) { test(t, stallCopies, (*network).declareCrashed) })
}

func TestAbsenceNeedsNoCopyAfterLosses(t *testing.T) {
	forEachStall(t, func(t *testing.T, stall func(...*simulation.Node), endHolds func(*network)) {
		n := newNetwork(t, 40, 0, useProductionLeases)
		stored := n.store(n.oldClient, 50)
		stall(n.getServers()...)
		for range 4 {
			crash(n.selectServers(2)...)
			n.Run(15 * time.Second)
			endHolds(n)
			load := n.startLookups(stored)
			n.Run(10 * time.Second)
			load.finish(24)
			n.Run(time.Minute)
		}
	})
}

// addClosestServers adds servers until they are the count closest to content.
func (n *network) addClosestServers(content []byte, count int) (added []*simulation.Node) {
	position := simulation.GetScheme(oldVersion).Locate(content)
	closest := n.GetClosest(oldVersion, position)[0].Key.ID().Position()
	for seed := uint64(0); len(added) < count; seed++ {
		key := identity.NewKey([32]byte{0: byte(seed), 1: byte(seed >> 8), 2: byte(seed >> 16), 3: byte(len(n.Peers))})
		if position.CompareDistance(new(key.ID().Position()), &closest) < 0 {
			added = append(added, n.AddPeerWithKey(config.RoleServer, oldVersion, key))
		}
	}
	return added
}

// Two waves of joins displace every holder of a record, and nobody copies it.
func TestRecordIsFoundOnDisplacedHoldersAndNeverMissingWithoutThem(t *testing.T) {
	n := newNetwork(t, 20, 0, func(p *config.Parameters) { p.WriteGrace = 4 * time.Second })
	holders := n.getServers()
	stored := n.store(n.oldClient, 1)
	stallCopies(holders...)
	for range 2 {
		stallCopies(n.addClosestServers(stored[0], 20)...)
		n.Run(2 * n.Config.MembershipLease)
	}
	if actual := n.GetHolders(oldVersion, stored[0]); slices.ContainsFunc(actual, func(holder *simulation.Node) bool { return !slices.Contains(holders, holder) }) {
		t.Fatalf("the record has %d holders, expected only the first 20", len(actual))
	}
	n.expectFound(stored, n.oldClient)
	n.Partition(holders)
	for range 12 { // while they are listed, held as suspects, and presumed crashed
		result := simulation.Await(n.Cluster, func(done func(lookup.Result)) {
			n.oldClient.Peer.Find(stored[0], lookup.Options{Timeout: time.Second}, done)
		})
		if result.Outcome != lookup.Unavailable {
			t.Fatalf("the lookup at %v ended %s, expected %s", n.Elapsed(), result.Outcome, lookup.Unavailable)
		}
	}
}

// Three joins displace the 3 holders of a record, whose copies are slow. The first joiner
// waits for them. The others can omit two holders, and must not take it for the third.
func TestCopyFromAServerWithAGapLeavesThatGap(t *testing.T) {
	n := newNetwork(t, 20, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[17:]
	provider := n.plant(content, holders)
	stallCopies(holders...)
	for range holders {
		n.addClosestServers(content, 1)
		n.Run(time.Second)
	}
	for range 10 {
		n.expectFound([][]byte{content}, provider)
		n.Run(time.Second)
	}
	for _, holder := range holders {
		holder.Faults.SetBehavior(faulty.Honest)
	}
	n.waitUntilReady()
	n.Partition(holders)
	n.expectFound([][]byte{content}, provider)
}

func TestSurveyAgreesWithLookupsAboutGapsAndHolds(t *testing.T) {
	n := newNetwork(t, 30, 0)
	stallCopies(n.getServers()...)
	for range 8 {
		stallCopies(n.AddPeer(config.RoleServer, oldVersion))
	}
	n.Run(n.Config.MembershipLease)
	for _, cell := range n.runSurvey()[0].Cells {
		if cell.Coverage != survey.Healthy {
			t.Errorf("while joiners copy, a cell is %+v, expected healthy coverage", cell)
		}
	}
	crash(n.selectServers(5)...)
	n.Run(2 * n.Config.MembershipLease)
	v := n.getServers()[0].Peer.GetHolder(oldVersion).Member.GetView()
	held, heldCount := v.GetSuspectKeys(quorum.MinHolderCount), 0
	for index, cell := range n.runSurvey()[0].Cells {
		isHeld := held.Contains(keyspace.Position{byte(index)<<2 | 2})
		if isHeld {
			heldCount++
		}
		if isHeld != (cell.AuthoritativeCount == 0) {
			t.Errorf("a cell is %+v, but its key is held: %t", cell, isHeld)
		}
	}
	if heldCount == 0 || heldCount == survey.CellCount {
		t.Errorf("%d cells are held, expected some but not all", heldCount)
	}
}

// Joins split the region, so the first joiners' gaps have sources in the other half.
// The reader's view cannot show that those are removed.
func TestAbsenceNeedsNoCopyAfterLossesInAnotherRegion(t *testing.T) {
	forEachStall(t, func(t *testing.T, stall func(...*simulation.Node), endHolds func(*network)) {
		n := newNetwork(t, 20, 0, useProductionLeases, func(p *config.Parameters) { p.WriteGrace = 20 * time.Second })
		founders := n.getServers()
		stored := n.store(n.oldClient, 50)
		stall(founders...)
		for range 40 {
			stall(n.AddPeer(config.RoleServer, oldVersion))
		}
		n.Run(2 * n.Config.MembershipLease)
		for _, founder := range founders[:4] {
			founder.Crash()
			n.Run(time.Minute)
		}
		if prefix := founders[4].Peer.GetHolder(oldVersion).Member.GetView().Prefix; prefix.Len() == 0 {
			t.Fatalf("the region is %v, expected one that has split", prefix)
		}
		endHolds(n)
		load := n.startLookups(stored)
		n.Run(10 * time.Second)
		load.finish(35)
	})
}

// A gap with two removed sources needs a reply from every other one, so its copy is early.
func TestCrashAfterTwoRemovalsDelaysNoLookup(t *testing.T) {
	n := newSettledNetwork(t, 30)
	absent := n.newContents(1)
	replicas := n.getReplicas(oldVersion, absent[0])
	crash(replicas[:quorum.SpareCount]...)
	n.Run(removalDelay + time.Minute)
	crash(replicas[quorum.SpareCount])
	startTime := n.Elapsed()
	if n.expectAbsent(absent); n.Elapsed()-startTime > n.Config.RequestTimeout {
		t.Errorf("the lookups took %v, expected that they do not wait for the removal of the crashed replica", n.Elapsed()-startTime)
	}
}
