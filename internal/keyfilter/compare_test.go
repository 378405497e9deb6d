package keyfilter

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/sketch"
)

func fillTables(random *rand.Rand, count int, tables ...*Table) {
	for range count {
		entry := Entry{Fingerprint: Fingerprint(random.Uint64()) & MaxFingerprint, Expiry: 1 + random.Int64N(100_000), Deadline: random.Int64N(100_000)}
		for _, table := range tables {
			table.Add(entry)
		}
	}
}

func TestSelectionHasEachFingerprintOfItsKeys(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), &Table{}
	fillTables(random, 5000, table)
	all := listEntries(table, 0, MaxFingerprint, 0)
	// The second part is one of the many keys of a fingerprint, and the third cuts a fingerprint out of a block.
	partial := keyspace.NewPrefix(all[4000].Fingerprint.GetFirstPosition().FlipBit(100), 101)
	keys := keyspace.Prefix{}.Child(0).Child(1).Set().Union(partial.Set()).Subtract(all[2000].Fingerprint.GetPrefix().Set())
	expected := slices.DeleteFunc(all, func(entry Entry) bool { return keys.Intersect(entry.Fingerprint.GetPrefix().Set()).IsEmpty() })
	selection := Selection{Filter: table, Keys: keys}
	if actual := selection.Compare([]Probe{{Part: Part{Range: Range{0, MaxFingerprint}}}}, MaxEntryCount, true).Entries; !slices.Equal(actual, expected) {
		t.Errorf("the selection has %d entries, expected %d", len(actual), len(expected))
	}
}

func TestComparisonLocatesEachLaterTime(t *testing.T) {
	for name, raise := range map[string]func(*Entry){
		"a new entry":      func(e *Entry) { e.Fingerprint++ },
		"a later expiry":   func(e *Entry) { e.Expiry += 1000 },
		"a later deadline": func(e *Entry) { e.Deadline += 1000 },
	} {
		random, source, copied := rand.New(rand.NewPCG(2, 2)), &Table{}, &Table{}
		fillTables(random, 20_000, source, copied)
		raised := Entry{Fingerprint: 1 << 40, Expiry: 9000, Deadline: 5000}
		source.Add(raised)
		copied.Add(raised)
		raise(&raised)
		source.Add(raised)
		remote, local := Selection{source, keyspace.FullSet(), 0, 7}, Selection{copied, keyspace.FullSet(), 0, 7}
		whole := Range{0, MaxFingerprint}
		if difference := remote.Compare([]Probe{{Part: local.ComputePart(whole)}}, MaxEntryCount, true); len(difference.Open) != 1 || len(difference.Entries) > 0 {
			t.Errorf("with %s a digest gets %+v, expected an open probe", name, difference)
		}
		if difference := remote.Compare([]Probe{local.NewSketchProbe(whole, 32)}, MaxEntryCount, true); len(difference.Open) > 0 || !slices.Equal(difference.Entries, Entries{raised}) {
			t.Errorf("with %s a sketch gets %+v, expected only %v", name, difference, raised)
		}
	}
}

// raisingFilter raises the expiry of entry whenever a scan has ended, as concurrent intents would.
type raisingFilter struct {
	*Table
	entry Entry
}

func (f *raisingFilter) AppendSymbols(symbols *Symbols, bounds Range, cutoff int64, salt uint64) {
	f.Table.AppendSymbols(symbols, bounds, cutoff, salt)
	f.entry.Expiry += 1000
	f.Add(f.entry)
}

func TestComparisonSendsAnEntryThatIsRaisedMeanwhile(t *testing.T) {
	source, copied := &raisingFilter{&Table{}, Entry{Fingerprint: 9, Expiry: 1000}}, &Table{}
	fillTables(rand.New(rand.NewPCG(4, 4)), 1000, source.Table, copied)
	source.Add(source.entry)
	remote, local := Selection{source, keyspace.FullSet(), 0, 7}, Selection{copied, keyspace.FullSet(), 0, 7}
	if entries := remote.Compare([]Probe{local.NewSketchProbe(Range{0, MaxFingerprint}, 32)}, MaxEntryCount, true).Entries; len(entries) != 1 || entries[0].Fingerprint != 9 {
		t.Errorf("the comparison sent %v, expected the entry of fingerprint 9", entries)
	}
}

// A small range is split by a walk over its entries, and a large one by its width.
func TestSplitPartsHaveTheDigestsOfTheirRanges(t *testing.T) {
	for _, count := range []int{300, 40_000} {
		random, table := rand.New(rand.NewPCG(3, 3)), &Table{}
		fillTables(random, count, table)
		selection := Selection{table, keyspace.FullSet().Subtract(keyspace.Prefix{}.Child(1).Child(0).Set()), 30_500, 7}
		whole, walked, sum := selection.ComputePart(Range{5, MaxFingerprint}), Part{Range: Range{5, MaxFingerprint}}, Part{Range: Range{5, 4}}
		selection.scan(whole.Range, func(entry Entry) bool {
			single := selection.ComputePart(Range{entry.Fingerprint, entry.Fingerprint})
			walked.Count, walked.Hash = walked.Count+single.Count, walked.Hash+single.Hash
			return true
		})
		for _, bounds := range selection.Split(whole) {
			part := selection.ComputePart(bounds)
			if expected := selection.ComputePart(Range{sum.Last + 1, part.Last}); part != expected {
				t.Fatalf("a split of %d entries has the part %+v, expected %+v", count, part, expected)
			}
			sum.Last, sum.Count, sum.Hash = part.Last, sum.Count+part.Count, sum.Hash+part.Hash
		}
		if sketched := selection.NewSketchProbe(whole.Range, 32).Part; sketched != whole {
			t.Errorf("the symbols of %d entries add up to %+v, expected %+v", count, sketched, whole)
		}
		if sum != whole || walked != whole || whole.Count < count/2 {
			t.Errorf("the parts of %d entries add up to %+v and a walk to %+v, expected %+v", count, sum, walked, whole)
		}
	}
}

func BenchmarkComputePart(b *testing.B) {
	const count = 2_000_000
	selection, table := Selection{Keys: keyspace.FullSet()}, &Table{}
	for index := range Fingerprint(count) {
		table.Add(Entry{Fingerprint: index * (MaxFingerprint / count), Deadline: 1000})
	}
	for selection.Filter = table; b.Loop(); {
		selection.ComputePart(Range{0, MaxFingerprint})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/entry")
}

func TestLabelsDifferUnderAPrefix(t *testing.T) {
	const fingerprint Fingerprint = 0xabcde123456
	for prefixLength, expected := range map[int]Label{0: 0xabcd, 12: 0xde12, 28: 0x3456, 30: 0x3456, keyspace.BitCount: 0x3456} {
		if label := fingerprint.GetLabel(prefixLength); label != expected {
			t.Errorf("the label after %d bits is %#x, expected %#x", prefixLength, label, expected)
		}
	}
}

func FuzzProbe(f *testing.F) {
	codectest.FuzzRoundTrip(f, &Probe{Part{Range{5, MaxFingerprint}, 3, 1 << 63}, sketch.New([]uint64{1, 2, 3}, 4)})
}
