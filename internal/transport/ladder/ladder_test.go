package ladder

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"
)

var implementations = map[string]func(*x25519.Key, *Point) (x25519.Key, bool){"selected": computeSecret, "portable": computePortably}

// checkSecret compares both implementations with the standard library. public is the encoding of point.
func checkSecret(t *testing.T, private x25519.Key, point Point, public []byte) {
	t.Helper()
	privateKey, _ := ecdh.X25519().NewPrivateKey(private[:])
	publicKey, _ := ecdh.X25519().NewPublicKey(public)
	expected, err := privateKey.ECDH(publicKey)
	for name, compute := range implementations {
		if secret, isValid := compute(&private, &point); isValid != (err == nil) || isValid && !bytes.Equal(secret[:], expected) {
			t.Fatalf("%s: X25519(%x, %x) is %x with validity %t, expected %x with error %v", name, private, public, secret, isValid, expected, err)
		}
	}
}

// newKey returns runs of zeros, ones and random bytes, which provoke carries.
func newKey(random *rand.Rand) (key x25519.Key) {
	kind := random.IntN(3)
	for index := range key {
		if random.IntN(8) == 0 {
			kind = random.IntN(3)
		}
		key[index] = [...]byte{0, 0xff, byte(random.Uint32())}[kind]
	}
	return key
}

func TestIteratedVectorOfRFC7748(t *testing.T) {
	const expected = "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"
	private, public := x25519.Key{9}, x25519.Key{9}
	for range 1000 {
		point := DecodeMontgomery(public)
		secret, _ := point.ComputeSecret(&private)
		private, public = secret, private
	}
	if hex.EncodeToString(private[:]) != expected {
		t.Errorf("the result is %x, expected %s", private, expected)
	}
}

func TestSecretsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		private, public := newKey(random), newKey(random)
		checkSecret(t, private, DecodeMontgomery(public), public[:])
		if point, err := DecodeEdwards(public); err == nil {
			reference, _ := new(edwards25519.Point).SetBytes(public[:])
			checkSecret(t, private, point, reference.BytesMontgomery())
		}
	}
}

func FuzzComputeSecret(f *testing.F) {
	for _, lowOrderPoint := range []string{
		"00", "01",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	} {
		public, _ := hex.DecodeString(lowOrderPoint)
		f.Add([]byte("private"), public)
	}
	f.Fuzz(func(t *testing.T, privateBytes, publicBytes []byte) {
		var private, public x25519.Key
		copy(private[:], privateBytes)
		copy(public[:], publicBytes)
		checkSecret(t, private, DecodeMontgomery(public), public[:])
	})
}

func BenchmarkComputeSecret(b *testing.B) {
	private, point := x25519.Key{1: 77}, DecodeMontgomery([32]byte{9})
	for name, compute := range implementations {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				compute(&private, &point)
			}
		})
	}
}
