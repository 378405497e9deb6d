package sketch

import "github.com/wayfern/wayfern/internal/codec"

const (
	// bloomBitsPerSymbol and bloomHashCount give BloomFalsePositiveRate.
	bloomBitsPerSymbol, bloomHashCount = 6, 4
	// BloomFalsePositiveRate is the share of the other symbols that a BloomFilter contains.
	BloomFalsePositiveRate = 0.056
	// MaxBloomSymbolCount keeps a BloomFilter under 200 kB.
	MaxBloomSymbolCount = 1 << 18
)

// BloomFilter contains every symbol of a set, and a few others. It is empty if it describes no set.
type BloomFilter []byte

// NewBloomFilter returns the filter of up to MaxBloomSymbolCount symbols.
func NewBloomFilter(symbols []uint64) BloomFilter {
	filter := make(BloomFilter, max(min(len(symbols), MaxBloomSymbolCount)*bloomBitsPerSymbol/8, 1))
	for _, symbol := range symbols {
		for _, index := range filter.locateBits(symbol) {
			filter[index/8] |= 1 << (index % 8)
		}
	}
	return filter
}

// Code implements codec.Value.
func (f *BloomFilter) Code(c *codec.Codec) {
	codec.Bytes(c, f, MaxBloomSymbolCount*bloomBitsPerSymbol/8)
}

// Contains reports whether symbol may be in the set. f must not be empty.
func (f BloomFilter) Contains(symbol uint64) bool {
	isContained := byte(1)
	for _, index := range f.locateBits(symbol) {
		isContained &= f[index/8] >> (index % 8)
	}
	return isContained != 0
}

func (f BloomFilter) locateBits(symbol uint64) (indexes [bloomHashCount]uint64) {
	hash, step := uint32(symbol), uint32(symbol>>32)
	for i := range indexes {
		indexes[i], hash = uint64(hash)*uint64(8*len(f))>>32, hash+step
	}
	return indexes
}
