package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// streamBufferSize is the keys and tags of about 100 entries, which share an allocation.
const streamBufferSize = 4096

// ScanUnleased implements store.Records.
func (r *Records) ScanUnleased(bounds record.Range, cutoff int64, visit func(*store.UnleasedRecord) bool) error {
	lower, upper, isExact := newKeyBounds(entryTable.newKey(), bounds, sharedIDSize)
	return r.view(func(leases *leaseReader) {
		var found store.UnleasedRecord
		var buffer []byte
		for key, data := range leases.Scan(lower, upper) {
			id := parseEntryKey(key)
			described, exists := leases.index.FindLease(id.getIndexKey())
			// Only the lease has the whole provider, on which a long bound may depend.
			if isAtBound := !isExact && (bytes.HasPrefix(bounds.Lower, id[:sharedIDSize]) || bytes.HasPrefix(bounds.Upper, id[:sharedIDSize])); isAtBound || !exists {
				lease := leases.findLease(&id)
				if lease == nil || !bounds.Contains(id.expand(lease.Provider)) {
					continue
				}
				described.Expiry, described.Digest, described.FirstSerial = lease.Expiry, lease.ComputeDigest(), lease.Serials[0].First
			}
			if described.Expiry <= cutoff {
				continue
			}
			value, isValid := parseEntryValue(leases.Reader, key, data)
			if !isValid {
				return
			}
			if cap(buffer)-len(buffer) < record.MaxMultihashLength+len(record.Tag{}) {
				buffer = make([]byte, 0, streamBufferSize)
			}
			found = store.UnleasedRecord{Record: value.newRecord(&id, &noLease, &buffer), Provider: id.getProvider(), LeaseDigest: described.Digest, FirstSerial: described.FirstSerial}
			if found.Lease = nil; !visit(&found) {
				return
			}
		}
	})
}

// ReadLeases implements store.Records. It reads them in the order of their rows.
func (r *Records) ReadLeases(entries []store.IndexEntry) (found []*record.Lease, err error) {
	entries = slices.SortedFunc(slices.Values(entries), func(a, b store.IndexEntry) int {
		return cmp.Or(bytes.Compare(a.Provider[:], b.Provider[:]), cmp.Compare(a.Serial, b.Serial))
	})
	err = r.view(func(leases *leaseReader) {
		var id entryID
		for i := range entries {
			binary.BigEndian.PutUint64(id[:], entries[i].Offset)
			binary.BigEndian.AppendUint64(append(id[:positionSize], entries[i].Provider[:]...), entries[i].Serial)
			if lease := leases.findLease(&id); lease != nil {
				found = append(found, lease)
			}
		}
	})
	return found, err
}

// noLease gives a record a zero provider.
var noLease record.Lease
