package keyspace

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzSet(f *testing.F) {
	codectest.FuzzRoundTrip(f, new(NewPrefix(Position{0xa5}, 2).Set().Subtract(NewPrefix(Position{0xa5}, 9).Set())))
}

func FuzzParsePrefix(f *testing.F) {
	codectest.FuzzFormat(f, func(text []byte) (Prefix, error) { return ParsePrefix(string(text)) },
		func(prefix Prefix) ([]byte, error) { return []byte(prefix.String()), nil }, []byte("*"), []byte("0110"), bytes.Repeat([]byte("1"), BitCount))
}
