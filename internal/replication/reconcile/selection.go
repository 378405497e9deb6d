package reconcile

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/summary"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSkippedCount is the run of unneeded records after which a seek is cheaper
// than reading on.
const maxSkippedCount = 16

// Selection is the stored records in keys, outside hiddenKeys, that expire after
// cutoff. Its methods block.
type Selection struct {
	records          store.Records
	Keys, hiddenKeys keyspace.Set
	cutoff           int64
}

// NewSelection returns the records in keys that expire after cutoff, without the retained ones.
func (rc *Reconciler) NewSelection(keys keyspace.Set, cutoff int64) Selection {
	return Selection{rc.Records, keys, rc.GetHiddenKeys(), cutoff}
}

// Scan visits the records in bounds in ascending order of ID, until visit returns false.
func (s Selection) Scan(bounds record.Range, visit func(*record.Record) bool) error {
	keys := s.Keys.Subtract(s.hiddenKeys)
	for hasMore := !keys.IsEmpty(); hasMore; {
		hasMore = false
		missCount := 0
		err := s.records.Scan(bounds, s.cutoff, func(r *record.Record) bool {
			if keys.Contains(r.Position) {
				missCount = 0
				return visit(r)
			}
			if missCount++; missCount < maxSkippedCount {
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

func (s Selection) newSummaryReader() *summary.Reader {
	return s.records.NewSummaryReader(s.Keys.Subtract(s.hiddenKeys), s.cutoff)
}

func newDigest(total record.Summary) wire.Digest {
	if total.Count == 0 {
		return wire.Digest{}
	}
	return wire.Digest{Count: total.Count, Hash: total.ComputeHash()}
}

func computeDigest(summaries *summary.Reader, bounds record.Range) (wire.Digest, error) {
	total, err := summaries.Summarize(bounds)
	return newDigest(total), err
}

// appendRecords adds the records of the needed ones of items, which were listed
// in bounds, until page has maxCount records.
func (s Selection) appendRecords(page []record.Record, bounds record.Range, items []record.Item, isNeeded []bool, maxCount int) ([]record.Record, error) {
	for index := 0; index < len(items) && len(page) < maxCount; index++ {
		if !isNeeded[index] {
			continue
		}
		first, hashes := index, map[[16]byte]bool{}
		for i := first; i < len(items) && (i-index <= maxSkippedCount || items[i].Position == items[index].Position); i++ {
			if isNeeded[i] {
				index, hashes[items[i].Hash] = i, true
			}
		}
		run := record.NewWordRange(items[first].Position, items[index].Position)
		remainingCount := len(hashes)
		err := s.Scan(bounds.Intersect(run), func(r *record.Record) bool {
			if hashes[record.NewItem(new(r.ID()), 0).Hash] {
				page, remainingCount = append(page, *r), remainingCount-1
			}
			return remainingCount > 0 && len(page) < maxCount
		})
		if err != nil {
			return nil, err
		}
	}
	return page, nil
}

// split returns the bounds between partCount parts of a range that has
// recordCount records. It divides by position, which cached
// summaries answer without a scan.
func (s Selection) split(whole record.Range, recordCount, partCount int) (bounds [][]byte, err error) {
	getWord := func(bound []byte) uint64 {
		return binary.BigEndian.Uint64(append(slices.Clip(bound), make([]byte, 8)...))
	}
	first, last := getWord(whole.Lower), getWord(whole.Upper)-1 // an empty Upper wraps around
	if last < first || last-first < maxSplitCount || len(whole.Upper) > 0 && last == math.MaxUint64 {
		return s.splitByCount(whole, recordCount/partCount+1, partCount)
	}
	step := (last-first-uint64(partCount-1))/uint64(partCount) + 1
	for i := 1; i < partCount; i++ {
		bounds = append(bounds, record.NewWordRange(first+uint64(i)*step, last).Lower)
	}
	return bounds, nil
}

// splitByCount makes parts of partSize records, which also works within one key
// that has many providers.
func (s Selection) splitByCount(whole record.Range, partSize, partCount int) (bounds [][]byte, err error) {
	var previous record.ID
	count := 0
	err = s.Scan(whole, func(r *record.Record) bool {
		id := r.ID()
		if count == partSize {
			length := 1
			for id[length-1] == previous[length-1] {
				length++
			}
			bounds, count = append(bounds, bytes.Clone(id[:length])), 0
		}
		previous, count = id, count+1
		return len(bounds) < partCount-1
	})
	return bounds, err
}

// CountRecords passes done the unexpired records in keys, hidden ones included.
func (rc *Reconciler) CountRecords(keys keyspace.Set, done func(count int, err error)) {
	counted := Selection{records: rc.Records, Keys: keys, cutoff: rc.Router.GetRetentionCutoff()}
	var digest wire.Digest
	rc.readSummaries(func() (err error) {
		digest, err = computeDigest(counted.newSummaryReader(), record.Range{})
		return err
	}, func(err error) { done(digest.Count, err) })
}
