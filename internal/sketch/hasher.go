package sketch

import "math/bits"

// goldenRatio is 2^64 divided by that ratio: an odd multiplier with evenly mixed bits.
const goldenRatio = 0x9e3779b97f4a7c15

// mix folds the 128-bit product of a and b.
func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// Hasher makes symbols under one salt. It is not cryptographic: its inputs must contain a cryptographic
// hash, and be fixed before the salt is known. Nobody can then make symbols or their sums collide.
type Hasher struct{ keys [3]uint64 }

// NewHasher returns the hasher of salt.
func NewHasher(salt uint64) (h Hasher) {
	for i := range h.keys {
		salt += goldenRatio
		h.keys[i] = mix(mix(salt, goldenRatio)^salt, goldenRatio)
	}
	return h
}

// Hash returns the symbol of a 128-bit value.
func (h *Hasher) Hash(high, low uint64) uint64 {
	return mix(mix(high^h.keys[0], low^h.keys[1])^h.keys[2], goldenRatio)
}
