package keyfilter

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/sketch"
)

// Symbols has a salted hash of each deadline, and each later expiry, that is after a cutoff.
type Symbols struct {
	Values []uint64
	// Fingerprints has that of each value. They are in no order.
	Fingerprints []Fingerprint
}

var symbolsPool = sync.Pool{New: func() any { return &Symbols{} }}

// acquireSymbols returns empty Symbols, which the caller must put back into symbolsPool.
func acquireSymbols() *Symbols {
	s, _ := symbolsPool.Get().(*Symbols)
	s.Values, s.Fingerprints = s.Values[:0], s.Fingerprints[:0]
	return s
}

// newHashers returns the hashers of the deadlines and of the intents.
func newHashers(salt uint64) (deadlines, intents sketch.Hasher) {
	return sketch.NewHasher(salt), sketch.NewHasher(^salt)
}

// countLive returns 1 if seconds is after cutoffSeconds, and otherwise 0. A branch would often be mispredicted.
func countLive(seconds, cutoffSeconds uint32) uint64 {
	return (uint64(cutoffSeconds) - uint64(seconds)) >> 63
}

func (s *Symbols) addItems(items []item, cutoffSeconds uint32, hasher sketch.Hasher) {
	count := len(s.Values)
	values, fingerprints := slices.Grow(s.Values, len(items))[:count+len(items)], slices.Grow(s.Fingerprints, len(items))[:count+len(items)]
	for _, added := range items {
		values[count], fingerprints[count] = hasher.Hash(uint64(added.fingerprint), uint64(added.seconds)), added.fingerprint
		count += int(countLive(added.seconds, cutoffSeconds))
	}
	s.Values, s.Fingerprints = values[:count], fingerprints[:count]
}

// AppendSymbols adds those of bounds to symbols. It includes the times of every entry that was added before it began, or later ones.
func (t *Table) AppendSymbols(symbols *Symbols, bounds Range, cutoff int64, salt uint64) {
	deadlineHasher, intentHasher := newHashers(salt)
	t.scanBatches(bounds, func(b *batch) bool {
		symbols.addItems(b.deadlines, convertCutoff(cutoff), deadlineHasher)
		symbols.addItems(b.intents, convertCutoff(cutoff), intentHasher)
		return true
	})
}

// ComputePart returns the count and the sum of what AppendSymbols would add, in half its time.
func (t *Table) ComputePart(bounds Range, cutoff int64, salt uint64) Part {
	part := Part{Range: bounds}
	deadlineHasher, intentHasher := newHashers(salt)
	for bounds.Last = min(bounds.Last, MaxFingerprint); bounds.First <= bounds.Last; {
		t.mutex.RLock()
		taken := t.takeBatchRange(&bounds, digestBatchSize)
		for items := range t.deadlines.scanBlocks(taken) {
			part.addItems(items, convertCutoff(cutoff), &deadlineHasher)
		}
		for items := range t.intents.scanBlocks(taken) {
			part.addItems(items, convertCutoff(cutoff), &intentHasher)
		}
		t.mutex.RUnlock()
	}
	return part
}

// addItems reads the words itself, since a list of the items would double its time.
func (p *Part) addItems(items blockPart, cutoffSeconds uint32, hasher *sketch.Hasher) {
	b, size := items.block, int(items.wordSize)
	data, mask, shift := b.data[items.first*size:], b.getMask(), b.timeBitCount&63
	timeMask := uint32(uint64(1)<<shift - 1)
	for range items.end - items.first {
		word := binary.LittleEndian.Uint64(data) & mask
		seconds := b.minSeconds + uint32(word)&timeMask*b.step
		liveCount := countLive(seconds, cutoffSeconds)
		p.Count, p.Hash = p.Count+int(liveCount), p.Hash+hasher.Hash(uint64(b.first)+word>>shift, uint64(seconds))&-liveCount
		data = data[size:]
	}
}
