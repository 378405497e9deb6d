package wire

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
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
	// NearestContactCount is the highest number of contacts for SelectNearest.
	NearestContactCount = 24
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
	Update         Update
}

// Code implements codec.Value.
func (m *Context) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Uint(c, &m.ViewEpoch)
	codec.Uint(c, &m.PolicySequence)
	codec.Optional(c, &m.View)
	codec.Optional(c, &m.Policy)
	m.Update.Code(c)
}

// Read is the part of a Query that asks for records.
type Read struct {
	// ReaderVersion is the reader's software version.
	ReaderVersion keyspace.Version
	// Multihash, which only old readers send, narrows the prefix to one key.
	Multihash []byte
	// After skips the claims of each position up to and including this one.
	After *record.ClaimID
	// NeedsDigests asks for a PageDigest in place of each group.
	NeedsDigests bool
	// OmitsHashes reduces the digests to their labels, for a reader that has no page.
	OmitsHashes bool
	// NeedsFilter asks for QueryReply.Filter also from a server with authority.
	NeedsFilter bool
	// MorePrefixes asks for QueryReply.MoreAnswers. It is ignored beside Multihash or OmitsHashes.
	MorePrefixes []keyspace.Prefix
	// Salt is that of the hashes. It must be new for each server.
	Salt record.PageSalt
}

// Code implements codec.Value.
func (m *Read) Code(c *codec.Codec) {
	m.ReaderVersion.Code(c)
	codec.Bytes(c, &m.Multihash, record.MaxMultihashLength)
	codec.Optional(c, &m.After)
	hasMorePrefixes := len(m.MorePrefixes) > 0
	if c.Flags(&m.NeedsDigests, &m.OmitsHashes, &m.NeedsFilter, &hasMorePrefixes); m.NeedsHashes() {
		m.Salt.Code(c)
	}
	codeFlaggedSlice(c, hasMorePrefixes, &m.MorePrefixes, MaxMorePrefixCount)
}

// NeedsHashes reports whether the reply has Digests, as opposed to Labels or Groups.
func (m *Read) NeedsHashes() bool { return m.NeedsDigests && !m.OmitsHashes }

// RoundTrip is a server's measured round trip to another, in milliseconds. 0 is unknown.
type RoundTrip uint16

// NewRoundTrip rounds duration up.
func NewRoundTrip(duration time.Duration) RoundTrip {
	return RoundTrip(min(duration.Milliseconds()+1, math.MaxUint16))
}

// Duration reverses NewRoundTrip.
func (r RoundTrip) Duration() time.Duration { return time.Duration(r) * time.Millisecond }

// Code implements codec.Value.
func (r *RoundTrip) Code(c *codec.Codec) { codec.Uint(c, r) }

// Referral is a contact that has answered the server that names it.
type Referral struct {
	identity.Contact
	RoundTrip RoundTrip
	// Prekey may be zero.
	Prekey identity.Prekey
}

// Code implements codec.Value.
func (m *Referral) Code(c *codec.Codec) {
	m.Contact.Code(c)
	m.RoundTrip.Code(c)
	m.Prekey.Code(c)
}

// ContactSelection says which contacts a query needs.
type ContactSelection uint8

// The selections. A server treats an unknown one as SelectClosest.
const (
	// SelectClosest is the contacts closest to the prefix.
	SelectClosest ContactSelection = iota
	// SelectNextHops is a few contacts that lead to a replica in the least time.
	SelectNextHops
	// SelectNearest is the fastest contacts under the prefix, spread over it.
	SelectNearest
)

// Query is one hop of a walk. With nothing asked for, it is a liveness probe.
type Query struct {
	Context Context
	Prefix  keyspace.Prefix
	// Sender is a server's offer to be probed and added to routing tables.
	Sender *identity.Contact
	// SenderPrekeyExpiry is that of the current prekey of Sender.
	SenderPrekeyExpiry int64
	NeedsContacts      bool
	NeedsView          bool
	// TimestampRequest may be nil.
	TimestampRequest *TimestampRequest
	// NeedsPrekey asks for that of the server, and NeedsContactPrekeys for those of the contacts.
	NeedsPrekey, NeedsContactPrekeys bool
	Selection                        ContactSelection
	// MaxRoundTrip limits SelectNearest, unless it is 0.
	MaxRoundTrip RoundTrip
	Read         *Read
	Priority     flow.Priority
	// Process is set only in a dial-back.
	Process *Process
}

