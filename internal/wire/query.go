package wire

import (
	"math"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxGroupCount is the highest number of positions in a reply.
	MaxGroupCount = 48
	// MaxContactCount leaves room for the contacts that a prefix cannot rank.
	MaxContactCount = 2 * keyspace.ReplicaCount
)

// Context starts every request and reply of the data path. It names the
// sender's view and policy, and carries them when the other side's are older.
type Context struct {
	Keyspace keyspace.Version
	// ViewEpoch is 0 if the sender has no view for the keys in question.
	ViewEpoch      view.Epoch
	PolicySequence uint64
	View           *view.View
	Policy         *policy.Policy
}

// Code implements codec.Value.
func (m *Context) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Uint(c, &m.ViewEpoch)
	codec.Uint(c, &m.PolicySequence)
	codec.Optional(c, &m.View)
	codec.Optional(c, &m.Policy)
}

// Read is the part of a Query that asks for records.
type Read struct {
	// ReaderVersion is the reader's software version.
	ReaderVersion keyspace.Version
	// Multihash, which only old readers send, narrows the prefix to one key.
	Multihash []byte
	// After skips the claims of each position up to and including this one.
	After *record.ClaimID
}

// Code implements codec.Value.
func (m *Read) Code(c *codec.Codec) {
	m.ReaderVersion.Code(c)
	codec.Bytes(c, &m.Multihash, record.MaxMultihashLength)
	codec.Optional(c, &m.After)
}

// Query is one hop of a walk. With nothing asked for, it is a liveness probe.
type Query struct {
	Context Context
	Prefix  keyspace.Prefix
	// Sender is a server's offer to be probed and added to routing tables.
	Sender        *identity.Contact
	NeedsContacts bool
	NeedsView     bool
	Read          *Read
}

// Code implements codec.Value.
func (m *Query) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Prefix.Code(c)
	codec.Optional(c, &m.Sender)
	c.Flags(&m.NeedsContacts, &m.NeedsView)
	codec.Optional(c, &m.Read)
}

// NewHealthQuery returns a query that makes a server read its store at position.
func NewHealthQuery(version keyspace.Version, position keyspace.Position) *Query {
	return &Query{
		// The highest sequence keeps the policy out of the reply.
		Context: Context{Keyspace: version, PolicySequence: math.MaxUint64},
		Prefix:  keyspace.NewPrefix(position, keyspace.BitCount),
		Read:    &Read{ReaderVersion: keyspace.MaxVersion},
	}
}

// QueryReply answers a Query.
type QueryReply struct {
	Context Context
	// Versions is the keyspaces that the server speaks.
	Versions keyspace.Versions
	// Time is the server's wall clock in Unix milliseconds.
	Time int64
	// PrefixLength is the server's estimate of a prefix that matches 8 keys
	// and still routes. It is 0 if the server has none.
	PrefixLength int
	Contacts     []identity.Contact
	// IsLeased means that the server's policy is at most one lease old.
	IsLeased bool
	// IsRefused means that the server's policy does not serve the reader.
	IsRefused bool
	// IsTruncated means that the prefix has more positions than Groups.
	IsTruncated bool
	// Authoritative is the keys for which a missing group proves absence from
	// this server, under the view in Context, unless IsTruncated.
	Authoritative keyspace.Set
	Groups        []record.Group
}

// Code implements codec.Value.
func (m *QueryReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Versions.Code(c)
	codec.Uint(c, &m.Time)
	codec.Uint(c, &m.PrefixLength)
	codec.Slice(c, &m.Contacts, MaxContactCount)
	c.Flags(&m.IsLeased, &m.IsRefused, &m.IsTruncated)
	m.Authoritative.Code(c)
	codec.Slice(c, &m.Groups, MaxGroupCount)
}

// Heartbeat tells a server that a client is online.
type Heartbeat struct {
	Context Context
	// Version is the client's software version.
	Version keyspace.Version
	// LookupCount is the number of lookups since its previous heartbeat.
	LookupCount uint64
}

// Code implements codec.Value.
func (m *Heartbeat) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Version.Code(c)
	codec.Uint(c, &m.LookupCount)
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct{ Context Context }

// Code implements codec.Value.
func (m *HeartbeatReply) Code(c *codec.Codec) { m.Context.Code(c) }
