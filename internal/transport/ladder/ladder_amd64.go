//go:build !purego

package ladder

import (
	"crypto/subtle"
	"encoding/binary"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/sys/cpu"
)

const (
	limbBitCount = 51
	limbMask     = 1<<limbBitCount - 1
	// a24 is the curve constant of RFC 7748, section 5.
	a24 = 121665
	// biasShift makes each limb of the shifted prime exceed that of any unreduced product.
	biasShift = 9
)

var hasIFMA = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ

// vector is four field elements, indexed by limb and then by lane.
type vector [5][4]uint64

// bias is a multiple of the prime, by limb. It keeps the limbs of a difference positive.
var bias = [5]uint64{(limbMask - 18) << biasShift, limbMask << biasShift, limbMask << biasShift, limbMask << biasShift, limbMask << biasShift}

// runLadder runs the loop of RFC 7748, section 5, on the lanes (x2, z2, x3, z3) of state.
// factors has the lanes (1, a24, z1, x1). scalar must be even, so that no final swap is due.
//
//go:noescape
func runLadder(state, factors *vector, bias *[5]uint64, scalar *x25519.Key)

func computeSecret(private *x25519.Key, p *Point) (secret x25519.Key, isValid bool) {
	if !hasIFMA {
		return computePortably(private, p)
	}
	scalar := *private
	scalar[0], scalar[31] = scalar[0]&248, scalar[31]&127|64
	state, factors := vector{{1, 0}}, vector{{1, a24}}
	state.setLane(2, &p.x)
	state.setLane(3, &p.z)
	factors.setLane(2, &p.z)
	factors.setLane(3, &p.x)
	runLadder(&state, &factors, &bias, &scalar)
	product := Point{state.getLane(0), state.getLane(1)}
	secret = product.encode()
	return secret, subtle.ConstantTimeCompare(secret[:], make([]byte, x25519.Size)) == 0
}

func (v *vector) setLane(lane int, element *field.Element) {
	var encoded [40]byte
	copy(encoded[:], element.Bytes())
	for limb := range v {
		bitIndex := limb * limbBitCount
		v[limb][lane] = binary.LittleEndian.Uint64(encoded[bitIndex/8:]) >> (bitIndex % 8) & limbMask
	}
}

// getLane accepts limbs above limbMask.
func (v *vector) getLane(lane int) (sum field.Element) {
	radix := newElement(1 << limbBitCount)
	for limb := len(v) - 1; limb >= 0; limb-- {
		term := newElement(v[limb][lane])
		sum.Add(sum.Multiply(&sum, &radix), &term)
	}
	return sum
}

func newElement(value uint64) (element field.Element) {
	var encoded [32]byte
	binary.LittleEndian.PutUint64(encoded[:], value)
	_, _ = element.SetBytes(encoded[:]) // fails only for another length
	return element
}
