package codec

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"reflect"
	"testing"
)

type number uint64

func (n *number) Code(c *Codec) { Uint(c, n) }

type sample struct {
	small           uint8
	signed          int64
	isFirst, isLast bool
	fixed           [2]byte
	data            []byte
	text            string
	values          []number
	pointers        []*number
	optional        *number
}

func (s *sample) Code(c *Codec) {
	c.FormatVersion("sample", 3)
	Uint(c, &s.small)
	Uint(c, &s.signed)
	c.Flags(&s.isFirst, &s.isLast)
	c.Fixed(s.fixed[:])
	Bytes(c, &s.data, 2)
	c.String(&s.text, 2)
	Slice(c, &s.values, 2)
	Pointers(c, &s.pointers, 2)
	Optional(c, &s.optional)
}

func TestEncodingRoundTripsAndRejectsOtherLengths(t *testing.T) {
	for expected, value := range map[string]sample{
		"0300000000000000000000": {},
		"03" + "ff01" + "ffffffffffffffff7f" + "02" + "abcd" + "020102" + "0161" + "0201ac02" + "0107" + "0100": {
			255, math.MaxInt64, false, true, [2]byte{0xab, 0xcd}, []byte{1, 2}, "a", []number{1, 300}, []*number{new(number(7))}, new(number),
		},
	} {
		encoded := Encode(&value)
		if hex.EncodeToString(encoded) != expected {
			t.Fatalf("encoding is %x, expected %s", encoded, expected)
		}
		for length := range len(encoded) + 2 {
			var decoded sample
			data := append(bytes.Clone(encoded), 0)[:length]
			err := Decode(data, &decoded)
			clear(data) // the value must not alias it
			if length != len(encoded) && !errors.Is(err, ErrMalformed) || length == len(encoded) && (err != nil || !reflect.DeepEqual(decoded, value)) {
				t.Errorf("%d of %d bytes decoded to %+v with error %v", length, len(encoded), decoded, err)
			}
		}
	}
}

func TestDecodeRejectsInvalidValues(t *testing.T) {
	for name, testCase := range map[string]struct {
		encoded string
		layout  Func
	}{
		"uint8 overflow":      {"8002", func(c *Codec) { Uint(c, new(uint8)) }},
		"negative int64":      {"80808080808080808001", func(c *Codec) { Uint(c, new(int64)) }},
		"uint64 overflow":     {"ffffffffffffffffff02", func(c *Codec) { Uint(c, new(uint64)) }},
		"unknown flag":        {"02", func(c *Codec) { c.Flags(new(bool)) }},
		"too many bytes":      {"020000", func(c *Codec) { Bytes(c, new([]byte), 1) }},
		"too many elements":   {"020000", func(c *Codec) { Slice(c, new([]number), 1) }},
		"count beyond input":  {"ffffffffffffff7f", func(c *Codec) { Slice(c, new([]number), math.MaxInt) }},
		"other version":       {"02", func(c *Codec) { c.FormatVersion("sample", 1) }},
		"presence byte above": {"0200", func(c *Codec) { Optional(c, new(*number)) }},
	} {
		data, _ := hex.DecodeString(testCase.encoded)
		if err := Decode(data, testCase.layout); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Decode returned %v", name, err)
		}
	}
}
