package identity

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

const (
	// weightBitCount is the size of a signature's random weight. A batch with an
	// invalid signature passes with probability 2^-128.
	weightBitCount = 128
	// minBucketPointCount is where sumByBuckets becomes faster than the library.
	minBucketPointCount = 64
)

var isBatchingDisabled atomic.Bool

// DisableBatching makes VerifyBatch call PeerID.Verify for each message. Results
// stay the same. It is faster only where WrapVerifier memoizes.
func DisableBatching() { isBatchingDisabled.Store(true) }

// SignedMessage is a signature and what it claims to sign.
type SignedMessage struct {
	Signer    PeerID
	Preimage  []byte
	Signature Signature
}

// Verify is PeerID.Verify.
func (m SignedMessage) Verify() bool { return m.Signer.Verify(m.Preimage, m.Signature) }

// VerifyBatch reports whether PeerID.Verify accepts all signatures, at a fraction
// of its cost if they have few signers.
func VerifyBatch(messages []SignedMessage) bool {
	if len(messages) > 1 && !isBatchingDisabled.Load() {
		return checkEquation(messages)
	}
	return !slices.ContainsFunc(messages, func(message SignedMessage) bool { return !message.Verify() })
}

var commitmentPool = sync.Pool{New: func() any { return new([]edwards25519.Point) }}

// checkEquation reports whether 8 * sum(z * (R + k*A - S*B)) is the identity, for
// a random weight z per signature. The terms of one signer's key A are merged.
func checkEquation(messages []SignedMessage) bool {
	weights := newWeights(len(messages))
	scalars, points := []*edwards25519.Scalar{edwards25519.NewScalar()}, []*edwards25519.Point{edwards25519.NewGeneratorPoint()}
	pooled, _ := commitmentPool.Get().(*[]edwards25519.Point)
	defer commitmentPool.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], len(messages))
	commitments, signerScalars := (*pooled)[:len(messages)], map[PeerID]*edwards25519.Scalar{}
	for i := range messages {
		message := &messages[i]
		signerScalar := signerScalars[message.Signer]
		if signerScalar == nil {
			key := message.Signer.decodePoint()
			if key == nil {
				return false
			}
			signerScalar = edwards25519.NewScalar()
			signerScalars[message.Signer], scalars, points = signerScalar, append(scalars, signerScalar), append(points, key)
		}
		var terms signatureTerms
		if !terms.decode(message) {
			return false
		}
		commitments[i] = terms.commitment
		factor := weights[i].setScalar(new(edwards25519.Scalar))
		scalars[0].MultiplyAdd(factor, &terms.response, scalars[0])
		signerScalar.MultiplyAdd(factor, &terms.challenge, signerScalar)
	}
	scalars[0].Negate(scalars[0])
	sum := edwards25519.NewIdentityPoint()
	if len(messages) >= minBucketPointCount {
		sum = sumByBuckets(weights, commitments)
	} else {
		scalars, points = slices.Grow(scalars, len(messages)), slices.Grow(points, len(messages))
		for i := range commitments {
			scalars, points = append(scalars, weights[i].setScalar(new(edwards25519.Scalar))), append(points, &commitments[i])
		}
	}
	return hasSmallOrder(sum.Add(sum, edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points)))
}

// weight is a little-endian scalar below 2^weightBitCount.
type weight [32]byte

func newWeights(count int) []weight {
	const size = weightBitCount / 8
	random, weights := make([]byte, size*count), make([]weight, count)
	_, _ = rand.Read(random) // never fails
	for i := range weights {
		copy(weights[i][:size], random[size*i:])
	}
	return weights
}

func (w *weight) setScalar(scalar *edwards25519.Scalar) *edwards25519.Scalar {
	_, _ = scalar.SetCanonicalBytes(w[:]) // a weight is below the group order
	return scalar
}

// getDigit returns at most 8 bits, from bit shift upwards.
func (w *weight) getDigit(shift, bitCount int) uint16 {
	return binary.LittleEndian.Uint16(w[shift/8:]) >> (shift % 8) % (1 << bitCount)
}

// sumByBuckets returns the weighted sum of points by Pippenger's method: for each
// digit position of the weights, it adds every point to the bucket of its digit.
func sumByBuckets(weights []weight, points []edwards25519.Point) *edwards25519.Point {
	digitBitCount := min(bits.Len(uint(len(points)))-3, 8)
	buckets, isUsed := make([]edwards25519.Point, 1<<digitBitCount), make([]bool, 1<<digitBitCount)
	sum := edwards25519.NewIdentityPoint()
	for shift := (weightBitCount - 1) / digitBitCount * digitBitCount; shift >= 0; shift -= digitBitCount {
		for range digitBitCount {
			sum.Double(sum)
		}
		clear(isUsed)
		for i := range points {
			switch digit := weights[i].getDigit(shift, digitBitCount); {
			case digit == 0:
			case isUsed[digit]:
				buckets[digit].Add(&buckets[digit], &points[i])
			default:
				buckets[digit], isUsed[digit] = points[i], true
			}
		}
		suffixSum := edwards25519.NewIdentityPoint() // adding each suffix counts a bucket digit times
		for digit := len(buckets) - 1; digit > 0; digit-- {
			if isUsed[digit] {
				suffixSum.Add(suffixSum, &buckets[digit])
			}
			sum.Add(sum, suffixSum)
		}
	}
	return sum
}
