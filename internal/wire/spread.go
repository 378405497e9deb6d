package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Spread is a coordinator's request to push all records of a keyspace to 2 other replicas.
// It gets SpreadReply once they are durable there.
type Spread struct {
	Keyspace keyspace.Version
	// Excluded is the members of the region whose renewal is late. They do not count as replicas.
	Excluded []identity.PeerID
	// Probed is the members that the server must ping first. If it has any and all answer, the server pushes nothing.
	Probed []identity.Endpoint
}

// Code implements codec.Value.
func (m *Spread) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Slice(c, &m.Excluded, view.MaxMemberCount)
	codec.Slice(c, &m.Probed, view.MaxMemberCount)
}

// SpreadReply confirms a spread for the excluded members, except those in Answered.
type SpreadReply struct {
	// Answered is the members of Spread.Probed that have answered, and so may have taken writes during the spread.
	Answered []identity.PeerID
}

// Code implements codec.Value.
func (m *SpreadReply) Code(c *codec.Codec) { codec.Slice(c, &m.Answered, view.MaxMemberCount) }