// Code implements codec.Value.
func (m *Query) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Prefix.Code(c)
	if codec.Optional(c, &m.Sender); m.Sender != nil {
		codec.Uint(c, &m.SenderPrekeyExpiry)
	}
	needsTimestamp := m.TimestampRequest != nil
	c.Flags(&m.NeedsContacts, &m.NeedsView, &needsTimestamp, &m.NeedsPrekey, &m.NeedsContactPrekeys)
	codeFlagged(c, needsTimestamp, &m.TimestampRequest)
	codec.Uint(c, &m.Selection)
	m.MaxRoundTrip.Code(c)
	codec.Optional(c, &m.Read)
	codec.Uint(c, &m.Priority)
	codec.Optional(c, &m.Process)
}

// GetExpectedReplySize estimates the encoded reply to an anonymous request, so
// that the transport can pad a first request enough to be answered at once.
// groupsSize is the sender's estimate for a read, or 0.
func GetExpectedReplySize(request Message, groupsSize int) int {
	const headerSize, endpointSize, prekeySize, viewSize, pageSize, digestsSize, nextHopCount = 50, 44, 101, 5800, 400, 100, 6
	query, isQuery := request.(*Query)
	if !isQuery {
		return MaxContactCount * endpointSize
	}
	size, contactSize := headerSize, endpointSize
	if query.NeedsContactPrekeys {
		contactSize += prekeySize
	}
	if query.NeedsPrekey {
		size += prekeySize
	}
	if query.TimestampRequest != nil {
		size += expectedTimestampSize
	}
	switch {
	case !query.NeedsContacts:
	case query.Selection == SelectNextHops:
		size += nextHopCount * contactSize
	default:
		size += NearestContactCount * contactSize
	}
	if query.NeedsView && query.Context.ViewEpoch == 0 {
		size += viewSize
	}
	switch {
	case query.Read == nil:
	case query.Read.NeedsDigests:
		size += digestsSize
	default:
		size += pageSize + min(groupsSize*3/2, MaxGroupCount*pageSize/4)
	}
	return size
}

// NewHealthQuery returns a query that makes a server read its store at position.
func NewHealthQuery(version keyspace.Version, position keyspace.Position) *Query {
	return &Query{
		// The highest sequences keep the policy and the revisions out of the reply.
		Context: Context{Keyspace: version, PolicySequence: math.MaxUint64, Update: Update{Sequence: math.MaxUint64}},
		Prefix:  keyspace.NewPrefix(position, keyspace.BitCount),
		Read:    &Read{ReaderVersion: keyspace.MaxVersion},
	}
}

// IsHealthQuery reports whether NewHealthQuery made m, also after decoding.
func (m *Query) IsHealthQuery() bool { return m.Context.PolicySequence == math.MaxUint64 }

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
	// ServerCount is its estimate of the servers in the keyspace, or 0.
	ServerCount int
	Contacts    []Referral
	// MemberRoundTrips is empty, or has one for each member of the view in Context.
	MemberRoundTrips []RoundTrip
	// IsLeased means that the server's policy is at most one lease old. It is unsigned, so it permits no disclosure.
	IsLeased bool
	// IsRefused means that the server's policy does not serve the reader.
	IsRefused bool
	// IsTruncated means that the prefix has more positions than Groups.
	IsTruncated bool
	// Timestamp answers the query's TimestampRequest, or is nil.
	Timestamp *policy.Timestamp
	// Prekey is the server's current one if the query needs it, and else zero.
	Prekey identity.Prekey
	// MemberPrekeys is like MemberRoundTrips. They are no part of the view, so that their rotation starts no epoch.
	MemberPrekeys []identity.Prekey
	// Authoritative is the keys for which a missing group proves absence from
	// this server, under the view in Context, unless IsTruncated. It says
	// nothing about keys that the query did not ask for.
	Authoritative keyspace.Set
	// Standing is nil unless the server covers some epoch of the other keys.
	Standing *Standing
	Groups   []record.Group
	// Digests or Labels replaces Groups if the read asks for that. Labels also has
	// the positions whose records have all expired.
	Digests []record.PageDigest
	Labels  []record.PageLabel
	// Threshold is the server's present one.
	Threshold flow.Threshold
	// FullStore is set only in the reply to a health query.
	FullStore *FullStore
	// Requirements is nil unless there is a Standing.
	Requirements *Requirements
	// Unvalidated is set only in the reply to a listing check.
	Unvalidated *Unvalidated
	// Filter is set if the read asks for it or a leased replica lacks authority, unless its filter can rule out no key.
	Filter *FilterAnswer
	// MoreAnswers has those for the first of Read.MorePrefixes, as many as the server chooses.
	MoreAnswers []PrefixAnswer
}

