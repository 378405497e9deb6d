package writer

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// ClaimSearch makes a write of withdrawals ask for the provider's other live claims under the keys of its records.
type ClaimSearch struct {
	// IsSearched has one element for each record.
	IsSearched []bool
	// Skipped is as in wire.ClaimSearch.
	Skipped record.SerialRange
	// OnClaim gets each element of Claims once, when the first reply names it.
	OnClaim func(wire.RemainingClaim)

	// Claims has those of all replies. They are not verified.
	Claims map[wire.RemainingClaim]bool
	// IsTruncated means that some reply had no room for all.
	IsTruncated bool
	// IsPostponed means that a request has lacked its prefixes, which a policy check may yet allow.
	IsPostponed bool
}

func (s *ClaimSearch) addClaim(claim wire.RemainingClaim) {
	if !s.Claims[claim] {
		s.Claims[claim] = true
		s.OnClaim(claim)
	}
}

// newClaimSearch returns the field of an Extend for the records of cells, or nil.
func (w *Write) newClaimSearch(cells []*cell) *wire.ClaimSearch {
	if w.Search == nil {
		return nil
	}
	search := &wire.ClaimSearch{Skipped: w.Search.Skipped}
	for _, c := range cells {
		for _, index := range c.indexes {
			if w.Search.IsSearched[index] {
				search.Prefixes = append(search.Prefixes, w.getKeyPrefix(index))
			}
		}
	}
	slices.Sort(search.Prefixes)
	return search
}

func (w *Write) getKeyPrefix(index int) wire.KeyPrefix {
	return wire.NewKeyPrefix(record.GetOffset(w.Records[index].Position))
}

// addRemainingClaims takes one reply. A request without a search, and a server that does not know that field, give RemainingClaims.
func (w *Write) addRemainingClaims(reply *wire.ExtendReply, isPostponed bool) {
	s := w.Search
	if s == nil {
		return
	}
	if s.Claims == nil {
		s.Claims = map[wire.RemainingClaim]bool{}
	}
	s.IsTruncated = s.IsTruncated || len(reply.RemainingClaims) == wire.MaxRemainingClaimCount
	s.IsPostponed = s.IsPostponed || isPostponed
	for _, claim := range reply.RemainingClaims {
		s.addClaim(claim)
	}
	if reply.Found == nil {
		return
	}
	s.IsTruncated = s.IsTruncated || reply.Found.IsTruncated
	for _, found := range reply.Found.Claims {
		rank, _ := slices.BinarySearchFunc(w.order, found.Prefix, func(index int, prefix wire.KeyPrefix) int { return cmp.Compare(w.getKeyPrefix(index), prefix) })
		for ; rank < len(w.order) && w.getKeyPrefix(w.order[rank]) == found.Prefix; rank++ {
			s.addClaim(wire.RemainingClaim{WithdrawnSerial: w.Records[w.order[rank]].Entry.Claim.Serial, Serial: found.Serial, Signature: found.Signature})
		}
	}
}
