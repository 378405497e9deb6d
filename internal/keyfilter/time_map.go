package keyfilter

import (
	"iter"
	"runtime"
	"slices"

	"github.com/wayfern/wayfern/internal/store/sorted"
)

const (
	// minRepackedCount is the changes of one block from which packing it again is faster than making each.
	minRepackedCount = 12
	// sharingBlockCount keeps blocks four fifths full under random insertions.
	sharingBlockCount = 4
	// prefetchCount bounds the cursors of one prefetch, and a map below minPrefetchedMapSize needs none.
	prefetchCount, minPrefetchedMapSize = sorted.MaxSeekCount, 2048
)

// timeMap maps fingerprints to times in seconds, of which 0 means none.
type timeMap struct {
	// blocks has each block under the highest fingerprint that belongs in it. Unless the map
	// is empty, the last key is MaxFingerprint. Only the last block may be empty.
	blocks sorted.Map[block]
	count  int
}

type blockCursor = sorted.Cursor[block]

// getLast returns the highest fingerprint that belongs in the block at cursor.
func getLast(cursor blockCursor) Fingerprint { return Fingerprint(cursor.GetKey()) }

// prefetch reads the memory of up to prefetchCount entries. Each lookup has three cache misses in a row,
// which take most of its time on a busy machine. Short loops let the processor wait for many at once.
func (m *timeMap) prefetch(entries []Entry) {
	if m.count < minPrefetchedMapSize || len(entries) < 2 {
		return
	}
	if m.blocks.Seek(uint64(entries[0].Fingerprint)) == m.blocks.Seek(uint64(entries[1].Fingerprint)) {
		return // they ascend densely, as in a copy
	}
	var keys [prefetchCount]uint64
	var cursors [prefetchCount]blockCursor
	for i := range entries {
		keys[i] = uint64(entries[i].Fingerprint)
	}
	m.blocks.SeekAll(keys[:len(entries)], cursors[:])
	var sum byte
	for i, cursor := range cursors[:len(entries)] {
		if b := cursor.GetValue(); b.length > 0 {
			estimate := b.estimateIndex(entries[i].Fingerprint, getLast(cursor))
			getByte := func(index int) byte { return b.data[min(max(index, 0), int(b.length)-1)*int(b.wordSize)] }
			sum += getByte(estimate-windowRadius) + getByte(estimate+windowRadius)
		}
	}
	runtime.KeepAlive(sum)
}

func (m *timeMap) get(fingerprint Fingerprint) (seconds uint32) {
	if m.count > 0 {
		cursor := m.blocks.Seek(uint64(fingerprint))
		_, seconds = cursor.GetValue().find(fingerprint, getLast(cursor))
	}
	return seconds
}

// raise gives each fingerprint of items at least its time, which must not be 0. It is fastest if they ascend.
func (m *timeMap) raise(items []item) {
	if m.blocks.Len() == 0 && len(items) > 0 {
		m.blocks.Insert(m.blocks.Seek(0), uint64(MaxFingerprint), block{})
	}
	for len(items) > 0 {
		cursor, count := m.blocks.Seek(uint64(items[0].fingerprint)), 1
		for key := getLast(cursor); count < len(items) && items[count-1].fingerprint < items[count].fingerprint && items[count].fingerprint <= key; {
			count++
		}
		run, b := items[:count], cursor.GetValue()
		for items = items[count:]; count < minRepackedCount && len(run) > 0; run = run[1:] {
			index, stored := b.find(run[0].fingerprint, getLast(cursor))
			if stored < run[0].seconds && !b.tryPut(index, run[0], stored == 0) {
				break
			}
			if stored == 0 {
				m.count++
			}
		}
		if len(run) > 0 {
			var buffer [(sharingBlockCount + 1) * maxBlockLength]item
			m.replaceBlock(cursor, appendMerged(buffer[:0], b, run))
		}
	}
}

// appendMerged appends the items of b and of added, with the later time of a fingerprint that both have.
func appendMerged(merged []item, b *block, added []item) []item {
	var buffer [maxBlockLength]item
	stored := b.appendItems(buffer[:0], 0, int(b.length))
	merged = slices.Grow(merged, len(stored)+len(added))
	for _, next := range added {
		for ; len(stored) > 0 && stored[0].fingerprint < next.fingerprint; stored = stored[1:] {
			merged = append(merged, stored[0])
		}
		if len(stored) > 0 && stored[0].fingerprint == next.fingerprint {
			next.seconds, stored = max(next.seconds, stored[0].seconds), stored[1:]
		}
		merged = append(merged, next)
	}
	return append(merged, stored...)
}

