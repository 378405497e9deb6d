package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Spread is a coordinator's request to push all records of a keyspace to 2 other replicas.
// It gets Empty once they are durable there.
type Spread struct {
	Keyspace keyspace.Version
	// Excluded is the members of the region whose renewal is late. They do not count as replicas.
	Excluded []identity.PeerID
}

// Code implements codec.Value.
func (m *Spread) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Slice(c, &m.Excluded, view.MaxMemberCount)
}
