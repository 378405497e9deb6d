package v1

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

var (
	network       = identity.NetworkID{1}
	vectorHash, _ = hex.DecodeString("1220e536c7f88d731f374dccb568aff6f56e838a19382e488039b1ca8ad2599e82fe")
	claim         = record.NewClaim(network, identity.NewKey([32]byte{}), 1, vectorHash)
)

func TestEntryHasVectorPosition(t *testing.T) {
	const expected = "d623250f3f660ab4c3a53d3c97b3f6a0194c548053488d093520206248253bcb"
	entry := Scheme{}.NewEntry(network, vectorHash, claim)
	position, tag, err := Scheme{}.ParseEntry(network, &entry)
	if err != nil || position.String() != expected || position != (Scheme{}).Locate(vectorHash) || !claim.VerifyTag(network, tag) {
		t.Fatalf("ParseEntry returned %s, %x, %v, expected %s and the signed tag", position, tag, err, expected)
	}
}

func TestParseEntryRequiresMultihashWithoutTag(t *testing.T) {
	for _, entry := range []record.Entry{{}, {Key: vectorHash[:33]}, {Key: vectorHash, Tag: make([]byte, 16)}} {
		if _, _, err := (Scheme{}).ParseEntry(network, &entry); !errors.Is(err, record.ErrCrossScheme) {
			t.Errorf("ParseEntry returned %v for key %x and tag %x", err, entry.Key, entry.Tag)
		}
	}
}

func TestGroupOpensAtItsPositionOnly(t *testing.T) {
	scheme, page := Scheme{}, []byte("page")
	position := scheme.Locate(vectorHash)
	group := scheme.Seal(network, position, page)
	if opened, isOpened := scheme.Open(network, position, group); !isOpened || !bytes.Equal(opened, page) {
		t.Fatalf("Open returned %q, %t", opened, isOpened)
	}
	if _, isOpened := scheme.Open(network, position.FlipBit(255), group); isOpened {
		t.Fatal("the group opened at another position")
	}
}
