package v2

import (
	"bytes"
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/scheme/schemetest"
)

func TestVectorEntryAndPage(t *testing.T) {
	schemetest.CheckScheme(t, Scheme{}, "0eea1725a7bd87db3275d82542039363213f6af68cbda47165e00efbc13484b9")
}

func TestEntryOmitsMultihash(t *testing.T) {
	if entry := (Scheme{}).NewEntry(schemetest.Network, schemetest.Multihash, schemetest.Claim); bytes.Contains(codec.Encode(&entry), schemetest.Multihash[2:10]) {
		t.Fatal("the entry contains the multihash")
	}
}

func TestParseEntryRequiresExactLengths(t *testing.T) {
	for _, lengths := range [][2]int{{34, 0}, {32, 0}, {32, 15}, {31, 16}, {34, 16}} {
		entry := record.Entry{Key: make([]byte, lengths[0]), Tag: make([]byte, lengths[1])}
		if _, _, err := (Scheme{}).ParseEntry(schemetest.Network, &entry); !errors.Is(err, record.ErrCrossScheme) {
			t.Errorf("ParseEntry returned %v for key and tag lengths %v", err, lengths)
		}
	}
}

func TestGroupIsEncryptedAndAuthenticated(t *testing.T) {
	scheme, page := Scheme{}, []byte("the claims of a page")
	position := scheme.Locate(schemetest.Multihash)
	group := scheme.Seal(schemetest.Network, position, page)
	if bytes.Contains(group, page) || bytes.Equal(group, scheme.Seal(schemetest.Network, position, page)) {
		t.Fatal("the group is plain text or reuses a nonce")
	}
	if _, isOpened := scheme.Open(identity.NetworkID{2}, position, group); isOpened {
		t.Fatal("the group opened in another network")
	}
	for length := range group {
		if _, isOpened := scheme.Open(schemetest.Network, position, group[:length]); isOpened {
			t.Fatalf("the first %d bytes of the group opened", length)
		}
	}
}
