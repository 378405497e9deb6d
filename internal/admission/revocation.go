package admission

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxRevokedCount bounds the servers that one revocation names.
const MaxRevokedCount = 256

// Revocation expels servers, with or without a certificate, until they present a later one.
type Revocation struct {
	Servers []identity.PeerID
	// Owner, unless it is empty, adds every certificate of that owner, presented or not.
	Owner string
	// Time is the latest Terms.IssueTime that is revoked.
	Time int64
}

// Code implements codec.Value.
func (r *Revocation) Code(c *codec.Codec) {
	codec.Slice(c, &r.Servers, MaxRevokedCount)
	CodeOwner(c, &r.Owner)
	codec.Uint(c, &r.Time)
}
