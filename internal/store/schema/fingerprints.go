package schema

import (
	"cmp"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// ScanFingerprints implements store.Records.
func (r *Records) ScanFingerprints(keys keyspace.Set, first, last uint64, cutoff int64, visit func(*store.FingerprintBatch)) error {
	var partialRanges []keyspace.WordRange
	err := r.indexed.viewIndex(func(kv.Reader) {
		scan := r.indexed.index.NewFingerprintScan(cutoff)
		defer scan.Close()
		for offsets := range keys.ScanWordRanges(first, last, 64) {
			if !offsets.IsPartial {
				scan.VisitRange(offsets.First, offsets.Last, visit)
			} else if _, isEmpty := r.indexed.index.Peek(offsets.First, offsets.Last, nil); !isEmpty { // a faulty server's keys can have thousands
				partialRanges = append(partialRanges, offsets)
			}
		}
	})
	for _, offsets := range partialRanges {
		err = cmp.Or(err, r.ScanIndex(keys, offsets.First, offsets.Last, cutoff, func(entries []store.IndexEntry) bool {
			visit(store.NewFingerprintBatch(entries))
			return true
		}))
	}
	return err
}
