package sorted

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

type element struct {
	key   uint64
	value uint32
}

func compareElements(a, b element) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.value, b.value))
}

func seekElement(m *Map[uint32], e element) Cursor[uint32] {
	return m.SeekFunc(e.key, func(value *uint32) bool { return *value < e.value })
}

func listElements(m *Map[uint32], first, last uint64) (elements []element) {
	for keys, values := range m.ScanChunks(m.Seek(first), last) {
		for i, key := range keys {
			elements = append(elements, element{key, values[i]})
		}
	}
	return elements
}

func TestMapMatchesASortedSlice(t *testing.T) {
	for _, keyCount := range []uint64{3, 300, math.MaxUint64} {
		random := rand.New(rand.NewPCG(keyCount, 0))
		drawKey := func() uint64 { return math.MaxUint64 - random.Uint64N(keyCount) }
		var m Map[uint32]
		var expected []element
		for step := range 60_000 {
			drawn, isShrinking := element{drawKey(), random.Uint32N(1000)}, step/10_000%2 == 1
			index, _ := slices.BinarySearchFunc(expected, drawn, compareElements)
			c := seekElement(&m, drawn)
			if c.IsValid() != (index < len(expected)) || c.IsValid() && (element{c.GetKey(), *c.GetValue()}) != expected[index] {
				t.Fatalf("step %d with %d keys: the seek of %v did not find element %d of %d", step, keyCount, drawn, index, len(expected))
			}
			if c.IsValid() && (random.IntN(5) > 0) == isShrinking {
				m.Delete(c)
				expected = slices.Delete(expected, index, index+1)
			} else {
				m.Insert(c, drawn.key, drawn.value)
				expected = slices.Insert(expected, index, drawn)
			}
			if step%500 != 0 {
				continue
			}
			first, last := min(drawn.key, drawKey()), max(drawn.key, drawKey())
			if step%4000 == 0 {
				m.DeleteFunc(first, last, func(_ uint64, value *uint32) bool { return *value < drawn.value })
				expected = slices.DeleteFunc(expected, func(e element) bool { return first <= e.key && e.key <= last && e.value < drawn.value })
			}
			inRange := slices.DeleteFunc(slices.Clone(expected), func(e element) bool { return e.key < first || e.key > last })
			if m.Len() != len(expected) || !slices.Equal(listElements(&m, 0, math.MaxUint64), expected) || !slices.Equal(listElements(&m, first, last), inRange) {
				t.Fatalf("step %d with %d keys: the %d elements differ from the %d expected", step, keyCount, m.Len(), len(expected))
			}
		}
	}
}

func TestCapacityFollowsTheLength(t *testing.T) {
	const length = 100_000
	requireCapacity := func(m *Map[uint32], name string, maxRatio float64) {
		capacity := 0
		for _, part := range m.chunks {
			capacity += cap(part.keys)
		}
		if float64(capacity) > maxRatio*float64(m.Len()) || len(m.chunks) > m.Len()/(maxChunkLength/8) {
			t.Errorf("after %s, %d elements have capacity %d in %d chunks", name, m.Len(), capacity, len(m.chunks))
		}
	}
	var ascending, scattered Map[uint32]
	random := rand.New(rand.NewPCG(1, 0))
	for i := range uint64(length) {
		key := random.Uint64()
		ascending.Insert(ascending.Seek(i), i, 0)
		scattered.Insert(scattered.Seek(key), key, 0)
	}
	requireCapacity(&ascending, "ascending insertions", 1.01)
	requireCapacity(&scattered, "random insertions", 1.1)
	scattered.DeleteFunc(0, math.MaxUint64, func(key uint64, _ *uint32) bool { return key%20 != 0 })
	requireCapacity(&scattered, "deletions", 1.3)
}

func BenchmarkInsert(b *testing.B) {
	const length = 665_000
	for b.Loop() {
		var m Map[[2]uint64]
		for range length {
			key := rand.Uint64()
			m.Insert(m.Seek(key), key, [2]uint64{})
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*length), "ns/element")
}

func TestSeekAllEqualsSeek(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var m Map[uint32]
	var cursors [MaxSeekCount]Cursor[uint32]
	for step := range 5000 {
		keys := []uint64{0, math.MaxUint64}
		for range step % (MaxSeekCount - 1) {
			keys = append(keys, random.Uint64N(4000))
		}
		m.SeekAll(keys, cursors[:])
		for i, key := range keys {
			if cursors[i] != m.Seek(key) {
				t.Fatalf("the cursor of key %d among %d is %+v, expected %+v", key, m.Len(), cursors[i], m.Seek(key))
			}
		}
		key := random.Uint64N(3000)
		m.Insert(m.Seek(key), key, 0)
	}
}
