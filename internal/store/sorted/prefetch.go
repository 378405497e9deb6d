package sorted

import (
	"math/bits"
	"runtime"
	"slices"
)

// MaxSeekCount bounds the keys of one SeekAll.
const MaxSeekCount = 32

// SeekAll sets each of cursors to the Seek of its key, and loads its value into the processor's caches. A Seek in a large map
// waits for about six cache misses in a row. Here each step runs for all keys, so the processor waits for many at once.
func (m *Map[V]) SeekAll(keys []uint64, cursors []Cursor[V]) {
	var buffer [MaxSeekCount]int
	chunkIndexes := buffer[:len(keys)]
	for length := len(m.lastKeys); length > 0; length /= 2 { // as in searchKeys
		for i, count := range chunkIndexes {
			_, isBelow := bits.Sub64(m.lastKeys[count+(length-1)/2], keys[i], 0)
			chunkIndexes[i] += (length + 1) / 2 & -int(isBelow)
		}
	}
	var sum uint64
	for i, chunkIndex := range chunkIndexes {
		if chunkIndex < len(m.chunks) {
			chunkKeys := m.chunks[chunkIndex].keys
			below, above := m.estimateWindow(chunkIndex, keys[i])
			sum += chunkKeys[below] + chunkKeys[(below+above)/2] + chunkKeys[above]
		}
	}
	for i, chunkIndex := range chunkIndexes {
		cursors[i] = m.seekInChunk(chunkIndex, keys[i])
	}
	var values [MaxSeekCount]V
	for i, c := range cursors[:len(keys)] {
		if c.IsValid() {
			values[i] = *c.GetValue()
		}
	}
	runtime.KeepAlive(&values) // or the compiler would omit the reads
	runtime.KeepAlive(sum)
}

// Prefetch makes the next Seek of each of keys fast.
func (m *Map[V]) Prefetch(keys []uint64) {
	var cursors [MaxSeekCount]Cursor[V]
	for part := range slices.Chunk(keys, MaxSeekCount) {
		m.SeekAll(part, cursors[:])
	}
}
