package keyfilter

import (
	"iter"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/store/sorted"
)

// timeMap maps fingerprints to times in seconds, of which 0 means none. A shard implies the highest
// bits of its fingerprints, so one word has the other 32 and the time.
type timeMap struct {
	// shardKeys has those bits of each shard, in ascending order. No shard is empty.
	shardKeys []uint16
	shards    []*sorted.Map[struct{}]
	count     int
}

func getShardKey(fingerprint Fingerprint) uint16 { return uint16(fingerprint >> 32) }

func newWord(fingerprint Fingerprint, seconds uint32) uint64 {
	return uint64(fingerprint)<<32 | uint64(seconds)
}

// find returns the index of the fingerprint's shard and, if that exists, its cursor there.
func (m *timeMap) find(fingerprint Fingerprint) (index int, cursor sorted.Cursor[struct{}], seconds uint32) {
	index, exists := slices.BinarySearch(m.shardKeys, getShardKey(fingerprint))
	if exists {
		if cursor = m.shards[index].Seek(newWord(fingerprint, 0)); cursor.IsValid() && uint32(cursor.GetKey()>>32) == uint32(fingerprint) {
			seconds = uint32(cursor.GetKey())
		}
	}
	return index, cursor, seconds
}

func (m *timeMap) get(fingerprint Fingerprint) uint32 {
	_, _, seconds := m.find(fingerprint)
	return seconds
}

// raise makes the time of fingerprint at least seconds, and returns it.
func (m *timeMap) raise(fingerprint Fingerprint, seconds uint32) uint32 {
	index, cursor, stored := m.find(fingerprint)
	switch {
	case stored >= seconds:
		return stored
	case stored != 0:
		m.shards[index].ReplaceKey(cursor, newWord(fingerprint, seconds))
		return seconds
	case index == len(m.shards) || m.shardKeys[index] != getShardKey(fingerprint):
		m.shardKeys, m.shards = slices.Insert(m.shardKeys, index, getShardKey(fingerprint)), slices.Insert(m.shards, index, &sorted.Map[struct{}]{})
		cursor = m.shards[index].Seek(0)
	}
	m.shards[index].Insert(cursor, newWord(fingerprint, seconds), struct{}{})
	m.count++
	return seconds
}

// removeThrough deletes fingerprint if its time is at most seconds.
func (m *timeMap) removeThrough(fingerprint Fingerprint, seconds uint32) {
	index, cursor, stored := m.find(fingerprint)
	if stored == 0 || stored > seconds {
		return
	}
	m.count--
	if m.shards[index].Delete(cursor); m.shards[index].Len() == 0 {
		m.shardKeys, m.shards = slices.Delete(m.shardKeys, index, index+1), slices.Delete(m.shards, index, index+1)
	}
}

// timeCursor walks a timeMap in ascending order. At the end its fingerprint is above MaxFingerprint.
type timeCursor struct {
	source      *timeMap
	shardIndex  int
	cursor      sorted.Cursor[struct{}]
	fingerprint Fingerprint
}

// seek returns the cursor of the lowest fingerprint from first on.
func (m *timeMap) seek(first Fingerprint) timeCursor {
	c := timeCursor{source: m, fingerprint: MaxFingerprint + 1}
	if c.shardIndex, _ = slices.BinarySearch(m.shardKeys, getShardKey(first)); c.shardIndex < len(m.shards) {
		if m.shardKeys[c.shardIndex] != getShardKey(first) {
			first = 0
		}
		c.moveTo(m.shards[c.shardIndex].Seek(newWord(first, 0)))
	}
	return c
}

func (c *timeCursor) moveTo(cursor sorted.Cursor[struct{}]) {
	if c.cursor = cursor; !cursor.IsValid() {
		if c.shardIndex++; c.shardIndex == len(c.source.shards) {
			c.fingerprint = MaxFingerprint + 1
			return
		}
		c.cursor = c.source.shards[c.shardIndex].Seek(0)
	}
	c.fingerprint = Fingerprint(c.source.shardKeys[c.shardIndex])<<32 | Fingerprint(c.cursor.GetKey()>>32)
}

// take returns the time of fingerprint and moves on, if the cursor is there. Otherwise it returns 0.
func (c *timeCursor) take(fingerprint Fingerprint) (seconds uint32) {
	if c.fingerprint == fingerprint {
		seconds = uint32(c.cursor.GetKey())
		c.moveTo(c.cursor.Next())
	}
	return seconds
}

// scanWords yields the runs of words from first to last, each with the key of its shard.
func (m *timeMap) scanWords(first, last Fingerprint) iter.Seq2[uint16, []uint64] {
	return func(yield func(uint16, []uint64) bool) {
		for index, _ := slices.BinarySearch(m.shardKeys, getShardKey(first)); index < len(m.shards) && m.shardKeys[index] <= getShardKey(last); index++ {
			shard, start := m.shards[index], Fingerprint(m.shardKeys[index])<<32
			for words := range shard.ScanChunks(shard.Seek(newWord(max(first, start), 0)), newWord(min(last, start|math.MaxUint32), math.MaxUint32)) {
				if !yield(m.shardKeys[index], words) {
					return
				}
			}
		}
	}
}

// findBatchEnd returns the last fingerprint of a digest's batch that starts at first and ends by last.
func (m *timeMap) findBatchEnd(first, last Fingerprint) Fingerprint {
	const batchWordCount = 8 * batchSize
	count := 0
	for shardKey, words := range m.scanWords(first, last) {
		if count += len(words); count >= batchWordCount {
			return Fingerprint(shardKey)<<32 | Fingerprint(words[len(words)-1]>>32)
		}
	}
	return last
}

func (m *timeMap) addWords(part *Part, bounds Range, cutoffSeconds uint32, salt uint64, isIntent bool) {
	for shardKey, words := range m.scanWords(bounds.First, bounds.Last) {
		part.addWords(words, cutoffSeconds, newShardSalt(salt, shardKey, isIntent))
	}
}
