package recovery_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// stallPulls is StallCopies, but serves pushes. Without a spread, 3 losses cause a hold however far apart they are.
func stallPulls(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); !isReconcile || !request.NeedsRecords && !request.NeedsSource {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
}

// lookupLoad is open-loop lookups of stored and absent content by both clients.
type lookupLoad struct {
	*simtest.Network
	isStopped                 bool
	startedCount, endedCount  int
	absentCount, requestCount int
	replyCount, replySize     int
}

// startLookupsWithoutCopies stores 50 records, stalls the copies of every server, and starts lookups.
func startLookupsWithoutCopies(n *simtest.Network) *lookupLoad {
	stored := n.Store(n.NewClient, 50)
	simtest.StallCopies(n.GetServers()...)
	return startLookups(n, stored)
}

// startLookups fails the test for each lookup that is not definite and right.
func startLookups(n *simtest.Network, stored [][]byte) *lookupLoad {
	load := &lookupLoad{Network: n}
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
		reader, content, expected := []*simulation.Node{n.OldClient, n.NewClient}[load.startedCount%2], n.NewContents(1)[0], lookup.NotFound
		if load.startedCount%8 < 2 {
			content, expected = stored[n.Random().IntN(len(stored))], lookup.Found
		}
		load.startedCount++
		startTime := n.Elapsed()
		reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
			if load.endedCount++; result.Outcome != expected {
				n.T.Errorf("lookup by %s at %v: expected %s, got %s (%s)", reader.Name, startTime, expected, result.Outcome, result.Reason)
			} else if expected == lookup.NotFound && reader == n.OldClient {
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
	l.T.Helper()
	l.isStopped = true
	l.RunUntil(time.Minute, func() bool { return l.endedCount == l.startedCount })
	meanRequestCount := float64(l.requestCount) / float64(l.absentCount)
	l.T.Logf("%d lookups; %.1f requests for each absent key of an old reader; %d B in a reply with a standing", l.endedCount, meanRequestCount, l.replySize/max(l.replyCount, 1))
	if l.replyCount == 0 || l.endedCount != l.startedCount || meanRequestCount > maxMeanRequestCount {
		l.T.Errorf("%d replies had a standing, %d of %d lookups ended, and an absent key took %.1f requests; expected some, all, and at most %.0f",
			l.replyCount, l.endedCount, l.startedCount, meanRequestCount, maxMeanRequestCount)
	}
}

func TestAbsenceNeedsNoCopyAfterASplit(t *testing.T) {
	n := simtest.NewNetwork(t, 80, 40, simtest.UseProductionLeases)
	stored := n.Store(n.NewClient, 50)
	simtest.StallCopies(n.GetServers()...)
	n.Partition(n.SelectServers(24))
	n.Run(20 * time.Second)
	n.NewClient.Provide(n.NewContents(20)...) //nolint:errcheck // a range that is cut off confirms nothing
	n.Heal()
	n.Run(15 * time.Second)
	load := startLookups(n, stored)
	n.Run(20 * time.Second)
	load.finish(28)
}

func TestAbsenceNeedsNoCopyWhileServersJoin(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 30, simtest.UseProductionLeases)
	load := startLookupsWithoutCopies(n)
	for i := range 30 {
		simtest.StallCopies(n.AddPeer(config.RoleServer, simtest.OldVersion+keyspace.Version(i%2)))
		n.Run(3 * time.Second)
	}
	load.finish(28)
}

func TestUpgradedServersAreListedAtOnceAndAbsenceNeedsNoCopy(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 24, simtest.UseProductionLeases)
	load := startLookupsWithoutCopies(n)
	for _, server := range n.GetServers()[24:48] {
		server.Upgrade()
		if n.Run(3750 * time.Millisecond); !server.Peer.GetHolder(simtest.NewVersion).Member.IsLeased() {
			t.Errorf("%s is not listed in the new keyspace 3.75 s after its upgrade", server.Name)
		}
	}
	simtest.StallCopies(n.AddPeer(config.RoleServer, simtest.NewVersion))
	n.Run(5 * time.Second)
	load.finish(28)
}

func TestRollingRestartFailsNoLookupWithoutACopy(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 15, simtest.UseProductionLeases)
	load := startLookupsWithoutCopies(n)
	for _, server := range n.GetServers() {
		server.Peer.Leave(time.Second, func(error) { server.Crash() })
		n.Run(3 * time.Second)
		server.Start()
		n.Run(time.Second)
	}
	load.finish(28)
}

// forEachStall runs test with stalled pulls, where separate losses must cause no hold, and with
// all comparisons stalled, where a declaration must suffice to end the holds.
func forEachStall(t *testing.T, test func(t *testing.T, stall func(...*simulation.Node), endHolds func(*simtest.Network))) {
	t.Parallel()
	t.Run("pulls", func(t *testing.T) { test(t, stallPulls, func(*simtest.Network) {}) })
	t.Run("all comparisons", func(t *testing.T) { test(t, simtest.StallCopies, (*simtest.Network).DeclareCrashed) })
}

