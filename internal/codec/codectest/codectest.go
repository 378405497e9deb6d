// Package codectest has the fuzz targets that all formats share.
package codectest

import (
	"bytes"
	"encoding"
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

// FuzzFormat checks that each seed decodes, that no input makes decode panic,
// and that whatever it accepts has a stable encoding.
func FuzzFormat[T any](f *testing.F, decode func([]byte) (T, error), encode func(T) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		if _, err := decode(seed); err != nil {
			f.Fatalf("the seed %q does not decode: %v", seed, err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := decode(data)
		if err != nil {
			return
		}
		encoded, err := encode(first)
		if err != nil {
			t.Fatalf("the accepted value %+v does not encode: %v", first, err)
		}
		second, err := decode(encoded)
		if err != nil {
			t.Fatalf("the encoding %q does not decode: %v", encoded, err)
		}
		if repeated, err := encode(second); err != nil || !bytes.Equal(repeated, encoded) {
			t.Fatalf("the encoding %q became %q, with error %v", encoded, repeated, err)
		}
	})
}

// FuzzRoundTrip is FuzzFormat for a codec.Value. The encoding of seed must be stable too.
func FuzzRoundTrip[T any, P interface {
	*T
	codec.Value
}](f *testing.F, seed P) {
	decode := func(data []byte) (P, error) {
		value := P(new(T))
		return value, codec.Decode(data, value)
	}
	encodedSeed := codec.Encode(seed)
	if decoded, err := decode(encodedSeed); err != nil || !bytes.Equal(codec.Encode(decoded), encodedSeed) {
		f.Fatalf("the seed %+v became %+v, with error %v", seed, decoded, err)
	}
	FuzzFormat(f, decode, func(value P) ([]byte, error) { return codec.Encode(value), nil }, encodedSeed)
}

// FuzzText is FuzzFormat for a value with a text form.
func FuzzText[T encoding.TextMarshaler, P interface {
	*T
	encoding.TextUnmarshaler
}](f *testing.F, seed T) {
	decode := func(text []byte) (value T, err error) {
		err = P(&value).UnmarshalText(text)
		return value, err
	}
	encodedSeed, err := seed.MarshalText()
	if err != nil {
		f.Fatal(err)
	}
	FuzzFormat(f, decode, T.MarshalText, encodedSeed)
}

// FuzzFile is FuzzFormat for a file. save gets a path that does not exist.
func FuzzFile[T any](f *testing.F, load func(path string) (T, error), save func(path string, value T) error, seed T) {
	path := filepath.Join(f.TempDir(), "file")
	decode := func(data []byte) (value T, err error) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			panic(err) // an error would count as a rejected input
		}
		return load(path)
	}
	encode := func(value T) ([]byte, error) {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
		if err := save(path, value); err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	}
	encodedSeed, err := encode(seed)
	if err != nil {
		f.Fatal(err)
	}
	FuzzFormat(f, decode, encode, encodedSeed)
}
