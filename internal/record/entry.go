package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Entry is a claim under a key, in the form of one scheme.
type Entry struct {
	// Key is the multihash in v1, and its second hash in v2.
	Key []byte
	// Tag is empty in v1, where it follows from Key.
	Tag   []byte
	Claim Claim
}

// Code implements codec.Value, as for the first entry of a batch without a lease.
func (entry *Entry) Code(c *codec.Codec) { entry.codeAfter(c, ClaimID{}, &providerCodes{}) }

// The codes of an entry's provider. firstLeaseProviderCode+i is the provider of the batch's lease i.
const (
	previousProviderCode = iota
	explicitProviderCode
	firstLeaseProviderCode
)

// providerCodes names the providers of a batch's entries by its leases.
type providerCodes struct {
	leases []*Lease
	// codes is built on first use, since a batch of one provider needs none.
	codes map[identity.PeerID]int
}

func (p *providerCodes) findCode(provider identity.PeerID) int {
	if p.codes == nil {
		p.codes = make(map[identity.PeerID]int, len(p.leases))
		for index, lease := range slices.Backward(p.leases) {
			p.codes[lease.Provider] = firstLeaseProviderCode + index
		}
	}
	return max(p.codes[provider], explicitProviderCode)
}

// codeAfter omits the provider if previous or a lease has the same, and codes the serial relative to that
// of previous or, if a lease names the provider, to its first one.
func (entry *Entry) codeAfter(c *codec.Codec, previous ClaimID, providers *providerCodes) {
	codec.Bytes(c, &entry.Key, MaxMultihashLength)
	codec.Bytes(c, &entry.Tag, len(Tag{}))
	id, providerCode := entry.Claim.ClaimID, previousProviderCode
	if c.IsEncoding() && id.Provider != previous.Provider {
		providerCode = providers.findCode(id.Provider)
	}
	switch codec.Uint(c, &providerCode); {
	case providerCode == previousProviderCode:
	case providerCode == explicitProviderCode:
		id.Provider.Code(c)
		previous.Provider = id.Provider
	case providerCode-firstLeaseProviderCode < len(providers.leases):
		previous = providers.leases[providerCode-firstLeaseProviderCode].getFirstClaimID()
	default:
		c.Fail("an entry names the provider of lease %d, but the batch has %d leases", providerCode-firstLeaseProviderCode, len(providers.leases))
	}
	if serial := codeRelative(c, id.Serial, previous.Serial); c.IsDecoding() {
		entry.Claim.ClaimID = ClaimID{previous.Provider, serial}
	}
	c.Fixed(entry.Claim.Signature[:])
}

// getFirstClaimID returns zeros for a nil lease, and serial 0 for one without serials.
func (lease *Lease) getFirstClaimID() ClaimID {
	if lease == nil {
		return ClaimID{}
	}
	if len(lease.Serials) == 0 {
		return ClaimID{Provider: lease.Provider}
	}
	return ClaimID{lease.Provider, lease.Serials[0].First}
}

// Record is an entry with its position and its longest lease.
type Record struct {
	Position keyspace.Position
	Entry    Entry
	Lease    *Lease
	// Deadline is the time, in Unix milliseconds, until which a majority of the key's replicas have
	// synced a filter entry for it, or 0 if unknown. It is unsigned, and holds for one keyspace.
	Deadline int64
}

// ID identifies and orders the records of a keyspace: position, provider and
// big-endian serial.
type ID [len(keyspace.Position{}) + len(identity.PeerID{}) + 8]byte

// NewID returns the identifier of a claim at position.
func NewID(position keyspace.Position, claim ClaimID) (id ID) {
	binary.BigEndian.AppendUint64(append(append(id[:0], position[:]...), claim.Provider[:]...), claim.Serial)
	return id
}

// GetClaimID returns the provider and the serial.
func (id *ID) GetClaimID() ClaimID {
	return ClaimID{Provider: identity.PeerID(id[len(keyspace.Position{}):]), Serial: binary.BigEndian.Uint64(id[len(id)-8:])}
}

