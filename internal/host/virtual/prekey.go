package virtual

import (
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// GetPrekey implements host.Host. Nothing is encrypted in virtual time, so the result
// only has the size and the lifetime of a prekey.
func (h *Host) GetPrekey() identity.Prekey {
	if count := len(h.prekeys); count == 0 || !h.prekeys[count-1].IsCurrentAt(h.Now()) {
		added := identity.Prekey{Expiry: identity.NewPrekeyExpiry(h.Now()), PublicKey: h.endpoint.ID}
		binary.BigEndian.PutUint64(added.PublicKey[:], uint64(h.network.elapsed))
		h.prekeys = append(h.prekeys[max(count+1-identity.MaxPrekeyCount, 0):], added)
	}
	return h.prekeys[len(h.prekeys)-1]
}

// HasPrekey reports whether this run of the process can open a request to prekey.
func (h *Host) HasPrekey(prekey identity.Prekey) bool {
	return prekey.IsValidAt(h.Now()) && slices.Contains(h.prekeys, prekey)
}
