package identity

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func newSignedMessages(count, signerCount int) []SignedMessage {
	keys, messages := make([]Key, signerCount), make([]SignedMessage, count)
	for i := range keys {
		keys[i] = GenerateKey()
	}
	for i := range messages {
		key, preimage := keys[i%signerCount], binary.AppendUvarint(make([]byte, 70), uint64(i))
		messages[i] = SignedMessage{key.ID(), preimage, key.Sign(preimage)}
	}
	return messages
}

func TestBatchFailsForAnyOneInvalidSignature(t *testing.T) {
	t.Parallel()
	corruptions := map[string]func(*SignedMessage){
		"commitment": func(m *SignedMessage) { m.Signature[1] ^= 1 },
		"response":   func(m *SignedMessage) { m.Signature[33] ^= 1 },
		"range":      func(m *SignedMessage) { m.Signature[63] |= 0xf0 },
		"signer":     func(m *SignedMessage) { m.Signer[1] ^= 1 },
		"preimage":   func(m *SignedMessage) { m.Preimage = append(slices.Clip(m.Preimage), 0) },
	}
	all := newSignedMessages(1100, 3)
	for _, count := range []int{1, 2, 7, minBucketPointCount - 1, minBucketPointCount, 100, 200, 300, 600, 1100} {
		if !VerifyBatch(all[:count]) {
			t.Fatalf("a valid batch of %d failed", count)
		}
		for name, corrupt := range corruptions {
			for _, index := range []int{0, count - 1} {
				messages := slices.Clone(all[:count])
				if corrupt(&messages[index]); VerifyBatch(messages) {
					t.Errorf("a batch of %d passed with a corrupt %s at index %d", count, name, index)
				}
			}
		}
	}
}

// Without weights, the two errors would cancel in the sum.
func TestBatchFailsForSwappedResponses(t *testing.T) {
	for _, count := range []int{2, minBucketPointCount} {
		messages := newSignedMessages(count, 1)
		first := messages[0].Signature
		copy(messages[0].Signature[32:], messages[1].Signature[32:])
		copy(messages[1].Signature[32:], first[32:])
		if VerifyBatch(messages) {
			t.Errorf("a batch of %d passed with two responses swapped", count)
		}
	}
}

// One holder must not refuse what another has stored, or repair would never end.
func TestSignatureWithSmallOrderComponentHasOneResultInAllBatches(t *testing.T) {
	newScalar := func(data ...[]byte) *edwards25519.Scalar {
		hash := sha512.Sum512(slices.Concat(data...))
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
		return scalar
	}
	orderFourPoint, err := new(edwards25519.Point).SetBytes(make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	secret, nonce := newScalar([]byte("secret")), newScalar([]byte("nonce"))
	commitment := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), orderFourPoint).Bytes()
	message := SignedMessage{Signer: PeerID(new(edwards25519.Point).ScalarBaseMult(secret).Bytes()), Preimage: []byte("preimage")}
	response := edwards25519.NewScalar().MultiplyAdd(newScalar(commitment, message.Signer[:], message.Preimage), secret, nonce)
	message.Signature = Signature(slices.Concat(commitment, response.Bytes()))
	if ed25519.Verify(message.Signer[:], message.Preimage, message.Signature[:]) {
		t.Fatal("the signature has no component of small order")
	}
	if !message.Verify() {
		t.Error("PeerID.Verify refuses the signature")
	}
	for _, otherCount := range []int{0, 1, 2, 3, 4, 5, 6, 7, minBucketPointCount} {
		if !VerifyBatch(append(newSignedMessages(otherCount, 1), message)) {
			t.Errorf("the signature failed beside %d others", otherCount)
		}
	}
}

// For such a key, the identity and a zero response satisfy the cofactored equation for every message.
func TestSmallOrderKeysSignNothing(t *testing.T) {
	orderEightKey, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	generator, err := new(edwards25519.Point).SetBytes(orderEightKey)
	if err != nil {
		t.Fatal(err)
	}
	var keys []PeerID
	for point := edwards25519.NewIdentityPoint(); len(keys) < 8; point.Add(point, generator) {
		keys = append(keys, PeerID(point.Bytes()))
	}
	for _, lowestByte := range []byte{0xed, 0xee} { // the non-canonical encodings of y = 0 and y = 1
		keys = append(keys, PeerID(slices.Concat([]byte{lowestByte}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	}
	others := newSignedMessages(minBucketPointCount, 1)
	for _, key := range keys {
		for range 2 { // with either sign bit
			key[len(key)-1] ^= 0x80
			message := SignedMessage{Signer: key, Preimage: []byte("preimage"), Signature: Signature{1}}
			for _, otherCount := range []int{0, 1, len(others)} {
				if VerifyBatch(append(slices.Clone(others[:otherCount]), message)) {
					t.Errorf("a signature of key %x passed beside %d others", key[:], otherCount)
				}
			}
		}
	}
}

func TestVerifyAgreesWithTheStandardLibraryOnOrdinaryKeys(t *testing.T) {
	message := newSignedMessages(1, 1)[0]
	for bitIndex := range 8 * len(message.Signature) {
		changed := message
		changed.Signature[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, m := range []SignedMessage{message, changed} {
			if expected := ed25519.Verify(m.Signer[:], m.Preimage, m.Signature[:]); m.Verify() != expected {
				t.Fatalf("Verify of %x is not %t", m.Signature, expected)
			}
		}
	}
}

func TestWeightsHave128RandomBits(t *testing.T) {
	var union weight
	for _, w := range newWeights(100) {
		for i := range w {
			union[i] |= w[i]
		}
	}
	if expected := weight(append(slices.Repeat([]byte{0xff}, 16), make([]byte, 16)...)); union != expected {
		t.Errorf("the union of 100 weights is %x, expected %x", union, expected)
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {16, 1}, {minBucketPointCount - 1, 1}, {minBucketPointCount, 1}, {200, 1}, {400, 1}, {1024, 1}, {400, 200}} {
		messages := newSignedMessages(size[0], size[1])
		b.Run(fmt.Sprintf("signatures=%d/signers=%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				if !VerifyBatch(messages) {
					b.Fatal("a valid batch failed")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(messages)), "ns/signature")
		})
	}
}
