// Package sorted is an ordered multimap for millions of small values. Its keys and values lie in
// arrays of up to maxChunkLength, so values without pointers cost the garbage collector nothing.
package sorted

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
)

const (
	// maxChunkLength bounds the elements that one insertion moves.
	maxChunkLength = 256
	// windowRadius exceeds the error of most estimates of a random key's index in a chunk.
	windowRadius = 10
)

// Map holds values in ascending order of their keys. The caller chooses the order among equal
// keys. The zero value is empty. Only reads are safe for concurrent use.
type Map[V any] struct {
	// lastKeys has the highest key of each chunk. No chunk is empty.
	lastKeys []uint64
	chunks   []chunk[V]
	length   int
}

type chunk[V any] struct {
	keys   []uint64
	values []V
}

// Cursor points at an element of a Map, or at its end. Any change of the Map invalidates it.
type Cursor[V any] struct {
	source            *Map[V]
	chunkIndex, index int
}

// IsValid reports whether c points at an element.
func (c Cursor[V]) IsValid() bool { return c.chunkIndex < len(c.source.chunks) }

// HasKey reports whether c points at an element with key.
func (c Cursor[V]) HasKey(key uint64) bool { return c.IsValid() && c.GetKey() == key }

// GetKey returns the key at a valid cursor.
func (c Cursor[V]) GetKey() uint64 { return c.source.chunks[c.chunkIndex].keys[c.index] }

// GetValue returns the value at a valid cursor, which the caller may modify.
func (c Cursor[V]) GetValue() *V { return &c.source.chunks[c.chunkIndex].values[c.index] }

// Next returns the cursor that follows a valid one.
func (c Cursor[V]) Next() Cursor[V] {
	if c.index++; c.index == len(c.source.chunks[c.chunkIndex].keys) {
		c.chunkIndex, c.index = c.chunkIndex+1, 0
	}
	return c
}

// Len returns the number of elements.
func (m *Map[V]) Len() int { return m.length }

// Seek returns the cursor of the first element whose key is at least key.
func (m *Map[V]) Seek(key uint64) Cursor[V] { return m.seekInChunk(searchKeys(m.lastKeys, key), key) }

// estimateWindow returns two indexes in the chunk of key that likely enclose it. Most keys are
// uniformly random, so interpolation finds a window of about two cache lines. A binary search reads five.
func (m *Map[V]) estimateWindow(chunkIndex int, key uint64) (below, above int) {
	length, lower, upper := len(m.chunks[chunkIndex].keys), uint64(0), m.lastKeys[chunkIndex]
	if chunkIndex > 0 {
		lower = m.lastKeys[chunkIndex-1]
	}
	estimate := int(float64(key-lower) / float64(max(upper-lower, 1)) * float64(length))
	return max(estimate-windowRadius, 0), min(estimate+windowRadius, length-1)
}

// seekInChunk takes the first chunk whose last key is at least key, or the number of chunks.
func (m *Map[V]) seekInChunk(chunkIndex int, key uint64) Cursor[V] {
	c := Cursor[V]{source: m, chunkIndex: chunkIndex}
	if !c.IsValid() {
		return c
	}
	keys := m.chunks[chunkIndex].keys
	first, end := 0, len(keys)
	if end > 2*windowRadius {
		below, above := m.estimateWindow(chunkIndex, key)
		switch belowKey, aboveKey := keys[below], keys[above]; {
		case belowKey >= key:
			end = below
		case aboveKey < key:
			first = above + 1
		default:
			first, end = below+1, above
		}
	}
	c.index = first + searchKeys(keys[first:end], key)
	return c
}

// searchKeys returns the number of ascending keys below key. Unlike slices.BinarySearch it has no branch to mispredict.
func searchKeys(keys []uint64, key uint64) (count int) {
	for length := len(keys); length > 0; length /= 2 {
		_, isBelow := bits.Sub64(keys[count+(length-1)/2], key, 0)
		count += (length + 1) / 2 & -int(isBelow)
	}
	return count
}

// SeekFunc is Seek, but also skips the elements with key for which isBefore is true. Those must precede the others.
func (m *Map[V]) SeekFunc(key uint64, isBefore func(*V) bool) Cursor[V] {
	c := m.Seek(key)
	if !c.HasKey(key) || !isBefore(c.GetValue()) {
		return c
	}
	if c = c.Next(); !c.HasKey(key) {
		return c
	}
	isFound := func(part *chunk[V], index int) bool {
		return part.keys[index] > key || part.keys[index] == key && !isBefore(&part.values[index])
	}
	rest := m.chunks[c.chunkIndex:]
	c.chunkIndex, c.index = c.chunkIndex+sort.Search(len(rest), func(i int) bool { return isFound(&rest[i], len(rest[i].keys)-1) }), 0
	if c.IsValid() {
		part := &m.chunks[c.chunkIndex]
		c.index = sort.Search(len(part.keys), func(i int) bool { return isFound(part, i) })
	}
	return c
}

