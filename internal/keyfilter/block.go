package keyfilter

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// maxBlockLength keeps the fingerprints of a block within 31 bits in a table of 2 million, and fills a size class of the allocator.
	// Every block has room for as many: blocks that grew would pass through the classes together, and leave partly used spans.
	maxBlockLength = 126
	// packedBlockLength leaves room for insertions, and below minBlockLength a block joins its successors.
	packedBlockLength, minBlockLength = maxBlockLength - 8, maxBlockLength / 2
	// loadSize is the bytes that one access reads. A block has that much capacity from its last word on.
	loadSize = 8
	// windowRadius exceeds the error of most results of estimateIndex.
	windowRadius = 8
)

// item is a fingerprint with a time in seconds.
type item struct {
	fingerprint Fingerprint
	seconds     uint32
}

// block has ascending items, each in a word of wordSize bytes. A word has the distance of its
// fingerprint from first, and below that the steps from minSeconds to its time, in timeBitCount bits.
type block struct {
	data                           []byte
	first                          Fingerprint
	minSeconds, step               uint32
	length, wordSize, timeBitCount uint8
}

// newBlock packs as many of the first items as fit into words of 64 bits. items must ascend, and must not be empty.
// It uses spare as its data if that has the right size.
func newBlock(items []item, spare []byte) block {
	b, maxSeconds, step := block{first: items[0].fingerprint, minSeconds: math.MaxUint32, length: uint8(len(items))}, uint32(0), uint64(0)
	for _, added := range items {
		b.minSeconds, maxSeconds = min(b.minSeconds, added.seconds), max(maxSeconds, added.seconds)
		if step != 1 {
			step = codec.ComputeDivisor(uint64(added.seconds), step)
		}
	}
	b.step = uint32(step)
	fingerprintBitCount := bits.Len64(uint64(items[len(items)-1].fingerprint - b.first))
	bitCount := fingerprintBitCount + bits.Len32((maxSeconds-b.minSeconds)/b.step)
	if bitCount > 64 {
		return newBlock(items[:len(items)/2], spare)
	}
	b.wordSize = uint8(bitCount/8 + min(bitCount%8, 1))
	b.timeBitCount = uint8(min(8*int(b.wordSize)-fingerprintBitCount, 32)) // later times are likelier than later fingerprints
	if b.data = spare; len(spare) != maxBlockLength*int(b.wordSize)+loadSize {
		b.data = make([]byte, maxBlockLength*int(b.wordSize)+loadSize)
	}
	for i, added := range items {
		binary.LittleEndian.PutUint64(b.data[i*int(b.wordSize):], uint64(added.fingerprint-b.first)<<b.timeBitCount|uint64((added.seconds-b.minSeconds)/b.step))
	}
	return b
}

func (b *block) getMask() uint64 { return math.MaxUint64 >> (64 - 8*b.wordSize) }

func (b *block) getItem(index int) item {
	word := binary.LittleEndian.Uint64(b.data[index*int(b.wordSize):]) & b.getMask()
	return item{b.first + Fingerprint(word>>(b.timeBitCount&63)), b.minSeconds + uint32(word&(1<<(b.timeBitCount&63)-1))*b.step}
}

// appendItems appends those from index first to before index end.
func (b *block) appendItems(items []item, first, end int) []item {
	length := len(items)
	items = slices.Grow(items, end-first)[:length+end-first]
	data, size, mask, shift := b.data, int(b.wordSize), b.getMask(), b.timeBitCount&63
	timeMask, base, minSeconds, step := uint64(1)<<shift-1, b.first, b.minSeconds, b.step
	for i := range items[length:] {
		word := binary.LittleEndian.Uint64(data[(first+i)*size:]) & mask
		items[length+i] = item{base + Fingerprint(word>>shift), minSeconds + uint32(word&timeMask)*step}
	}
	return items
}

// estimateIndex returns where a fingerprint from first to last is likely to be, since most are uniformly random.
func (b *block) estimateIndex(fingerprint, last Fingerprint) int {
	return int(float32(int64(fingerprint-b.first)) / float32(int64(last-b.first)+1) * float32(b.length))
}

// countBelow returns the items with a lower fingerprint. last is the highest one that belongs in the block.
func (b *block) countBelow(fingerprint, last Fingerprint) (count int) {
	if fingerprint <= b.first {
		return 0
	}
	distance, mask, size, shift := uint64(fingerprint-b.first), b.getMask(), int(b.wordSize), b.timeBitCount&63
	getDistance := func(index int) uint64 { return binary.LittleEndian.Uint64(b.data[index*size:]) & mask >> shift }
	end := int(b.length)
	if end > 2*windowRadius { // the two reads are independent, and the search between them finds its bytes in the cache
		estimate := min(b.estimateIndex(fingerprint, last), end)
		below, above := max(estimate-windowRadius, 0), min(estimate+windowRadius, end-1)
		switch belowDistance, aboveDistance := getDistance(below), getDistance(above); {
		case belowDistance >= distance:
			end = below
		case aboveDistance < distance:
			count = above + 1
		default:
			count, end = below+1, above
		}
	}
	for length := end - count; length > 0; length /= 2 {
		_, isBelow := bits.Sub64(getDistance(count+(length-1)/2), distance, 0)
		count += (length + 1) / 2 & -int(isBelow)
	}
	return count
}

// find returns the index at which fingerprint belongs, and its time or 0. last is as for countBelow.
func (b *block) find(fingerprint, last Fingerprint) (index int, seconds uint32) {
	if index = b.countBelow(fingerprint, last); index < int(b.length) {
		if found := b.getItem(index); found.fingerprint == fingerprint {
			return index, found.seconds
		}
	}
	return index, 0
}

// tryPut replaces or inserts the item at index, unless the block is full or its words cannot represent added.
func (b *block) tryPut(index int, added item, isNew bool) bool {
	if b.length == 0 || isNew && b.length == maxBlockLength || added.fingerprint < b.first || added.seconds < b.minSeconds {
		return false
	}
	distance, stepCount := uint64(added.fingerprint-b.first), uint64((added.seconds-b.minSeconds)/b.step)
	if distance > b.getMask()>>b.timeBitCount || stepCount>>b.timeBitCount != 0 || added.seconds%b.step != 0 {
		return false
	}
	size := int(b.wordSize)
	if isNew {
		copy(b.data[(index+1)*size:], b.data[index*size:int(b.length)*size])
		b.length++
	}
	word := b.data[index*size:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)&^b.getMask()|distance<<b.timeBitCount|stepCount)
	return true
}

func (b *block) delete(index int) {
	size := int(b.wordSize)
	copy(b.data[index*size:], b.data[(index+1)*size:int(b.length)*size])
	b.length--
}
