// Package store defines what peers keep on disk. Every method may block and is
// safe for concurrent use; state machines call them through Host.Offload. A
// method that writes returns only once the write is durable, except Cache.SaveUnsynced.
package store

import (
	"errors"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// ErrQuota refuses a write that would exceed a quota. Nothing is evicted.
var ErrQuota = errors.New("storage quota is full")

// WriterQuotaError is an ErrQuota of one writer or provider. The store has room for others.
type WriterQuotaError struct{ Cause error }

func (e *WriterQuotaError) Error() string { return e.Cause.Error() }
func (e *WriterQuotaError) Unwrap() error { return e.Cause }

// KeyQuotaError is an ErrQuota for a write of which only some keys are full.
type KeyQuotaError struct {
	// Positions is those keys, in ascending order.
	Positions []keyspace.Position
	// Cause describes one of them.
	Cause error
}

func (e *KeyQuotaError) Error() string { return "a key is full: " + e.Cause.Error() }
func (e *KeyQuotaError) Unwrap() error { return e.Cause }

// Quota limits the store of one keyspace. Zero is no limit. Withdrawn entries, and the
// leases that withdrawals add, have room of their own on top. docs/storage.md has the rules.
type Quota struct {
	MaxEntries int
	// MaxEntriesPerWriter binds neither CopyWriter nor RepairWriter.
	MaxEntriesPerWriter int
	// MaxEntriesPerKey limits the entries that a provider itself writes under one key, apart from withdrawn ones.
	MaxEntriesPerKey int
	// MaxLeaseBytes limits all leases, and MaxLeaseBytesPerProvider a provider's
	// when it writes them itself. The last quarter of each is kept for renewals.
	MaxLeaseBytes            int
	MaxLeaseBytesPerProvider int
	// MaxIntents limits the filter entries without a deadline. Zero is DefaultMaxIntentCount.
	MaxIntents int
}

// The writers of records that other holders have accepted. No quota per writer, key or
// provider binds them, since those records must stay copyable.
var (
	// CopyWriter fills a gap in a server's coverage, and may use all of Quota.MaxLeaseBytes.
	CopyWriter = identity.PeerID{}
	// RepairWriter may use the last quarter of it only for entries that are stored already.
	RepairWriter = identity.PeerID{len(identity.PeerID{}) - 1: 1}
)

// Write is a Put of Records, or a Filter.Merge of FilterEntries if it has none.
type Write struct {
	Writer        identity.PeerID
	Records       []record.Record
	FilterEntries []keyfilter.Entry
	// Err is the result.
	Err error
}

// State is one small value that is replaced atomically.
type State interface {
	// LoadState returns nil if nothing was saved.
	LoadState() ([]byte, error)
	SaveState(state []byte) error
}

// Cache is a State whose latest changes can be learned again.
type Cache interface {
	State
	// SaveUnsynced is SaveState without a sync. A crash of the process keeps state. A loss of
	// power may leave an earlier one, but none from before the last SaveState.
	SaveUnsynced(state []byte) error
}

// Records is a server's copies in one keyspace. Reads see only durable writes.
//
// A read gives each entry the stored lease that covers it and outlasts the
// others, and skips the entry if there is none or its Expiry is at or before
// cutoff. That lease may be a withdrawal. Visited records may be retained but not modified. A visit function
// returns false to stop.
type Records interface {
	State
	// Put adds the entries and leases of validated records, and more leases.
	// An entry whose ID exists is left as it is. New entries count against
	// the quota of writer; if they do not all fit, Put fails with ErrQuota and
	// writes only the leases. If those do not fit, it writes nothing but the leases with which
	// RepairWriter replaces stored ones. It omits, without an error, the withdrawn entries of writer
	// that do not fit. It returns the number of new entries. Leases without records, but with
	// thousands of serial ranges, are written in parts, each of which may fail alone.
	Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error)
	// PutPage is Put without its hashing.
	PutPage(writer identity.PeerID, page *Page) (int, error)
	// WriteAll performs writes in any order, and sets their errors. They share one update
	// and its sync, as far as they add records of different providers, written by those.
	WriteAll(writes []*Write)
	// Scan visits the records in bounds in ascending order of ID.
	Scan(bounds record.Range, cutoff int64, visit func(*record.Record) bool) error
	// ScanUnleased is Scan without a read of the leases, which takes most of its time with many providers.
	// A record is valid only during its visit, but its slices may be retained.
	ScanUnleased(bounds record.Range, cutoff int64, visit func(*UnleasedRecord) bool) error
	// ReadPages visits, for each position under prefix that has entries, a page of
	// up to pageSize live records, at most record.MaxPageSize. Up to
	// record.MaxPageWithdrawalCount withdrawn ones follow them, without an Entry.
	// A page may be empty, and is valid only during its visit. Its leases may be those of record.DecodePackedLease.
	//
	// If after is nil and the records do not fit, the page has those with the highest
	// Lease.GetRank, and the rest follow from after = &ClaimID{}. Otherwise it has the claims
	// above after in ascending order, which no renewal between pages changes.
	ReadPages(prefix keyspace.Prefix, after *record.ClaimID, pageSize int, cutoff int64, visit func(page []record.Record, hasMore bool) bool) error
	// PeekIndex appends to the empty buffer the entries whose offset is that of a position under prefix, in
	// ascending order and whatever their expiry. It never blocks, so an event loop may call it. It returns
	// false if they exceed the buffer's capacity, the index is being changed, or the last call has failed.
	PeekIndex(prefix keyspace.Prefix, buffer []IndexEntry) (entries []IndexEntry, isComplete bool)
	// ScanOffsets visits the distinct offsets that have entries and a position under prefix, in ascending
	// order. With a cutoff of 0 or more it omits those whose entries are all expired. Unless the
	// index is pending it uses only memory. visit must not call the store.
	ScanOffsets(prefix keyspace.Prefix, cutoff int64, visit func(offset uint64) bool) error
	// ScanIndex visits what Scan would at the positions in keys whose offset is from first to last, inclusive,
	// in the order of CompareIndexEntries. It uses only memory. A slice is not empty, has all entries of its offsets,
	// and is valid only during its visit. It may show a part of a write that returns meanwhile.
	ScanIndex(keys keyspace.Set, first, last uint64, cutoff int64, visit func([]IndexEntry) bool) error
	// ScanFingerprints visits less of the same entries, in any order, several times as fast. A batch is valid only during its visit.
	ScanFingerprints(keys keyspace.Set, first, last uint64, cutoff int64, visit func(*FingerprintBatch)) error
	// ScanProviderIndex is ScanIndex for all entries of one provider, with or without a lease.
	ScanProviderIndex(provider identity.PeerID, first, last uint64, visit func(*IndexEntry) bool) error
	// ReadIndexed is Scan for the records that have the Offset, Provider, Serial and Fingerprint of one of entries.
	ReadIndexed(entries []IndexEntry, cutoff int64, visit func(*record.Record) bool) error
	// ReadLeases returns the lease that each of entries has now, if any, in no order, and reads no entry.
	ReadLeases(entries []IndexEntry) ([]*record.Lease, error)
	// Replace gives each stored entry that has the ID of one of records the tag and the signature of that record.
	Replace(records []record.Record) error
	// DeleteIndexed removes the entries that ReadIndexed would find, with or without a lease.
	DeleteIndexed(entries []IndexEntry) error
	// HasLease is true only if lease is stored, and for most stored leases that have an entry. It does not block.
	HasLease(lease *record.Lease) bool
	// ListDoubtfulClaims returns the claims of those records that a stored withdrawal may cover, although their own lease is none. It does not block.
	ListDoubtfulClaims(records []record.Record) []record.ClaimID
	// FindWithdrawals returns up to maxCount distinct withdrawals that cover claims, with or without an entry.
	FindWithdrawals(claims []record.ClaimID, maxCount int) ([]*record.Lease, error)
	// ListLongestLeases returns, for up to maxCount address lists of provider, the stored
	// lease that outlasts the others with that list, in descending order of sequence.
	// It omits withdrawals.
	ListLongestLeases(provider identity.PeerID, maxCount int) ([]*record.Lease, error)
	// Delete removes the entries whose position is in keys.
	Delete(keys keyspace.Set) error
	// Expire removes the leases and entries that a read with cutoff would skip.
	// It neither blocks Put for long nor removes what a concurrent Put renews.
	Expire(cutoff int64) error
	// EndBulkLoad says that many writes have ended and the machine has time. The store may start work that makes its reads faster.
	EndBulkLoad()
	// IsIndexPending reports, without blocking, whether the store is still reading its rows after a start. ReadPages,
	// ScanOffsets, FindWithdrawals, the state and the filter work meanwhile. The other blocking methods wait, and PeekIndex returns false.
	IsIndexPending() bool
	// GetFilter returns the key filter. Put merges each record's Deadline into it, in the same commit.
	GetFilter() Filter
	// GetPutCount returns, without blocking, a number that grows when a Put starts and when it ends.
	GetPutCount() uint64
	// GetQuota returns the limits that Put enforces, without blocking.
	GetQuota() Quota
	// IsLeaseQuotaFull reports, without blocking, whether announces have used up their part of MaxLeaseBytes.
	IsLeaseQuotaFull() bool
	// GetQuotaRatio returns, without blocking, the larger of the used shares of MaxEntries and of that part.
	GetQuotaRatio() float64
	// GetCount returns the number of entries without blocking.
	GetCount() int
}
