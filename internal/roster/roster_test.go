package roster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

func applyEncoded(t testing.TB, r *Roster, entry *Entry) {
	t.Helper()
	var decoded Entry
	if err := codec.Decode(codec.Encode(entry), &decoded); err != nil {
		t.Fatal(err)
	}
	if err := r.Apply(&decoded); err != nil {
		t.Fatal(err)
	}
}

func assertViews(t *testing.T, random *rand.Rand, r *Roster, epoch view.Epoch, views []view.View) {
	t.Helper()
	for _, expected := range views {
		position, membership := keyspace.NewRandomPosition(random, expected.Prefix), r.GetMembership(keyspace.BaseVersion)
		if got := membership.FindView(position, epoch); got == nil || !bytes.Equal(codec.Encode(got), codec.Encode(&expected)) {
			t.Fatalf("in epoch %d, the view of epoch %d is\n%+v, expected\n%+v", r.GetEpoch(), epoch, got, expected)
		}
		if got := membership.GetViewID(position); epoch == r.GetEpoch() && got != expected.ID {
			t.Fatalf("the current view is %v, expected %v", got, expected.ID)
		}
	}
}

func TestViewsAndHistoryMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compareWithModel(t, seed)
		})
	}
}

func compareWithModel(t *testing.T, seed uint64) {
	random, parameters := rand.New(rand.NewPCG(seed, 0)), newTestParameters()
	// restored is often replaced by its own snapshot, and original never is.
	original, restored, m := New(parameters), New(parameters), newModel(parameters)
	for range 400 {
		entry := m.newRandomEntry(random, original)
		m.apply(entry)
		applyEncoded(t, original, entry)
		applyEncoded(t, restored, entry)
		assertViews(t, random, restored, entry.Epoch, m.views[len(m.views)-1])
		if base := restored.GetMembership(keyspace.BaseVersion); base.GetMemberCount() != len(m.members) || base.GetSuspectCount() != len(m.suspects) {
			t.Fatalf("got %d members and %d suspects, expected %d and %d", base.GetMemberCount(), base.GetSuspectCount(), len(m.members), len(m.suspects))
		}
		for i, epoch := range m.epochs[:len(m.epochs)-1] {
			last := m.epochs[i+1] - 1
			if floor := restored.GetFloor(); last >= floor && (epoch <= floor || random.IntN(40) == 0) {
				assertViews(t, random, restored, last, m.views[i])
			}
		}
		if random.IntN(20) == 0 {
			var err error
			if restored, err = Decode(parameters, restored.Encode()); err != nil || !bytes.Equal(restored.Encode(), original.Encode()) {
				t.Fatalf("seed %d: the restored roster differs, with error %v", seed, err)
			}
		}
	}
	if age := original.GetEpoch().Since(original.GetFloor()); age < parameters.GetHorizon() || age > parameters.GetHorizon()*5/4 {
		t.Fatalf("the history spans %v, expected a little over %v", age, parameters.GetHorizon())
	}
}

func TestApplyRejectsEntryAtomically(t *testing.T) {
	r := New(newTestParameters())
	applyEncoded(t, r, &Entry{Epoch: 10, Policy: &policy.Policy{Sequence: 1, MinReadVersion: 1}})
	before := r.Encode()
	for name, entry := range map[string]Entry{
		"other base":           {Base: 9, Epoch: 20},
		"same epoch":           {Base: 10, Epoch: 10},
		"skipped command":      {Base: 10, Epoch: 20, Command: &policy.Command{Sequence: 2}},
		"policy not installed": {Base: 10, Epoch: 20_000, Policy: &policy.Policy{Sequence: 2}},
	} {
		entry.Changes = []Changes{{Keyspace: 1, Joins: []Join{{Endpoint: newTestEndpoint(1, 1)}}}}
		if err := r.Apply(&entry); err == nil || !bytes.Equal(r.Encode(), before) {
			t.Errorf("%s: the entry had an effect, with error %v", name, err)
		}
	}
}

func TestCountersTakeTwoBytesEach(t *testing.T) {
	const serverCount = 1000
	r, joins, increments := New(newTestParameters()), Changes{Keyspace: 2}, Changes{Keyspace: 2}
	for i := range serverCount {
		joins.Joins = append(joins.Joins, Join{Endpoint: newTestEndpoint(i, 1), Incarnation: 7, Counter: 1 << 40})
		increments.Counters = append(increments.Counters, CounterIncrement{Number: uint64(i + 1), Increment: uint64(i % 5)})
	}
	applyEncoded(t, r, &Entry{Epoch: 1, Changes: []Changes{joins}})
	applyEncoded(t, r, &Entry{Base: 1, Epoch: 2, Changes: []Changes{increments}})
	for i, join := range joins.Joins {
		if counter := r.GetMembership(2).FindServer(join.Endpoint.ID).GetCounter(7); counter != 1<<40+uint64(i%5) {
			t.Fatalf("server %d has counter %d", i, counter)
		}
	}
	if size := len(codec.Encode(&increments)); size > 2*serverCount+10 {
		t.Fatalf("%d counters take %d bytes", serverCount, size)
	}
}

// newSample returns a small roster and an entry that applies to it.
func newSample(t testing.TB) (*Roster, *Entry) {
	random, parameters := rand.New(rand.NewPCG(1, 0)), newTestParameters()
	r, m := New(parameters), newModel(parameters)
	for r.GetMembership(keyspace.BaseVersion).GetMemberCount() < 50 {
		applyEncoded(t, r, m.newRandomEntry(random, r))
	}
	return r, m.newRandomEntry(random, r)
}

func FuzzEntry(f *testing.F) {
	r, entry := newSample(f)
	snapshot := r.Encode()
	f.Add(codec.Encode(entry))
	f.Fuzz(func(t *testing.T, data []byte) {
		var entry Entry
		r, _ := Decode(newTestParameters(), snapshot)
		if codec.Decode(data, &entry) != nil || r.Apply(&entry) != nil {
			return
		}
		if _, err := Decode(newTestParameters(), r.Encode()); err != nil || r.GetMembership(1).FindView(keyspace.Position{}, entry.Epoch) == nil {
			t.Fatalf("the entry left an invalid state, with error %v", err)
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	r, entry := newSample(f)
	f.Add(r.Encode())
	f.Add(New(newTestParameters()).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Decode(newTestParameters(), data)
		if err != nil {
			return
		}
		_ = r.Apply(&Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 100_000, Changes: entry.Changes}) // fails only on overflow
		if _, err := Decode(newTestParameters(), r.Encode()); err != nil {
			t.Fatal(err)
		}
	})
}
