package sorted

import "slices"

// All chunks of a map have the same capacity, unless it has only one. Chunks that grew through the allocator's size
// classes would leave a third as much memory again in partly used spans. Instead, neighbors share their elements.
const (
	// groupChunkCount is the neighbors that share. Adding a chunk to them leaves each 89% full.
	groupChunkCount = 12
	// A group gains a chunk once its mean length exceeds maxMeanLength, and loses chunks while it stays within mergedMeanLength.
	maxMeanLength, mergedMeanLength = maxChunkLength * 31 / 32, maxChunkLength * 15 / 16
	// minChunkLength is the length below which a deletion checks the chunk's group.
	minChunkLength = maxChunkLength * 3 / 4
)

// newChunk makes one allocation, since each costs every garbage collection a cache miss.
func newChunk[V any]() chunk[V] {
	arrays := new(struct {
		values [maxChunkLength]V
		keys   [maxChunkLength]uint64
	})
	return chunk[V]{arrays.keys[:0], arrays.values[:0]}
}

func (part *chunk[V]) setLength(length int) {
	part.keys, part.values = part.keys[:length], part.values[:length]
}

// copyFrom copies count elements, which may overlap or lie beyond either chunk's length.
func (part *chunk[V]) copyFrom(index int, source *chunk[V], sourceIndex, count int) {
	copy(part.keys[index:index+count], source.keys[sourceIndex:sourceIndex+count])
	copy(part.values[index:index+count], source.values[sourceIndex:sourceIndex+count])
}

func countElements[V any](chunks []chunk[V]) (count int) {
	for i := range chunks {
		count += len(chunks[i].keys)
	}
	return count
}

// getGroup returns the chunks from first to before end, which surround chunkIndex.
func (m *Map[V]) getGroup(chunkIndex int) (first, end int) {
	first = max(min(chunkIndex-groupChunkCount/2, len(m.chunks)-groupChunkCount), 0)
	return first, min(first+groupChunkCount, len(m.chunks))
}

// makeRoom takes a cursor in a full chunk, and returns the same position in a chunk that is not full.
func (m *Map[V]) makeRoom(c Cursor[V]) Cursor[V] {
	first, end := m.getGroup(c.chunkIndex)
	index, chunkCount := countElements(m.chunks[first:c.chunkIndex])+c.index, end-first
	if countElements(m.chunks[first:end]) > chunkCount*maxMeanLength {
		chunkCount++
	}
	m.spreadElements(first, end, chunkCount)
	for c.chunkIndex, c.index = first, index; c.index > len(m.chunks[c.chunkIndex].keys); c.chunkIndex++ {
		c.index -= len(m.chunks[c.chunkIndex].keys)
	}
	return c
}

// shrinkGroup removes the chunks that the group of chunkIndex can spare, and leaves none of it empty. It
// returns the index of the first chunk that it has not checked.
func (m *Map[V]) shrinkGroup(chunkIndex int) (nextIndex int) {
	part := &m.chunks[chunkIndex]
	if len(part.keys) >= minChunkLength {
		return chunkIndex + 1
	}
	first, end := m.getGroup(chunkIndex)
	chunkCount := min((countElements(m.chunks[first:end])+mergedMeanLength-1)/mergedMeanLength, end-first)
	if chunkCount == end-first && len(part.keys) > 0 {
		return chunkIndex + 1
	}
	m.spreadElements(first, end, chunkCount)
	return first + chunkCount
}

// spreadElements divides the elements of the chunks from first to before end evenly among chunkCount chunks, in place.
func (m *Map[V]) spreadElements(first, end, chunkCount int) {
	if first+chunkCount > end {
		m.chunks, m.lastKeys = slices.Insert(m.chunks, end, newChunk[V]()), slices.Insert(m.lastKeys, end, 0)
		end++
	}
	group, totalCount := m.chunks[first:end], 0
	// The first pass packs them, so that the element with index i is in chunk i / maxChunkLength.
	for i := range group {
		for index, length := 0, len(group[i].keys); index < length; {
			count := min(length-index, maxChunkLength-totalCount%maxChunkLength)
			group[totalCount/maxChunkLength].copyFrom(totalCount%maxChunkLength, &group[i], index, count)
			index, totalCount = index+count, totalCount+count
		}
	}
	for i := chunkCount - 1; i >= 0; i-- {
		part, start, stop := &group[i], totalCount*i/chunkCount, totalCount*(i+1)/chunkCount
		for part.setLength(stop - start); stop > start; {
			count := min(stop-start, (stop-1)%maxChunkLength+1)
			stop -= count
			part.copyFrom(stop-start, &group[stop/maxChunkLength], stop%maxChunkLength, count)
		}
		clear(part.values[len(part.values):cap(part.values)])
		m.lastKeys[first+i] = part.keys[len(part.keys)-1]
	}
	m.chunks, m.lastKeys = slices.Delete(m.chunks, first+chunkCount, end), slices.Delete(m.lastKeys, first+chunkCount, end)
}
