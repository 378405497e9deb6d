package keyfilter

import (
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/sketch"
)

func TestResolvingProbesFollowOnlyWhatTheCallerLacks(t *testing.T) {
	const entryCount, lackedCount = 100_000, 300
	random, source, caller := rand.New(rand.NewPCG(5, 5)), &Table{}, &Table{}
	for index := range entryCount {
		entry := Entry{Fingerprint: Fingerprint(random.Uint64()) & MaxFingerprint, Expiry: 9000, Deadline: 9000}
		caller.Add(entry)
		switch {
		case index < lackedCount/3:
			entry.Fingerprint ^= 1
		case index < 2*lackedCount/3:
			entry.Expiry += 1000
		case index < lackedCount:
			entry.Deadline += 1000
		case index%10 == 0:
			continue
		case index%10 == 1:
			entry.Deadline = 0
		}
		source.Add(entry)
	}
	remote, local, whole := Selection{source, keyspace.FullSet(), 0, 7}, Selection{caller, keyspace.FullSet(), 0, 7}, Range{0, MaxFingerprint}
	first := []Probe{local.NewSketchProbe(whole, 64)}
	if open := remote.Compare(first, MaxEntryCount, false).Open; len(open) != 1 || len(open[0].BloomFilter) > 0 {
		t.Fatal("a caller that accepts no Bloom filter has not got an open probe without one")
	}
	probes, cellCount := local.NewResolvingProbes(whole, remote.Compare(first, MaxEntryCount, true).Open[0], 0), 0
	for index, probe := range probes {
		if cellCount += len(probe.Sketch.Cells); index == 0 && probe.First != 0 || index > 0 && probe.First != probes[index-1].Last+1 {
			t.Errorf("probe %d begins at %#x, expected no gap before it", index, probe.First)
		}
	}
	difference := remote.Compare(probes, MaxEntryCount, true)
	if len(probes) < 2 || probes[len(probes)-1].Last != MaxFingerprint || len(difference.Open) > 0 || cellCount > entryCount/10 {
		t.Fatalf("%d probes with %d cells leave %d open, expected several that settle the range with %d cells", len(probes), cellCount, len(difference.Open), entryCount/10)
	}
	caller.Add(difference.Entries...)
	for _, entry := range listEntries(source, 0, MaxFingerprint, 0) {
		if stored := caller.Get(entry.Fingerprint); stored != stored.Merge(entry) {
			t.Fatalf("the caller has the entry %v, expected %v", stored, entry)
		}
	}
}

// A faulty server chooses the Bloom filter and the counts.
func FuzzResolvingProbes(f *testing.F) {
	f.Add([]byte{0xff, 0x5f}, uint32(9000), uint16(5000))
	f.Add([]byte{0}, uint32(1), uint16(0))
	table := &Table{}
	fillTables(rand.New(rand.NewPCG(6, 6)), 8000, table)
	f.Fuzz(func(t *testing.T, filter []byte, count uint32, differenceCount uint16) {
		local, next := Selection{table, keyspace.FullSet(), 0, 7}, Fingerprint(0)
		probes := local.NewResolvingProbes(Range{0, MaxFingerprint}, OpenProbe{Count: int(count), BloomFilter: filter}, int(differenceCount))
		for _, probe := range probes {
			if probe.First != next || probe.Last < probe.First || probe.Sketch != nil && len(probe.Sketch.Cells) > sketch.MaxCellCount {
				t.Fatalf("the probe of %+v does not begin at %#x, or is too large", probe.Range, next)
			}
			next = probe.Last + 1
		}
		if len(probes) > 0 && next != MaxFingerprint+1 {
			t.Errorf("the probes end before %#x", next)
		}
	})
}