// Unvalidated says that the coordinators have not accepted the server's disk since its start.
type Unvalidated struct{}

// Code implements codec.Value.
func (*Unvalidated) Code(*codec.Codec) {}

// FullStore says that a store has 99% of its quota of entries.
type FullStore struct{}

// Code implements codec.Value.
func (*FullStore) Code(*codec.Codec) {}

// Code implements codec.Value.
func (m *QueryReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Versions.Code(c)
	codec.Uint(c, &m.Time)
	codec.Uint(c, &m.PrefixLength)
	codec.Uint(c, &m.ServerCount)
	codec.Slice(c, &m.Contacts, MaxContactCount)
	codec.Slice(c, &m.MemberRoundTrips, view.MaxMemberCount)
	hasTimestamp, hasPrekeys := m.Timestamp != nil, m.Prekey.Expiry != 0 || len(m.MemberPrekeys) > 0
	hasMoreAnswers := len(m.MoreAnswers) > 0
	c.Flags(&m.IsLeased, &m.IsRefused, &m.IsTruncated, &hasTimestamp, &hasPrekeys, &hasMoreAnswers)
	if codeFlagged(c, hasTimestamp, &m.Timestamp); hasPrekeys {
		m.Prekey.Code(c)
		if codec.Slice(c, &m.MemberPrekeys, view.MaxMemberCount); m.Prekey.Expiry == 0 && len(m.MemberPrekeys) == 0 {
			c.Fail("the reply has the flag of prekeys, but none")
		}
	}
	m.Authoritative.Code(c)
	codec.Optional(c, &m.Standing)
	codec.Slice(c, &m.Groups, MaxGroupCount)
	codec.Slice(c, &m.Digests, MaxGroupCount)
	codec.Slice(c, &m.Labels, MaxGroupCount)
	codec.Uint(c, &m.Threshold)
	codec.Optional(c, &m.FullStore)
	codec.Optional(c, &m.Requirements)
	codec.Optional(c, &m.Unvalidated)
	codec.Optional(c, &m.Filter)
	codeFlaggedSlice(c, hasMoreAnswers, &m.MoreAnswers, MaxMorePrefixCount)
}

// Heartbeat tells a server that a client is online.
type Heartbeat struct {
	Context Context
	// Version is the client's software version.
	Version keyspace.Version
	// LookupCount is the number of lookups since its previous heartbeat.
	LookupCount uint64
	// TimestampRequest may be nil.
	TimestampRequest *TimestampRequest
	// Profile is nil unless the client has the base version.
	Profile *census.Profile
}

// Code implements codec.Value.
func (m *Heartbeat) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Version.Code(c)
	codec.Uint(c, &m.LookupCount)
	codec.Optional(c, &m.TimestampRequest)
	codec.Optional(c, &m.Profile)
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct {
	Context Context
	// Timestamp is as in QueryReply.
	Timestamp *policy.Timestamp
	// UpgradeNotice is that of the server's last grant, or nil. Only a client with a Profile gets it.
	UpgradeNotice *policy.UpgradeNotice
}

// Code implements codec.Value.
func (m *HeartbeatReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Timestamp)
	codec.Optional(c, &m.UpgradeNotice)
}
