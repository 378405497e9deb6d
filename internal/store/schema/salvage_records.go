package schema

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// RecordSalvage copies the rows of a damaged record store to another store. Entries never change, and leases
// and filter entries are merged, so it needs no order and ignores deletions. Like a backup, the result may
// have expired or handed-off records. It skips what does not decode, and entries whose leases are lost.
type RecordSalvage struct {
	target *Records
	// decoded has every collected lease.
	decoded map[digest]*record.Lease
	// leases and providers are built for the first entry.
	leases    record.LeaseIndex
	providers map[providerKey]identity.PeerID
	pending   []record.Record
}

// NewRecordSalvage takes a target without a quota. Pass every row to CollectLeases, and then to CopyRow.
func NewRecordSalvage(target *Records) *RecordSalvage {
	return &RecordSalvage{target: target, decoded: map[digest]*record.Lease{}}
}

// rowlessReader lets a row be decoded by itself.
type rowlessReader struct {
	kv.Reader
	err error
}

func (r *rowlessReader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *rowlessReader) Err() error { return r.err }

// CollectLeases reports whether mutation sets a row of leases.
func (s *RecordSalvage) CollectLeases(mutation kv.Mutation) bool {
	if mutation.IsDeletion || len(mutation.Key) == 0 {
		return false
	}
	var leases []*storedLease
	switch value := bytes.Clone(mutation.Value); table(mutation.Key[0]) {
	case sharedLeaseTable:
		leases = append(leases, decodeStoredLease(value, false))
	case leaseTable:
		leases = listUnsharedLeases(mutation.Key, value)
	default:
		return false
	}
	for _, lease := range leases {
		if lease != nil && len(lease.Serials) > 0 {
			s.decoded[lease.digest] = &lease.Lease
		}
	}
	return true
}

// listUnsharedLeases returns the leases of a row in leaseTable. Invalid ones are nil, and shared ones may appear without serials.
func listUnsharedLeases(key, value []byte) (leases []*storedLease) {
	if indexed, isIndexed := parseIndexedRow(&rowlessReader{}, key, value); isIndexed {
		for index := range indexed.getLeaseCount() {
			if start, end := indexed.getEncodingBounds(index); start < end && int(end) <= len(indexed.encodings) {
				leases = append(leases, decodeStoredLease(indexed.encodings[start:end], false))
			}
		}
		return leases
	}
	var row leaseRow
	if codec.Decode(value, &row) != nil {
		return nil
	}
	return row.leases
}

// CopyRow copies an entry or a row of the key filter. Flush must follow.
func (s *RecordSalvage) CopyRow(mutation kv.Mutation) error {
	switch {
	case mutation.IsDeletion || len(mutation.Key) == 0:
	case table(mutation.Key[0]) == filterLogTable:
		var entries keyfilter.Entries
		if codec.Decode(mutation.Value, &entries) == nil {
			return s.target.GetFilter().Merge(entries)
		}
	case table(mutation.Key[0]) == entryTable && len(mutation.Key) == entryKeySize:
		id := parseEntryKey(mutation.Key)
		value, isValid := parseEntryValue(&rowlessReader{}, mutation.Key, mutation.Value)
		if lease := s.findLease(&id); isValid && lease != nil {
			s.pending = append(s.pending, *value.newRetainedRecord(&id, lease))
		}
		if len(s.pending) == chunkSize {
			return s.Flush()
		}
	}
	return nil
}

func (s *RecordSalvage) findLease(id *entryID) *record.Lease {
	if s.leases == nil {
		var all []*record.Lease
		s.providers = map[providerKey]identity.PeerID{}
		for _, lease := range s.decoded {
			all, s.providers[record.NewProviderKey(lease.Provider)] = append(all, lease), lease.Provider
		}
		s.leases = record.NewLeaseIndex(all)
	}
	return s.leases.Find(record.ClaimID{Provider: s.providers[id.getProvider()], Serial: id.getSerial()})
}

// Flush makes the copied rows durable.
func (s *RecordSalvage) Flush() error {
	_, err := s.target.Put(store.CopyWriter, s.pending, nil)
	s.pending = nil
	return err
}
