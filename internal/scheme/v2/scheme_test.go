package v2

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

var (
	network       = identity.NetworkID{1}
	vectorHash, _ = hex.DecodeString("1220e536c7f88d731f374dccb568aff6f56e838a19382e488039b1ca8ad2599e82fe")
	claim         = record.NewClaim(network, identity.NewKey([32]byte{}), 1, vectorHash)
)

func TestEntryHasVectorPosition(t *testing.T) {
	const expected = "0eea1725a7bd87db3275d82542039363213f6af68cbda47165e00efbc13484b9"
	entry := Scheme{}.NewEntry(network, vectorHash, claim)
	position, tag, err := Scheme{}.ParseEntry(network, &entry)
	if err != nil || position.String() != expected || position != (Scheme{}).Locate(vectorHash) || !claim.VerifyTag(network, tag) {
		t.Fatalf("ParseEntry returned %s, %x, %v, expected %s and the signed tag", position, tag, err, expected)
	}
}

func TestEntryOmitsMultihash(t *testing.T) {
	if entry := (Scheme{}).NewEntry(network, vectorHash, claim); bytes.Contains(codec.Encode(&entry), vectorHash[2:10]) {
		t.Fatal("the entry contains the multihash")
	}
}

func TestParseEntryRequiresExactLengths(t *testing.T) {
	for _, lengths := range [][2]int{{34, 0}, {32, 0}, {32, 15}, {31, 16}, {34, 16}} {
		entry := record.Entry{Key: make([]byte, lengths[0]), Tag: make([]byte, lengths[1])}
		if _, _, err := (Scheme{}).ParseEntry(network, &entry); !errors.Is(err, record.ErrCrossScheme) {
			t.Errorf("ParseEntry returned %v for key and tag lengths %v", err, lengths)
		}
	}
}

func TestGroupIsEncryptedAndAuthenticated(t *testing.T) {
	scheme, page := Scheme{}, []byte("the claims of a page")
	position := scheme.Locate(vectorHash)
	group := scheme.Seal(network, position, page)
	if opened, isOpened := scheme.Open(network, position, group); !isOpened || !bytes.Equal(opened, page) {
		t.Fatalf("Open returned %q, %t", opened, isOpened)
	}
	if bytes.Contains(group, page) || bytes.Equal(group, scheme.Seal(network, position, page)) {
		t.Fatal("the group is plain text or reuses a nonce")
	}
	_, opensAtOtherPosition := scheme.Open(network, position.FlipBit(255), group)
	if _, opensInOtherNetwork := scheme.Open(identity.NetworkID{2}, position, group); opensAtOtherPosition || opensInOtherNetwork {
		t.Fatal("the group opened at another position or in another network")
	}
	for length := range group {
		if _, isOpened := scheme.Open(network, position, group[:length]); isOpened {
			t.Fatalf("the first %d bytes of the group opened", length)
		}
	}
}
