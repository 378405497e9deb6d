package keyspace

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// drawNearby returns a position that shares a random number of bits with position.
func drawNearby(random *rand.Rand, position Position) Position {
	return NewRandomPosition(random, NewPrefix(position, random.IntN(BitCount+1)))
}

func toInteger(position Position) *big.Int { return new(big.Int).SetBytes(position[:]) }

func getDistance(a, b Position) *big.Int { return new(big.Int).Xor(toInteger(a), toInteger(b)) }

func TestDistanceMatchesIntegerArithmetic(t *testing.T) {
	random := newRandom()
	for range 2000 {
		target, a := NewRandomPosition(random, Prefix{}), NewRandomPosition(random, Prefix{})
		b := drawNearby(random, a)
		if actual, expected := target.CompareDistance(&a, &b), getDistance(target, a).Cmp(getDistance(target, b)); actual != expected {
			t.Fatalf("CompareDistance of %s and %s to %s is %d, expected %d", a, b, target, actual, expected)
		}
		if actual, expected := a.CountCommonBits(&b), BitCount-getDistance(a, b).BitLen(); actual != expected {
			t.Fatalf("CountCommonBits of %s and %s is %d, expected %d", a, b, actual, expected)
		}
	}
}

func TestPrefixMatchesIntegerArithmetic(t *testing.T) {
	random := newRandom()
	for length := range BitCount + 1 {
		position := NewRandomPosition(random, Prefix{})
		prefix, freeBitCount := NewPrefix(position, length), uint(BitCount-length)
		first := new(big.Int).Lsh(new(big.Int).Rsh(toInteger(position), freeBitCount), freeBitCount)
		end := new(big.Int).Add(first, new(big.Int).Lsh(big.NewInt(1), freeBitCount))
		successor, hasSuccessor := prefix.Successor()
		if toInteger(prefix.First()).Cmp(first) != 0 || new(big.Int).Sub(end, toInteger(prefix.Last())).Cmp(big.NewInt(1)) != 0 ||
			hasSuccessor != (end.BitLen() <= BitCount) || hasSuccessor && toInteger(successor).Cmp(end) != 0 {
			t.Fatalf("prefix %s has the bounds %s and %s, and the successor %s, %t", prefix, prefix.First(), prefix.Last(), successor, hasSuccessor)
		}
		other := NewPrefix(drawNearby(random, position), random.IntN(BitCount+1))
		digits, otherDigits := strings.TrimSuffix(prefix.String(), "*"), strings.TrimSuffix(other.String(), "*")
		if prefix.Overlaps(other) != (strings.HasPrefix(digits, otherDigits) || strings.HasPrefix(otherDigits, digits)) {
			t.Fatalf("Overlaps of %s and %s is wrong", prefix, other)
		}
		if !prefix.Contains(NewRandomPosition(random, prefix)) || length > 0 && prefix.Contains(position.FlipBit(length-1)) {
			t.Fatalf("Contains of %s is wrong", prefix)
		}
		var decoded Prefix
		decodeErr := codec.Decode(codec.Encode(&prefix), &decoded)
		if parsed, err := ParsePrefix(prefix.String()); err != nil || decodeErr != nil || parsed != prefix || decoded != prefix {
			t.Fatalf("prefix %s parsed as %s, %v and decoded as %s, %v", prefix, parsed, err, decoded, decodeErr)
		}
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	for _, text := range []string{"012", "0*1", strings.Repeat("0", BitCount+1)} {
		if _, err := ParsePrefix(text); err == nil {
			t.Errorf("ParsePrefix accepted %q", text)
		}
	}
	for name, testCase := range map[string]struct {
		value   codec.Value
		encoded []byte
	}{
		"prefix of 257 bits":      {new(Prefix), append([]byte{0x81, 2}, make([]byte, 33)...)},
		"bit beyond the prefix":   {new(Prefix), []byte{1, 0x40}},
		"version 0":               {new(Version), []byte{0}},
		"version 8":               {new(Version), []byte{8}},
		"set with version 8":      {new(Versions), []byte{0x80, 1}},
		"missing root":            {new(Set), []byte{0, 2}},
		"node that is its child":  {new(Set), []byte{1, 0, 2, 1, 2}},
		"repeated bit index":      {new(Set), []byte{2, 5, 0, 1, 5, 2, 1, 3}},
		"bit index beyond length": {new(Set), []byte{1, 0x80, 2, 0, 1, 2}},
	} {
		if codec.Decode(testCase.encoded, testCase.value) == nil {
			t.Errorf("Decode accepted: %s", name)
		}
	}
}

func TestVersions(t *testing.T) {
	set := NewVersions(7, 1, 3)
	if !slices.Equal(set.List(), []Version{1, 3, 7}) || set.Max() != 7 || Versions(0).Max() != 0 || set.Contains(0) ||
		!set.ContainsAll(NewVersions(1, 3)) || set.ContainsAll(NewVersions(1, 2)) {
		t.Fatalf("set %#x lists %v with maximum %d", set, set.List(), set.Max())
	}
}
