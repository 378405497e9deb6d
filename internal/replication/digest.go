package replication

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// seekThreshold is the run of unselected records after which a seek is cheaper
// than reading on.
const seekThreshold = 32

// Scanner visits a set of records within bounds in ascending order of ID, until
// visit returns false. It may block.
type Scanner func(bounds record.Range, visit func(*record.Record) bool) error

// NewSliceScanner scans records, which must be in ascending order of ID.
func NewSliceScanner(records []record.Record) Scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		first := sort.Search(len(records), func(i int) bool {
			id := records[i].ID()
			return bytes.Compare(id[:], bounds.Lower) >= 0
		})
		for i := first; i < len(records) && bounds.Contains(records[i].ID()); i++ {
			if !visit(&records[i]) {
				break
			}
		}
		return nil
	}
}

// newStoreScanner scans the stored records in keys that expire after cutoff.
func newStoreScanner(records store.Records, keys keyspace.Set, cutoff int64) Scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		for hasMore := !keys.IsEmpty(); hasMore; {
			hasMore = false
			missCount := 0
			err := records.Scan(bounds, cutoff, func(r *record.Record) bool {
				if keys.Contains(r.Position) {
					missCount = 0
					return visit(r)
				}
				if missCount++; missCount < seekThreshold {
					return true
				}
				next, exists := keys.FindNext(r.Position)
				bounds.Lower, hasMore = next[:], exists && bounds.Contains(record.NewID(next, record.ClaimID{}))
				return false
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// newRenewalScanner scans the stored records in keys that leases, all of one
// provider, cover.
func newRenewalScanner(records store.Records, keys keyspace.Set, cutoff int64, leases []*record.Lease) Scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		return records.ScanProvider(leases[0].Provider, bounds, cutoff, func(r *record.Record) bool {
			return !keys.Contains(r.Position) || record.FindLease(leases, r.Entry.Claim.ClaimID) == nil || visit(r)
		})
	}
}

// digester hashes records in order. Including the expiry makes a missed renewal
// a difference; a renewal leaves it out, since its leases are in the request.
type digester struct {
	hasExpiry bool
	count     int
	buffer    []byte
}

// digestBlockSize is the input that is hashed at once and replaced by its hash.
const digestBlockSize = 4096

func (d *digester) add(r *record.Record) {
	id := r.ID()
	d.count++
	if d.buffer = append(d.buffer, id[:]...); d.hasExpiry {
		d.buffer = binary.BigEndian.AppendUint64(d.buffer, uint64(r.Lease.Expiry))
	}
	if len(d.buffer) >= digestBlockSize {
		hash := sha256.Sum256(d.buffer)
		d.buffer = append(d.buffer[:0], hash[:]...)
	}
}

// flush returns the digest of the records added since the last flush.
func (d *digester) flush() wire.Digest {
	hash := sha256.Sum256(d.buffer)
	digest := wire.Digest{Count: d.count, Hash: [16]byte(hash[:])}
	d.count, d.buffer = 0, d.buffer[:0]
	return digest
}

func computeDigest(scan Scanner, bounds record.Range, hasExpiry bool) (wire.Digest, error) {
	d := digester{hasExpiry: hasExpiry}
	err := scan(bounds, func(r *record.Record) bool {
		d.add(r)
		return true
	})
	return d.flush(), err
}

// splitRange divides bounds, which hold about count records, into parts of
// equal count. Splitting by count rather than by prefix keeps the depth
// logarithmic when keys cluster or one key has many providers.
func splitRange(scan Scanner, bounds record.Range, count int, hasExpiry bool) ([]wire.Part, error) {
	var parts []wire.Part
	var previous record.ID
	d, partSize := digester{hasExpiry: hasExpiry}, count/wire.MaxSplitCount+1
	lower := bounds.Lower
	err := scan(bounds, func(r *record.Record) bool {
		id := r.ID()
		if d.count >= partSize && len(parts) < wire.MaxSplitCount-1 {
			length := 1
			for id[length-1] == previous[length-1] {
				length++
			}
			upper := bytes.Clone(id[:length])
			parts, lower = append(parts, wire.Part{Range: record.Range{Lower: lower, Upper: upper}, Digest: d.flush()}), upper
		}
		d.add(r)
		previous = id
		return true
	})
	return append(parts, wire.Part{Range: record.Range{Lower: lower, Upper: bounds.Upper}, Digest: d.flush()}), err
}

// leafSize is the number of records below which listing a range costs about
// as much as splitting it.
const leafSize = 32

// maxListedSize keeps a reply within the transport's payload limit of 4 MiB.
const maxListedSize = 3 << 20

// getMaxEncodedSize bounds what records add to a batch, even if no two share a lease.
func getMaxEncodedSize(records []record.Record) (size int) {
	const maxSizeWithoutAddresses = 1024
	for i := range records {
		size += maxSizeWithoutAddresses
		for _, address := range records[i].Lease.Addresses {
			size += len(address)
		}
	}
	return size
}

// answerParts compares the caller's digests with the local records.
func answerParts(scan Scanner, request *wire.Reconcile) (parts []wire.Part, batch record.Batch, err error) {
	var listed []record.Record
	listedSize, hasExpiry := 0, len(request.Leases) == 0
	for _, theirs := range request.Parts {
		maxLeafSize := leafSize
		if theirs.Digest.Count == 0 {
			maxLeafSize = record.MaxBatchSize
		}
		var leaf []record.Record
		d := digester{hasExpiry: hasExpiry}
		if err = scan(theirs.Range, func(r *record.Record) bool {
			if d.add(r); request.WantRecords && d.count <= maxLeafSize {
				leaf = append(leaf, *r)
			}
			return true
		}); err != nil {
			return nil, batch, err
		}
		switch digest, size := d.flush(), getMaxEncodedSize(leaf); {
		case digest == theirs.Digest:
		case digest.Count > maxLeafSize || size > maxListedSize:
			split, err := splitRange(scan, theirs.Range, digest.Count, hasExpiry)
			if parts = append(parts, split...); err != nil {
				return nil, batch, err
			}
		case len(listed)+len(leaf) > record.MaxBatchSize || listedSize+size > maxListedSize:
			parts = append(parts, wire.Part{Range: theirs.Range, Digest: digest}) // left for the next round
		default:
			parts, listed = append(parts, wire.Part{Range: theirs.Range, IsLeaf: true}), append(listed, leaf...)
			listedSize += size
		}
	}
	return parts, record.NewBatch(listed), nil
}
