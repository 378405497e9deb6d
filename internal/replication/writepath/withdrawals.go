package writepath

import (
	"cmp"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

func isWithdrawal(lease *record.Lease) bool { return lease.IsWithdrawal }

// findWithdrawals returns those that override the leases of a request for claims, which it reorders. It blocks.
func (h *WriteHandler) findWithdrawals(claims []record.ClaimID) (wire.Withdrawals, error) {
	if len(claims) == 0 {
		return nil, nil
	}
	slices.SortFunc(claims, record.ClaimID.Compare)
	return h.Records.FindWithdrawals(claims, wire.MaxWithdrawalCount)
}

// extendedEntries takes a provider's entries in ascending order of ID, each with the lease that an Extend has for it.
type extendedEntries struct {
	// search is that of the request. found has its entries, up to one more than a reply takes.
	search *wire.ClaimSearch
	found  []store.IndexEntry
	// overridden has the claims under an ordinary lease that a stored withdrawal covers.
	overridden []record.ClaimID
	// sharedKeys has a withdrawn entry for each key that has a live one without a lease in the request too. It is empty with a search.
	sharedKeys []store.IndexEntry

	// offset is that of the last entry. withdrawn is an entry there if hasWithdrawn.
	offset                     uint64
	withdrawn                  store.IndexEntry
	hasWithdrawn, hasUncovered bool
}

// add takes nil for an entry that the request does not cover.
func (e *extendedEntries) add(entry *store.IndexEntry, claim record.ClaimID, lease *record.Lease) {
	if entry.Offset != e.offset {
		e.offset, e.hasWithdrawn, e.hasUncovered = entry.Offset, false, false
	}
	wasShared := e.hasWithdrawn && e.hasUncovered
	switch {
	case lease == nil && entry.IsWithdrawn:
	case lease == nil && e.search != nil:
		if len(e.found) <= wire.MaxRemainingClaimCount && isSearched(e.search, entry) {
			e.found = append(e.found, *entry)
		}
	case lease == nil:
		e.hasUncovered = true
	case lease.IsWithdrawal:
		e.withdrawn, e.hasWithdrawn = *entry, true
	case entry.IsWithdrawn:
		e.overridden = append(e.overridden, claim)
	}
	if e.hasWithdrawn && e.hasUncovered && !wasShared {
		e.sharedKeys = append(e.sharedKeys, e.withdrawn)
	}
}

func isSearched(search *wire.ClaimSearch, entry *store.IndexEntry) bool {
	_, hasPrefix := slices.BinarySearch(search.Prefixes, wire.NewKeyPrefix(entry.Offset))
	return hasPrefix && (entry.Serial < search.Skipped.First || entry.Serial > search.Skipped.Last)
}

// readFoundClaims returns nil if there are no entries. It blocks.
func (h *WriteHandler) readFoundClaims(entries []store.IndexEntry) (*wire.FoundClaims, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	found := &wire.FoundClaims{IsTruncated: len(entries) > wire.MaxRemainingClaimCount}
	return found, h.Records.ReadIndexed(entries, 0, func(r *record.Record) bool {
		claim := &r.Entry.Claim
		found.Claims = append(found.Claims, wire.FoundClaim{Prefix: wire.NewKeyPrefix(record.GetOffset(r.Position)), Serial: claim.Serial, Signature: claim.Signature})
		return len(found.Claims) < wire.MaxRemainingClaimCount
	})
}

// listRemainingClaims returns the live claims that have the key and the provider of one of withdrawn. It blocks.
func (h *WriteHandler) listRemainingClaims(withdrawn []store.IndexEntry) (claims []wire.RemainingClaim, err error) {
	if len(withdrawn) == 0 {
		return nil, nil
	}
	readErr := h.Records.ReadIndexed(withdrawn, 0, func(ended *record.Record) bool {
		err = h.scanLiveRecords(ended.Position, ended.Entry.Claim.Provider, func(r *record.Record) {
			claims = append(claims, wire.RemainingClaim{WithdrawnSerial: ended.Entry.Claim.Serial, Serial: r.Entry.Claim.Serial, Signature: r.Entry.Claim.Signature})
		})
		return err == nil && len(claims) < wire.MaxRemainingClaimCount
	})
	return claims[:min(len(claims), wire.MaxRemainingClaimCount)], cmp.Or(err, readErr)
}

// scanLiveRecords visits the records of provider at position that have no withdrawal. It blocks.
func (h *WriteHandler) scanLiveRecords(position keyspace.Position, provider identity.PeerID, visit func(*record.Record)) error {
	lower, upper := record.NewID(position, record.ClaimID{Provider: provider}), record.NewID(position, record.ClaimID{Provider: provider, Serial: math.MaxUint64})
	return h.Records.Scan(record.Range{Lower: lower[:], Upper: upper[:]}, 0, func(r *record.Record) bool {
		if !r.Lease.IsWithdrawal {
			visit(r)
		}
		return true
	})
}
