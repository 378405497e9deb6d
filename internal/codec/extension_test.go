package codec

import (
	"errors"
	"maps"
	"slices"
	"testing"
)

type counter uint64

func (n *counter) Code(c *Codec) { Uint(c, n) }

// release is a value with the extensions that one release knows, by number.
type release map[uint64]*counter

func (r release) Code(c *Codec) {
	for _, number := range slices.Sorted(maps.Keys(r)) {
		value := r[number]
		Extension(c, number, &value)
		r[number] = value
	}
	c.SkipExtensions()
}

func TestUnknownExtensionsAreSkippedOrRefused(t *testing.T) {
	encoded := Encode(release{2: new(counter(20)), 4: new(counter(400)), 5: nil, 8: new(counter(80))})
	older := release{3: nil, 4: nil, 6: nil}
	if err := Decode(encoded, older); err != nil || older[3] != nil || older[4] == nil || *older[4] != 400 || older[6] != nil {
		t.Errorf("optional extensions decoded as %v, error %v", older, err)
	}
	required := Encode(release{5: new(counter(1))})
	if err := Decode(required, release{4: nil}); !errors.Is(err, ErrUnsupported) {
		t.Errorf("error for an unknown required extension is %v, expected ErrUnsupported", err)
	}
	if err := Decode(required, release{5: nil}); err != nil {
		t.Errorf("known required extension: %v", err)
	}
	for _, data := range [][]byte{{2}, {2, 5, 0}, {4, 0}, {4, 2, 1, 1}, {0x80}} {
		if err := Decode(data, release{4: nil}); !errors.Is(err, ErrMalformed) || errors.Is(err, ErrUnsupported) {
			t.Errorf("error for %x is %v, expected only ErrMalformed", data, err)
		}
	}
}