func TestAbsenceNeedsNoCopyAfterLosses(t *testing.T) {
	forEachStall(t, func(t *testing.T, stall func(...*simulation.Node), endHolds func(*simtest.Network)) {
		n := simtest.NewNetwork(t, 40, 0, simtest.UseProductionLeases)
		stored := n.Store(n.OldClient, 50)
		stall(n.GetServers()...)
		for range 4 {
			simtest.Crash(n.SelectServers(2)...)
			n.Run(15 * time.Second)
			endHolds(n)
			load := startLookups(n, stored)
			n.Run(10 * time.Second)
			load.finish(24)
			n.Run(time.Minute)
		}
	})
}

// Two waves of joins displace every holder of a record, and nobody copies it.
func TestRecordIsFoundOnDisplacedHoldersAndNeverMissingWithoutThem(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, func(p *config.Parameters) { p.WriteGrace = 4 * time.Second })
	holders := n.GetServers()
	stored := n.Store(n.OldClient, 1)
	simtest.StallCopies(holders...)
	for range 2 {
		simtest.StallCopies(n.AddClosestServers(stored[0], 20)...)
		n.Run(2 * n.Config.MembershipLease)
	}
	if actual := n.GetHolders(simtest.OldVersion, stored[0]); slices.ContainsFunc(actual, func(holder *simulation.Node) bool { return !slices.Contains(holders, holder) }) {
		t.Fatalf("the record has %d holders, expected only the first 20", len(actual))
	}
	n.ExpectFound(stored, n.OldClient)
	n.Partition(holders)
	for range 12 { // while they are listed, held as suspects, and presumed crashed
		result := simulation.Await(n.Cluster, func(done func(lookup.Result)) {
			n.OldClient.Peer.Find(stored[0], lookup.Options{Timeout: time.Second}, done)
		})
		if result.Outcome != lookup.Unavailable {
			t.Fatalf("the lookup at %v ended %s, expected %s", n.Elapsed(), result.Outcome, lookup.Unavailable)
		}
	}
}

// Three joins displace the 3 holders of a record, whose copies are slow. The first joiner
// waits for them. The others can omit two holders, and must not take it for the third.
func TestCopyFromAServerWithAGapLeavesThatGap(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[17:]
	provider := n.Plant(content, holders)
	simtest.StallCopies(holders...)
	for range holders {
		n.AddClosestServers(content, 1)
		n.Run(time.Second)
	}
	for range 10 {
		n.ExpectFound([][]byte{content}, provider)
		n.Run(time.Second)
	}
	for _, holder := range holders {
		holder.Faults.SetBehavior(faulty.Honest)
	}
	n.WaitUntilReady()
	n.Partition(holders)
	n.ExpectFound([][]byte{content}, provider)
}

func TestSurveyAgreesWithLookupsAboutGapsAndHolds(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0)
	simtest.StallCopies(n.GetServers()...)
	for range 8 {
		simtest.StallCopies(n.AddPeer(config.RoleServer, simtest.OldVersion))
	}
	n.Run(n.Config.MembershipLease)
	for _, cell := range n.RunSurvey()[0].Cells {
		if cell.Coverage != survey.Healthy {
			t.Errorf("while joiners copy, a cell is %+v, expected healthy coverage", cell)
		}
	}
	simtest.Crash(n.SelectServers(5)...)
	n.Run(2 * n.Config.MembershipLease)
	v := n.GetServers()[0].Peer.GetHolder(simtest.OldVersion).Member.GetView()
	held, heldCount := v.GetSuspectKeys(quorum.MinHolderCount), 0
	for index, cell := range n.RunSurvey()[0].Cells {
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
	forEachStall(t, func(t *testing.T, stall func(...*simulation.Node), endHolds func(*simtest.Network)) {
		n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases, func(p *config.Parameters) { p.WriteGrace = 20 * time.Second })
		founders := n.GetServers()
		stored := n.Store(n.OldClient, 50)
		stall(founders...)
		for range 40 {
			stall(n.AddPeer(config.RoleServer, simtest.OldVersion))
		}
		n.Run(2 * n.Config.MembershipLease)
		for _, founder := range founders[:4] {
			founder.Crash()
			n.Run(time.Minute)
		}
		if prefix := founders[4].Peer.GetHolder(simtest.OldVersion).Member.GetView().Prefix; prefix.Len() == 0 {
			t.Fatalf("the region is %v, expected one that has split", prefix)
		}
		endHolds(n)
		load := startLookups(n, stored)
		n.Run(10 * time.Second)
		load.finish(35)
	})
}

// A gap with two removed sources needs a reply from every other one, so its copy is early.
func TestCrashAfterTwoRemovalsDelaysNoLookup(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 30)
	absent := n.NewContents(1)
	replicas := n.GetReplicas(simtest.OldVersion, absent[0])
	simtest.Crash(replicas[:quorum.SpareCount]...)
	n.Run(removalDelay + time.Minute)
	simtest.Crash(replicas[quorum.SpareCount])
	startTime := n.Elapsed()
	if n.ExpectAbsent(absent); n.Elapsed()-startTime > n.Config.RequestTimeout {
		t.Errorf("the lookups took %v, expected that they do not wait for the removal of the crashed replica", n.Elapsed()-startTime)
	}
}
