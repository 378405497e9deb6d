package keyfilter

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func listEntries(table *Table, first, last Fingerprint, cutoff int64) (entries []Entry) {
	table.Scan(first, last, cutoff, func(entry Entry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

// drawEntry repeats fingerprints, in dense clusters that are far apart. A few times are so late that they widen their blocks.
func drawEntry(random *rand.Rand) Entry {
	fingerprint := (Fingerprint(random.IntN(5))<<41 + Fingerprint(random.IntN(1000)) - 500) & MaxFingerprint
	if random.IntN(1000) == 0 {
		return Entry{fingerprint, random.Int64N(1 << 42), random.Int64N(1 << 42)}
	}
	return Entry{fingerprint, 1 + random.Int64N(100_000), random.Int64N(2) * random.Int64N(25) * 4000}
}

func countTimes(entries map[Fingerprint]Entry) (count int) {
	for _, entry := range entries {
		if entry.Deadline > 0 {
			count++
		}
		if entry.Expiry > entry.Deadline {
			count++
		}
	}
	return count
}

func TestTableMatchesAMap(t *testing.T) {
	random, table, model := rand.New(rand.NewPCG(1, 2)), &Table{}, map[Fingerprint]Entry{}
	for step := range 30_000 {
		entry, cutoff := drawEntry(random), random.Int64N(100_000)
		stored := model[entry.Fingerprint]
		if stored.Fingerprint = entry.Fingerprint; table.Get(entry.Fingerprint) != stored {
			t.Fatalf("step %d: Get = %v, expected %v", step, table.Get(entry.Fingerprint), stored)
		}
		switch choice := random.IntN(2000); choice {
		case 0:
			count := len(model)
			maps.DeleteFunc(model, func(_ Fingerprint, e Entry) bool { return e.Expiry <= cutoff })
			if hasRemoved := table.RemoveExpired(cutoff); hasRemoved != (len(model) < count) {
				t.Fatalf("step %d: RemoveExpired of %d entries returned %t", step, count-len(model), hasRemoved)
			}
		default:
			entries := Entries{entry}
			for choice < 20 && random.IntN(1000) > 0 {
				entries = append(entries, drawEntry(random))
			}
			if choice%2 == 0 {
				entries.Sort()
			}
			table.Add(entries...)
			for _, added := range entries {
				model[added.Fingerprint] = added.Merge(model[added.Fingerprint])
			}
			if table.GetAll(entries); slices.ContainsFunc(entries, func(e Entry) bool { return e != model[e.Fingerprint] }) {
				t.Fatalf("step %d: GetAll of %d entries differs from the model", step, len(entries))
			}
		}
		if step%500 != 0 {
			continue
		}
		for _, bounds := range [][2]Fingerprint{{0, MaxFingerprint}, {entry.Fingerprint, drawEntry(random).Fingerprint}} {
			expected := slices.DeleteFunc(slices.Collect(maps.Values(model)), func(e Entry) bool {
				return e.Fingerprint < bounds[0] || e.Fingerprint > bounds[1] || e.Expiry <= cutoff
			})
			Entries(expected).Sort()
			if deadlineCount, intentCount := table.GetCounts(); deadlineCount+intentCount != countTimes(model) {
				t.Fatalf("step %d: the table counts %d deadlines and %d intents, expected %d in all", step, deadlineCount, intentCount, countTimes(model))
			}
			if actual := listEntries(table, bounds[0], bounds[1], cutoff); !slices.Equal(actual, expected) {
				t.Fatalf("step %d: Scan of %x visited %d entries, expected %d", step, bounds, len(actual), len(expected))
			}
		}
	}
}

func TestEntriesAreEncodedWithRoundedTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	entries := Entries{{MaxFingerprint, 1 << 62, 1}, {0, 1, 0}, {7, 0, 1001}}
	for range 1000 {
		entries = append(entries, drawEntry(random))
	}
	var decoded Entries
	if err := codec.Decode(codec.Encode(&entries), &decoded); err != nil || len(decoded) != len(entries) {
		t.Fatalf("decoded %d of %d entries: %v", len(decoded), len(entries), err)
	}
	if expected := (Entry{7, 2000, 2000}); decoded[2] != expected {
		t.Errorf("%v decoded to %v, expected %v", entries[2], decoded[2], expected)
	}
	for i, entry := range entries {
		if decoded[i] != entry.Merge(Entry{}) {
			t.Fatalf("%v decoded to %v", entry, decoded[i])
		}
	}
}

func BenchmarkFullTable(b *testing.B) {
	const entryCount = 2_000_000
	for b.Loop() {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		random, table := rand.New(rand.NewPCG(5, 6)), &Table{}
		for range entryCount {
			table.Add(Entry{Fingerprint: Fingerprint(random.Uint64()) & MaxFingerprint, Deadline: 1024_000 * (1<<20 + random.Int64N(422))})
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		count, _ := table.GetCounts()
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(count), "heap-B/entry")
	}
}

// BenchmarkScatteredWrite has the steps of a request, in tables that together exceed the processor's caches.
func BenchmarkScatteredWrite(b *testing.B) {
	const tableCount, entryCount, requestSize = 24, 600_000, 128
	random, tables := rand.New(rand.NewPCG(7, 8)), make([]Table, tableCount)
	drawEntries := func(count int) (entries Entries) {
		for range count {
			entries = append(entries, Entry{Fingerprint: Fingerprint(random.Uint64N(1 << 37)), Deadline: 1024_000 * (1<<20 + random.Int64N(2))})
		}
		entries.Sort()
		return entries
	}
	for i := range tables {
		tables[i].Add(drawEntries(entryCount)...)
	}
	for b.Loop() {
		entries := drawEntries(requestSize)
		tables[random.IntN(tableCount)].GetAll(slices.Clone(entries))
		tables[random.IntN(tableCount)].Add(entries...)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestSize), "ns/entry")
}

func FuzzEntries(f *testing.F) {
	codectest.FuzzRoundTrip(f, &Entries{{1, 5000, 5000}, {9, 4000, 0}, {MaxFingerprint, 9000, 2000}})
}