// ID returns the record's identifier.
func (r *Record) ID() ID { return NewID(r.Position, r.Entry.Claim.ClaimID) }

// Range is the IDs from Lower, inclusive, to Upper, exclusive, compared as
// byte strings. An empty Upper is unbounded, so the zero value is every ID.
type Range struct{ Lower, Upper []byte }

// NewPrefixRange returns the IDs whose position is under prefix.
func NewPrefixRange(prefix keyspace.Prefix) Range {
	first := prefix.First()
	r := Range{Lower: bytes.TrimRight(first[:], "\x00")}
	if successor, exists := prefix.Successor(); exists {
		r.Upper = bytes.TrimRight(successor[:], "\x00")
	}
	return r
}

// Contains reports whether id is in the range.
func (r Range) Contains(id ID) bool {
	return bytes.Compare(r.Lower, id[:]) <= 0 && (len(r.Upper) == 0 || bytes.Compare(id[:], r.Upper) < 0)
}

// Code implements codec.Value.
func (r *Range) Code(c *codec.Codec) {
	codec.Bytes(c, &r.Lower, len(ID{})+1)
	codec.Bytes(c, &r.Upper, len(ID{})+1)
}

// MaxBatchSize is the highest number of entries in a batch.
const MaxBatchSize = 1024

// Batch is records as they travel between peers, with each lease sent once.
type Batch struct {
	Entries []Entry
	Leases  []*Lease
	// Deadlines has the Record.Deadline of the first entries. That of the others is 0.
	Deadlines []int64
}

// NewBatch packs at most MaxBatchSize records.
func NewBatch(records []Record) Batch {
	batch := NewUnleasedBatch(records)
	batch.Leases = CollectLeases(records)
	return batch
}

// NewUnleasedBatch packs the entries and deadlines of records.
func NewUnleasedBatch(records []Record) Batch {
	batch := Batch{Entries: slices.Grow([]Entry(nil), len(records)), Deadlines: collectDeadlines(records)}
	for i := range records {
		batch.Entries = append(batch.Entries, records[i].Entry)
	}
	return batch
}

// CollectLeases returns the distinct leases of records, and then those of others.
func CollectLeases(records []Record, others ...*Lease) (leases []*Lease) {
	// A faulty provider can sign several leases with one sequence number.
	seen := map[LeaseID][]*Lease{}
	add := func(lease *Lease) {
		if !slices.ContainsFunc(seen[lease.ID()], func(other *Lease) bool {
			return lease == other || lease.Signature == other.Signature && lease.Expiry == other.Expiry && slices.Equal(lease.Serials, other.Serials)
		}) {
			seen[lease.ID()], leases = append(seen[lease.ID()], lease), append(leases, lease)
		}
	}
	for i := range records {
		add(records[i].Lease)
	}
	for _, lease := range others {
		add(lease)
	}
	return leases
}

// CompareRecords orders records by ID.
func CompareRecords(a, b Record) int {
	return cmp.Or(a.Position.Compare(b.Position), a.Entry.Claim.Compare(b.Entry.Claim.ClaimID))
}

// Code implements codec.Value. The first entry is relative to the first lease.
func (batch *Batch) Code(c *codec.Codec) { batch.CodeUpTo(c, MaxBatchSize) }

// CodeUpTo is Code for a batch of up to maxEntryCount entries.
func (batch *Batch) CodeUpTo(c *codec.Codec, maxEntryCount int) {
	var previous ClaimID
	codec.Pointers(c, &batch.Leases, MaxBatchSize)
	if len(batch.Leases) > 0 {
		previous = batch.Leases[0].getFirstClaimID()
	}
	providers := providerCodes{leases: batch.Leases}
	codec.SliceFunc(c, &batch.Entries, maxEntryCount, func(entry *Entry) {
		entry.codeAfter(c, previous, &providers)
		previous = entry.Claim.ClaimID
	})
	batch.codeDeadlines(c, maxEntryCount)
}
