package codec

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type columns []uint64

func (values *columns) Code(c *Codec) {
	Groups(c, (*[]uint64)(values), 1000, func(group []uint64) { Column(c, group) })
}

func TestColumnKeepsValuesOfEveryWidth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for bitCount := range 65 {
		values, step := make(columns, 1+random.IntN(200)), 1+random.Uint64N(2)*999
		for i := range values {
			values[i] = random.Uint64() >> (64 - bitCount) * step
		}
		var decoded columns
		encoded := Encode(&values)
		if err := Decode(encoded, &decoded); err != nil || !slices.Equal(decoded, values) || GetSize(&values) != len(encoded) {
			t.Errorf("%v decoded to %v with error %v, from %d bytes of an expected %d", values, decoded, err, len(encoded), GetSize(&values))
		}
	}
}

func TestColumnOmitsTheMinimumAndTheDivisor(t *testing.T) {
	values := make(columns, MaxColumnLength)
	for i := range values {
		values[i] = 1<<40 + uint64(i%16)*1000
	}
	if size, expectedSize := GetSize(&values), 1+6+2+1+MaxColumnLength/2; size != expectedSize {
		t.Errorf("%d values of 4 bits take %d bytes, expected %d", len(values), size, expectedSize)
	}
}

func FuzzColumn(f *testing.F) {
	f.Add(Encode(&columns{5, 1 << 63, 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second columns
		if Decode(data, &first) != nil {
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || !slices.Equal(first, second) {
			t.Errorf("%v became %v, with error %v", first, second, err)
		}
	})
}
