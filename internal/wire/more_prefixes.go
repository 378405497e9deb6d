package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// MaxMorePrefixCount bounds Read.MorePrefixes.
const MaxMorePrefixCount = 63

// PrefixAnswer is the fields of a QueryReply that depend on the prefix.
type PrefixAnswer struct {
	IsTruncated   bool
	Authoritative keyspace.Set
	Standing      *Standing
	Requirements  *Requirements
	Filter        *FilterAnswer
	Groups        []record.Group
	Digests       []record.PageDigest
}

// Code implements codec.Value.
func (m *PrefixAnswer) Code(c *codec.Codec) {
	hasStanding, hasRequirements, hasFilter := m.Standing != nil, m.Requirements != nil, m.Filter != nil
	c.Flags(&m.IsTruncated, &hasStanding, &hasRequirements, &hasFilter)
	m.Authoritative.Code(c)
	codeFlagged(c, hasStanding, &m.Standing)
	codeFlagged(c, hasRequirements, &m.Requirements)
	codeFlagged(c, hasFilter, &m.Filter)
	codec.Slice(c, &m.Groups, MaxGroupCount)
	codec.Slice(c, &m.Digests, MaxGroupCount)
}

// GetAnswer returns the answer for the query's own prefix.
func (m *QueryReply) GetAnswer() PrefixAnswer {
	return PrefixAnswer{m.IsTruncated, m.Authoritative, m.Standing, m.Requirements, m.Filter, m.Groups, m.Digests}
}

// ReplaceAnswer makes m the reply that a query for the prefix of answer would have had.
func (m *QueryReply) ReplaceAnswer(answer *PrefixAnswer) {
	m.IsTruncated, m.Authoritative, m.Standing, m.Requirements = answer.IsTruncated, answer.Authoritative, answer.Standing, answer.Requirements
	m.Filter, m.Groups, m.Digests = answer.Filter, answer.Groups, answer.Digests
}

// codeFlaggedSlice codes a list that is absent if it is empty.
func codeFlaggedSlice[T any, P interface {
	*T
	codec.Value
}](c *codec.Codec, isPresent bool, values *[]T, maxCount int) {
	if !isPresent {
		return
	}
	if codec.Slice[T, P](c, values, maxCount); len(*values) == 0 {
		c.Fail("the flag of a list is set, but the list is empty")
	}
}
