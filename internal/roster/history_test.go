package roster

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// collectServers returns the servers of the whole history that match.
func collectServers(m *Membership, matches func(*Server) bool) []*Server {
	return slices.DeleteFunc(slices.Collect(m.GetHistoricServers()), func(server *Server) bool { return !matches(server) })
}

func TestChangeIndexMatchesAScanOfTheHistory(t *testing.T) {
	random, parameters := rand.New(rand.NewPCG(7, 0)), newTestParameters()
	r, model := New(parameters), newModel(parameters)
	pruneCount, suspectCount := 0, 0
	for range 800 {
		entry, floor := model.newRandomEntry(random, r), r.GetFloor()
		model.apply(entry)
		applyEncoded(t, r, entry)
		m, firstEpoch := r.GetMembership(keyspace.BaseVersion), r.GetEpoch().Subtract(parameters.GetHorizon()/4)
		if r.GetFloor() != floor {
			pruneCount++
			if missed := collectServers(m, func(s *Server) bool {
				rowCount := len(s.changes) + len(s.disks)
				return s.prune(r.GetFloor()) || len(s.changes)+len(s.disks) != rowCount
			}); len(missed) > 0 {
				t.Fatalf("the prune of epoch %d missed %+v", r.GetEpoch(), *missed[0])
			}
		}
		expected := collectServers(m, func(s *Server) bool { return s.IsMember() || s.HasExpiry() || s.getLastChange().epoch >= firstEpoch })
		if got := m.ListRecentServers(firstEpoch, nil); !slices.Equal(got, expected) {
			t.Fatalf("epoch %d has %d recent servers, expected %d", r.GetEpoch(), len(got), len(expected))
		}
		for _, server := range collectServers(m, func(s *Server) bool { return len(s.listSuspicions(0)) > 0 }) {
			suspectCount++
			if _, isIndexed := m.byChange.suspected[server]; !isIndexed {
				t.Fatalf("the former suspect %+v is not indexed", *server)
			}
		}
		if random.IntN(50) == 0 {
			var err error
			if r, err = Decode(parameters, r.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if pruneCount < 10 || suspectCount == 0 {
		t.Errorf("the run had %d prunes and %d suspicions, expected at least 10 and 1", pruneCount, suspectCount)
	}
}

func TestViewFromBeforeGrowthIsScannedOnce(t *testing.T) {
	r, joinCount := New(newTestParameters()), 0
	applyJoins := func(count int) {
		changes := Changes{Keyspace: keyspace.BaseVersion}
		for ; count > 0; count, joinCount = count-1, joinCount+1 {
			changes.Joins = append(changes.Joins, Join{Endpoint: newTestEndpoint(joinCount, 1), Incarnation: 1})
		}
		applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1, Changes: []Changes{changes}})
	}
	applyJoins(10)
	membership, epoch := r.GetMembership(keyspace.BaseVersion), r.GetEpoch()
	expected := codec.Encode(membership.FindView(keyspace.Position{}, epoch))
	applyJoins(minWideScanCount)
	for attempt := range 2 {
		if got := membership.FindView(keyspace.Position{}, epoch); !bytes.Equal(codec.Encode(got), expected) {
			t.Fatalf("attempt %d returned %d members, expected the 10 of epoch %d", attempt, len(got.Members), epoch)
		}
		membership.byPosition = positionIndex{} // a second scan would find no server
	}
}