// ScanChunks yields the elements from the cursor c up to the key last, inclusive, in runs that are
// not empty. The caller may modify the values, but not the keys.
func (m *Map[V]) ScanChunks(c Cursor[V], last uint64) iter.Seq2[[]uint64, []V] {
	return func(yield func([]uint64, []V) bool) {
		for ; c.IsValid() && c.GetKey() <= last; c.chunkIndex, c.index = c.chunkIndex+1, 0 {
			part := &m.chunks[c.chunkIndex]
			end := len(part.keys)
			if m.lastKeys[c.chunkIndex] > last {
				end = searchKeys(part.keys, last+1)
			}
			if !yield(part.keys[c.index:end], part.values[c.index:end]) {
				return
			}
		}
	}
}

// Insert adds an element before c, which must be the result of a seek of key.
func (m *Map[V]) Insert(c Cursor[V], key uint64, value V) {
	if !c.IsValid() && c.chunkIndex > 0 {
		c.chunkIndex, c.index = c.chunkIndex-1, len(m.chunks[c.chunkIndex-1].keys)
	}
	switch {
	case len(m.chunks) == 0:
		m.chunks, m.lastKeys = make([]chunk[V], 1), make([]uint64, 1)
	case c.index == maxChunkLength: // ascending insertions fill their chunks
		m.chunks, m.lastKeys = append(m.chunks, newChunk[V]()), append(m.lastKeys, 0)
		c.chunkIndex, c.index = c.chunkIndex+1, 0
	case len(m.chunks[c.chunkIndex].keys) == maxChunkLength:
		c = m.makeRoom(c)
	}
	part := &m.chunks[c.chunkIndex]
	if length := len(part.keys); length == cap(part.keys) { // the only chunk of a small map
		capacity := min(max(2*length, 1), maxChunkLength)
		part.keys, part.values = append(make([]uint64, 0, capacity), part.keys...), append(make([]V, 0, capacity), part.values...)
	}
	part.keys, part.values = slices.Insert(part.keys, c.index, key), slices.Insert(part.values, c.index, value)
	m.lastKeys[c.chunkIndex] = part.keys[len(part.keys)-1]
	m.length++
}

// ReplaceKey gives the element at a valid cursor a key that keeps the order.
func (m *Map[V]) ReplaceKey(c Cursor[V], key uint64) {
	keys := m.chunks[c.chunkIndex].keys
	if keys[c.index] = key; c.index == len(keys)-1 {
		m.lastKeys[c.chunkIndex] = key
	}
}

// Delete removes the element at a valid cursor.
func (m *Map[V]) Delete(c Cursor[V]) {
	part := &m.chunks[c.chunkIndex]
	part.keys, part.values = slices.Delete(part.keys, c.index, c.index+1), slices.Delete(part.values, c.index, c.index+1)
	if m.length--; len(part.keys) > 0 {
		m.lastKeys[c.chunkIndex] = part.keys[len(part.keys)-1]
	}
	m.shrinkGroup(c.chunkIndex)
}

// DeleteFunc removes the elements with a key from first to last, inclusive, for which isDeleted is true.
func (m *Map[V]) DeleteFunc(first, last uint64, isDeleted func(key uint64, value *V) bool) {
	firstIndex := m.Seek(first).chunkIndex
	endIndex := firstIndex
	for endIndex < len(m.chunks) && m.chunks[endIndex].keys[0] <= last {
		part, keptCount := &m.chunks[endIndex], 0
		for i, key := range part.keys {
			if key < first || key > last || !isDeleted(key, &part.values[i]) {
				part.keys[keptCount], part.values[keptCount] = key, part.values[i]
				keptCount++
			}
		}
		m.length -= len(part.keys) - keptCount
		clear(part.values[keptCount:])
		if part.setLength(keptCount); keptCount == 0 {
			m.chunks, m.lastKeys = slices.Delete(m.chunks, endIndex, endIndex+1), slices.Delete(m.lastKeys, endIndex, endIndex+1)
			continue
		}
		m.lastKeys[endIndex] = part.keys[keptCount-1]
		endIndex++
	}
	for chunkIndex, laterCount := firstIndex, len(m.chunks)-endIndex; chunkIndex < len(m.chunks)-laterCount; {
		chunkIndex = m.shrinkGroup(chunkIndex)
	}
}
