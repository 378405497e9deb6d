package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxGapCount is the highest number of gaps that one reply describes.
	MaxGapCount = 64
	// MaxGapMemberCount leaves room for a prefix that spans several replica sets.
	MaxGapMemberCount = 4 * keyspace.ReplicaCount
)

// Standing is what a read proves for the keys in which the server has no authority.
// Like QueryReply.Authoritative, it says nothing about keys that the query did not ask for.
type Standing struct {
	Incarnation uint64
	// Conditional is the keys in which only gaps keep the server from having authority.
	Conditional keyspace.Set
	// Coverage was the server's from before the read until after it.
	Coverage coverage.Map
	// Gaps describes the epoch before each interval of Coverage, as far as the server knows it.
	Gaps []Gap
}

// Code implements codec.Value.
func (m *Standing) Code(c *codec.Codec) {
	codec.Uint(c, &m.Incarnation)
	m.Conditional.Code(c)
	m.Coverage.Code(c)
	codec.Slice(c, &m.Gaps, MaxGapCount)
}

// Gap names the servers that were replicas in Epoch, of the queried keys under Prefix.
type Gap struct {
	Epoch  view.Epoch
	Prefix keyspace.Prefix
	// MemberBits has a bit for each member of the view that the reply's Context names.
	// If any is set, that view's region contains the whole queried prefix.
	MemberBits []byte
	// Others is the servers without a bit.
	Others []view.Member
	// RemovedBits has a bit for each of Others that was not listed in RemovalEpoch. Suspects
	// have none if there were enough of them among the replicas to be all holders of a record.
	RemovedBits  []byte
	RemovalEpoch view.Epoch
}

// Code implements codec.Value.
func (m *Gap) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	m.Prefix.Code(c)
	codec.Bytes(c, &m.MemberBits, view.MaxMemberCount/8)
	codec.Slice(c, &m.Others, MaxGapMemberCount)
	codec.Bytes(c, &m.RemovedBits, MaxGapMemberCount/8)
	codec.Uint(c, &m.RemovalEpoch)
}
