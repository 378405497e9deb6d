// Package schemetest has the test vector and the checks that all key schemes share.
package schemetest

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

// The test vector: a multihash, and a claim for it in a network.
var (
	Network      = identity.NetworkID{1}
	Multihash, _ = hex.DecodeString("1220e536c7f88d731f374dccb568aff6f56e838a19382e488039b1ca8ad2599e82fe")
	Claim        = record.NewClaim(Network, identity.NewKey([32]byte{}), 1, Multihash)
)

// CheckScheme checks that the entry of Claim has expectedPosition, in hexadecimal,
// and that a sealed page opens at that position only.
func CheckScheme(t *testing.T, scheme record.Scheme, expectedPosition string) {
	t.Helper()
	entry := scheme.NewEntry(Network, Multihash, Claim)
	position, tag, err := scheme.ParseEntry(Network, &entry)
	if err != nil || position.String() != expectedPosition || position != scheme.Locate(Multihash) || !Claim.VerifyTag(Network, tag) {
		t.Fatalf("ParseEntry returned %s, %x, %v, expected %s and the signed tag", position, tag, err, expectedPosition)
	}
	page := []byte("the claims of a page")
	group := scheme.Seal(Network, position, page)
	if opened, isOpened := scheme.Open(Network, position, group); !isOpened || !bytes.Equal(opened, page) {
		t.Fatalf("Open returned %q, %t, expected %q", opened, isOpened, page)
	}
	if _, isOpened := scheme.Open(Network, position.FlipBit(255), group); isOpened {
		t.Fatal("the group opened at another position")
	}
}