// replaceBlock packs items in place of the block at cursor. If they are too few or too many for one, the next blocks share them.
func (m *timeMap) replaceBlock(cursor blockCursor, items []item) {
	m.count += len(items) - int(cursor.GetValue().length)
	key, isShared := cursor.GetKey(), len(items) < minBlockLength || len(items) > maxBlockLength
	// New data for each change would leave holes in the spans of the others.
	spares := [sharingBlockCount + 1][]byte{cursor.GetValue().data}
	for count := 1; isShared && count < sharingBlockCount && cursor.Next().IsValid(); count++ {
		next := cursor.Next()
		key, items = next.GetKey(), next.GetValue().appendItems(items, 0, int(next.GetValue().length))
		spares[count] = next.GetValue().data
		m.blocks.Delete(cursor)
		cursor = m.blocks.Seek(key)
	}
	var last block
	for index := 0; len(items) > 0; index++ {
		length := len(items)
		if length > maxBlockLength {
			length /= (length + packedBlockLength - 1) / packedBlockLength
		}
		packed := newBlock(items[:length], spares[min(index, sharingBlockCount)])
		if lastKey := uint64(items[packed.length-1].fingerprint); int(packed.length) < len(items) {
			m.blocks.Insert(m.blocks.Seek(lastKey), lastKey, packed)
		} else {
			last = packed
		}
		items = items[packed.length:]
	}
	*m.blocks.Seek(key).GetValue() = last
}

// removeThrough deletes fingerprint if its time is at most seconds.
func (m *timeMap) removeThrough(fingerprint Fingerprint, seconds uint32) {
	if m.count == 0 {
		return
	}
	cursor := m.blocks.Seek(uint64(fingerprint))
	b := cursor.GetValue()
	index, stored := b.find(fingerprint, getLast(cursor))
	if stored == 0 || stored > seconds {
		return
	}
	m.count--
	if b.delete(index); b.length == 0 || b.length == minBlockLength-1 {
		var buffer [(sharingBlockCount + 1) * maxBlockLength]item
		m.replaceBlock(cursor, b.appendItems(buffer[:0], 0, int(b.length)))
	}
}

// removeFunc deletes the items in bounds for which isRemoved is true.
func (m *timeMap) removeFunc(bounds Range, isRemoved func(item) bool) {
	var buffer [(sharingBlockCount + 1) * maxBlockLength]item
	for m.count > 0 && bounds.First <= bounds.Last {
		cursor, current := m.blocks.Seek(uint64(bounds.First)), bounds
		b := cursor.GetValue()
		bounds.First = getLast(cursor) + 1
		kept := slices.DeleteFunc(b.appendItems(buffer[:0], 0, int(b.length)), func(stored item) bool {
			return current.First <= stored.fingerprint && stored.fingerprint <= current.Last && isRemoved(stored)
		})
		if len(kept) < int(b.length) {
			m.replaceBlock(cursor, kept)
		}
	}
}

// blockPart is the items of a block from index first to before index end.
type blockPart struct {
	*block
	first, end int
}

// scanBlocks yields the items in bounds.
func (m *timeMap) scanBlocks(bounds Range) iter.Seq[blockPart] {
	return func(yield func(blockPart) bool) {
		for cursor := m.blocks.Seek(uint64(bounds.First)); cursor.IsValid(); cursor = cursor.Next() {
			b, isLast := cursor.GetValue(), getLast(cursor) >= bounds.Last
			part := blockPart{b, b.countBelow(bounds.First, getLast(cursor)), int(b.length)}
			if isLast {
				part.end = b.countBelow(bounds.Last+1, getLast(cursor))
			}
			if part.first < part.end && !yield(part) || isLast {
				return
			}
		}
	}
}

// findBatchEnd returns the end of the first maxCount items in bounds, or that of bounds if it has fewer.
func (m *timeMap) findBatchEnd(bounds Range, maxCount int) Fingerprint {
	count := 0
	for part := range m.scanBlocks(bounds) {
		if count += part.end - part.first; count >= maxCount {
			return part.getItem(part.end - 1 - (count - maxCount)).fingerprint
		}
	}
	return bounds.Last
}

// appendItems appends those in bounds.
func (m *timeMap) appendItems(items []item, bounds Range) []item {
	for part := range m.scanBlocks(bounds) {
		items = part.appendItems(items, part.first, part.end)
	}
	return items
}

// touchBlocks reads each cache line of the items in bounds. A loop this short waits for many at once.
func (m *timeMap) touchBlocks(bounds Range) {
	const lineSize = 64
	var sum byte
	for part := range m.scanBlocks(bounds) {
		for index, end := part.first*int(part.wordSize), part.end*int(part.wordSize); index < end; index += lineSize {
			sum += part.data[index]
		}
	}
	runtime.KeepAlive(sum)
}
