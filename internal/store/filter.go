package store

import "github.com/wayfern/wayfern/internal/keyfilter"

// DefaultMaxIntentCount is twice the filter entries of a full server, and takes 25 MB.
const DefaultMaxIntentCount = 4 << 20

// Filter is the key filter of one keyspace, which shares its fate with the records.
// Its reads use only memory, never block, and see only durable writes.
type Filter interface {
	// Merge keeps, for each fingerprint, the latest of each time. No quota refuses it: a
	// new entry beyond Quota.MaxIntents is left out, and raises GetFullUntil instead.
	Merge(entries []keyfilter.Entry) error
	// Expire removes the entries that expire at or before cutoff.
	Expire(cutoff int64) error

	// The reads are those of keyfilter.Table.
	Get(fingerprint keyfilter.Fingerprint) keyfilter.Entry
	GetDeadline(fingerprint keyfilter.Fingerprint) int64
	Scan(first, last keyfilter.Fingerprint, cutoff int64, visit func(keyfilter.Entry) bool)
	ComputePart(bounds keyfilter.Range, cutoff int64, salt uint64) keyfilter.Part
	AppendSymbols(symbols *keyfilter.Symbols, bounds keyfilter.Range, cutoff int64, salt uint64)
	GetCounts() (deadlineCount, intentCount int)
	GetFullUntil() int64
}
