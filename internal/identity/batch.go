package identity

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

const (
	// weightBitCount is the size of a signature's random weight. A batch with an
	// invalid signature passes with probability 2^-40, and each attempt costs its
	// sender a request, since the weights are secret.
	weightBitCount = 40
	// minBucketPointCount is where sumByBuckets becomes faster than the library.
	minBucketPointCount = 32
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

// VerifyBatch reports whether all signatures are valid, at a fraction of the
// cost of PeerID.Verify if they have few signers.
//
// It checks the cofactored Ed25519 equation, the only one whose result is the
// same in every batch. That accepts all that PeerID.Verify does, and also
// signatures to which the signer itself added a point of small order.
func VerifyBatch(messages []SignedMessage) bool {
	if len(messages) > 1 && !isBatchingDisabled.Load() {
		return checkEquation(messages)
	}
	for i, message := range messages {
		if !message.Signer.Verify(message.Preimage, message.Signature) && !checkEquation(messages[i:i+1]) {
			return false
		}
	}
	return true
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
	var buffer []byte
	for i := range messages {
		message := &messages[i]
		signerScalar := signerScalars[message.Signer]
		if signerScalar == nil {
			key, err := new(edwards25519.Point).SetBytes(message.Signer[:])
			if err != nil {
				return false
			}
			signerScalar = edwards25519.NewScalar()
			signerScalars[message.Signer], scalars, points = signerScalar, append(scalars, signerScalar), append(points, key)
		}
		var response, challenge, weight edwards25519.Scalar
		if _, err := commitments[i].SetBytes(message.Signature[:32]); err != nil {
			return false
		}
		if _, err := response.SetCanonicalBytes(message.Signature[32:]); err != nil {
			return false
		}
		buffer = append(append(append(buffer[:0], message.Signature[:32]...), message.Signer[:]...), message.Preimage...)
		hash := sha512.Sum512(buffer)
		_, _ = challenge.SetUniformBytes(hash[:]) // fails only for another length
		setWeight(&weight, weights[i])
		scalars[0].MultiplyAdd(&weight, &response, scalars[0])
		signerScalar.MultiplyAdd(&weight, &challenge, signerScalar)
	}
	scalars[0].Negate(scalars[0])
	sum := edwards25519.NewIdentityPoint()
	if len(messages) >= minBucketPointCount {
		sum = sumByBuckets(weights, commitments)
	} else {
		scalars, points = slices.Grow(scalars, len(messages)), slices.Grow(points, len(messages))
		for i := range commitments {
			scalars, points = append(scalars, setWeight(new(edwards25519.Scalar), weights[i])), append(points, &commitments[i])
		}
	}
	sum.Add(sum, edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points))
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

func newWeights(count int) []uint64 {
	random, weights := make([]byte, 8*count), make([]uint64, count)
	_, _ = rand.Read(random) // never fails
	for i := range weights {
		weights[i] = binary.LittleEndian.Uint64(random[8*i:]) % (1 << weightBitCount)
	}
	return weights
}

func setWeight(scalar *edwards25519.Scalar, weight uint64) *edwards25519.Scalar {
	var encoded [32]byte
	binary.LittleEndian.PutUint64(encoded[:], weight)
	_, _ = scalar.SetCanonicalBytes(encoded[:]) // a weight is below the group order
	return scalar
}

// sumByBuckets returns the weighted sum of points by Pippenger's method: for each
// digit position of the weights, it adds every point to the bucket of its digit.
func sumByBuckets(weights []uint64, points []edwards25519.Point) *edwards25519.Point {
	digitBitCount := min(bits.Len(uint(len(points)))-3, 8)
	buckets, isUsed := make([]edwards25519.Point, 1<<digitBitCount), make([]bool, 1<<digitBitCount)
	sum := edwards25519.NewIdentityPoint()
	for shift := (weightBitCount - 1) / digitBitCount * digitBitCount; shift >= 0; shift -= digitBitCount {
		for range digitBitCount {
			sum.Double(sum)
		}
		clear(isUsed)
		for i := range points {
			switch digit := weights[i] >> shift % uint64(len(buckets)); {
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
