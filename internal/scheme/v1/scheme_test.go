package v1

import (
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/scheme/schemetest"
)

func TestVectorEntryAndPage(t *testing.T) {
	schemetest.CheckScheme(t, Scheme{}, "d623250f3f660ab4c3a53d3c97b3f6a0194c548053488d093520206248253bcb")
}

func TestParseEntryRequiresMultihashWithoutTag(t *testing.T) {
	for _, entry := range []record.Entry{{}, {Key: schemetest.Multihash[:33]}, {Key: schemetest.Multihash, Tag: make([]byte, 16)}} {
		if _, _, err := (Scheme{}).ParseEntry(schemetest.Network, &entry); !errors.Is(err, record.ErrCrossScheme) {
			t.Errorf("ParseEntry returned %v for key %x and tag %x", err, entry.Key, entry.Tag)
		}
	}
}
