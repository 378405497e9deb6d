package transport

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxVerifiedPrekeyCount bounds a set to about 300 kB. Among more servers, a client seldom meets one twice.
const maxVerifiedPrekeyCount = 4096

// verifiedPrekeys has those whose signature a client has checked. The zero value is empty.
type verifiedPrekeys struct {
	digests map[[sha256.Size]byte]struct{}
}

// hashPrekey covers the signer and all that it signs, within one network.
func hashPrekey(owner identity.PeerID, prekey *identity.Prekey) [sha256.Size]byte {
	preimage := append(append(make([]byte, 0, 72), owner[:]...), prekey.PublicKey[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(preimage, uint64(prekey.Expiry)))
}

func (v *verifiedPrekeys) contains(owner identity.PeerID, prekey *identity.Prekey) bool {
	_, exists := v.digests[hashPrekey(owner, prekey)]
	return exists
}

// add empties a full set first.
func (v *verifiedPrekeys) add(owner identity.PeerID, prekey *identity.Prekey) {
	if v.digests == nil || len(v.digests) == maxVerifiedPrekeyCount {
		v.digests = map[[sha256.Size]byte]struct{}{}
	}
	v.digests[hashPrekey(owner, prekey)] = struct{}{}
}
