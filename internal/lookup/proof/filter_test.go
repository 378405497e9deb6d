package proof

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// newHeldRead returns the read of a leased replica without authority, whose filter lacks the key and covers epochs.
func newHeldRead(epochs ...coverage.Interval) Read {
	read := newRead()
	read.Authoritative, read.Filter = keyspace.Set{}, &wire.FilterAnswer{Leased: keyspace.FullSet(), Labels: []keyfilter.Label{1, 2}}
	for _, interval := range epochs {
		read.Filter.Coverage = read.Filter.Coverage.Add(keyspace.FullSet(), interval)
	}
	return read
}

var allEpochs, presentEpoch, pastEpochs = coverage.Interval{Last: testEpoch}, coverage.Interval{First: testEpoch, Last: testEpoch}, coverage.Interval{Last: testEpoch - 1}

func addReads(tracker *Tracker, servers []*Server, read Read) {
	for _, server := range servers {
		tracker.AddRead(server, read)
	}
}

func TestFiltersProveAbsenceWithAllButTwoLeasedReplicas(t *testing.T) {
	for name, change := range map[string]func(*Read){
		"the key's label":    func(r *Read) { r.Filter.Labels = append(r.Filter.Labels, 0) },
		"a page":             func(r *Read) { r.Page = &record.Page{} },
		"truncated labels":   func(r *Read) { r.Filter.IsTruncated = true },
		"truncated pages":    func(r *Read) { r.IsTruncated = true },
		"no filter":          func(r *Read) { r.Filter = nil },
		"no lease":           func(r *Read) { r.Filter.Leased = keyspace.Set{} },
		"an older view":      func(r *Read) { r.Context.ViewEpoch-- },
		"a newer view":       func(r *Read) { r.Context.ViewEpoch++ },
		"another policy":     func(r *Read) { r.Context.PolicySequence++ },
		"an unknown policy":  func(r *Read) { r.IsCountable = false },
		"only a second page": func(r *Read) { r.Previous = &Evidence{} },
	} {
		tracker, _ := newTracker(0)
		addReads(tracker, tracker.replicas[:absenceQuorum-1], newHeldRead(allEpochs))
		tracker.AddRead(tracker.getServer(identity.Endpoint{}), newHeldRead(allEpochs))
		read := newHeldRead(allEpochs)
		change(&read)
		tracker.AddRead(tracker.replicas[absenceQuorum], read)
		expectLevel(t, tracker, Adequate, "after 17 filters and a read with "+name)
		tracker.AddRead(tracker.replicas[absenceQuorum+1], newHeldRead())
		expectLevel(t, tracker, Exhaustive, "after 18 filters and a read with "+name)
	}
}

func TestFilterGapIsClosedByTenSourcesWithoutAnEntry(t *testing.T) {
	tracker, _ := newTracker(0)
	addReads(tracker, tracker.replicas, newHeldRead(presentEpoch))
	source := newHeldRead(pastEpochs)
	source.Filter.Leased, source.Context.ViewEpoch = keyspace.Set{}, 0
	getSource := func(id byte, port uint16) *Server {
		return tracker.getServer(identity.Endpoint{ID: identity.PeerID{id, 1}, Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)})
	}
	for id := range byte(quorum.FilterSourceQuorum - 1) {
		tracker.AddRead(getSource(id, 1), source)
	}
	tracker.AddRead(getSource(0, 2), source)
	hit := newHeldRead(pastEpochs)
	hit.Filter.Labels = []keyfilter.Label{0}
	tracker.AddRead(getSource(100, 1), hit)
	tracker.AddRead(getSource(101, 1), newHeldRead(coverage.Interval{Last: 4}, coverage.Interval{First: 6, Last: testEpoch}))
	expectLevel(t, tracker, Adequate, "after 9 sources, a second address of one, a source with an entry and one with a gap")
	tracker.AddRead(getSource(102, 1), newHeldRead(coverage.Interval{First: 5, Last: 5}))
	expectLevel(t, tracker, Exhaustive, "after 10 sources of each epoch")
}

func TestPresentViewNeedsTenCoveringReplicas(t *testing.T) {
	tracker, _ := newTracker(0)
	addReads(tracker, tracker.replicas, newHeldRead(pastEpochs))
	addReads(tracker, tracker.replicas[:quorum.FilterSourceQuorum-1], newHeldRead(allEpochs))
	tracker.AddRead(tracker.getServer(identity.Endpoint{}), newHeldRead(allEpochs))
	expectLevel(t, tracker, Adequate, "after 11 replicas have restarted")
	tracker.AddRead(tracker.replicas[absenceQuorum], newHeldRead(allEpochs))
	expectLevel(t, tracker, Exhaustive, "after 10 replicas have restarted")
}

func TestFiltersProveNothingBelowTenReplicas(t *testing.T) {
	for count, expected := range map[int]Level{quorum.FilterSourceQuorum - 1: Adequate, quorum.FilterSourceQuorum: Exhaustive} {
		tracker, _ := newTracker(0)
		addReads(tracker, tracker.replicas, newHeldRead(allEpochs))
		tracker.SetView(tracker.view, tracker.view.GetEndpoints()[:count])
		expectLevel(t, tracker, expected, "in a shrunken replica set")
	}
}

func TestFiltersMakeNoListComplete(t *testing.T) {
	tracker, reader := newTracker(0)
	addReads(tracker, tracker.replicas, newHeldRead(allEpochs))
	read := newHeldRead(allEpochs)
	read.Page, reader.hasRecord = &record.Page{}, true
	tracker.AddRead(tracker.replicas[0], read)
	expectLevel(t, tracker, Adequate, "with a record from one replica")
}

func TestFilterAnswersLapseLikeOthers(t *testing.T) {
	tracker, reader := newTracker(0)
	addReads(tracker, tracker.replicas, newHeldRead(allEpochs))
	reader.uptime, reader.expiryTime = 2*time.Second, time.Second
	expectLevel(t, tracker, Adequate, "after the expiry of a record")
}

// Each epoch has a random intent quorum, and every other server that covers it copied from a source quorum.
func TestNoFilterQuorumMissesAConfirmedIntent(t *testing.T) {
	random, provenCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		tracker, _ := newTracker(0)
		intentEpoch, hasIntent := view.Epoch(1+random.IntN(testEpoch)), random.IntN(2) == 0
		lackingCount, gapShare := 0, random.Float64()
		for _, server := range tracker.replicas {
			read := newHeldRead(allEpochs)
			if random.Float64() < gapShare {
				last := view.Epoch(random.IntN(testEpoch))
				read = newHeldRead(coverage.Interval{Last: last}, coverage.Interval{First: last + view.Epoch(random.IntN(10)), Last: testEpoch})
			}
			if hasIntent && read.Filter.Coverage.FindEpochs(tracker.Position).Contains(intentEpoch) {
				if lackingCount++; lackingCount >= quorum.FilterSourceQuorum {
					read.Filter.Labels = []keyfilter.Label{0}
				}
			}
			tracker.AddRead(server, read)
		}
		if !tracker.IsAbsentFromFilters() {
			continue
		}
		if provenCount++; hasIntent {
			t.Fatalf("filters prove the absence of a key with an intent in epoch %d", intentEpoch)
		}
	}
	if provenCount < 500 {
		t.Errorf("filters proved %d absences, expected at least 500", provenCount)
	}
}
