package replication

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSkippedCount is the run of unneeded items after which a seek is cheaper
// than reading on.
const maxSkippedCount = 8

// Selection is the records that one side of a session compares. Its methods block.
type Selection struct {
	scan scanner
	// records is nil in a renewal. Its items omit the expiries, since its leases
	// are in the request; elsewhere they make a missed renewal a difference.
	records store.Records
	keys    keyspace.Set
	cutoff  int64
}

// NewSelection selects a writer's own records, in ascending order of ID.
func NewSelection(records []record.Record) Selection {
	return Selection{scan: newSliceScanner(records)}
}

// newStoreSelection selects the stored records in keys that expire after cutoff.
func newStoreSelection(records store.Records, keys keyspace.Set, cutoff int64) Selection {
	return Selection{scan: newStoreScanner(records, keys, cutoff), records: records, keys: keys, cutoff: cutoff}
}

func (s Selection) computeDigest(bounds record.Range) (digest wire.Digest, err error) {
	var summary record.Summary
	if s.records != nil {
		summary, err = s.records.Summarize(s.keys, bounds, s.cutoff)
	} else {
		err = s.scan(bounds, func(r *record.Record) bool {
			summary.Add(record.NewItem(new(r.ID()), 0))
			return true
		})
	}
	if summary.Count > 0 {
		digest = wire.Digest{Count: summary.Count, Hash: summary.ComputeHash()}
	}
	return digest, err
}

func (s Selection) listItems(bounds record.Range, maxCount int) (items []record.Item, err error) {
	if s.records != nil {
		return s.records.ListItems(s.keys, bounds, s.cutoff, maxCount)
	}
	err = s.scan(bounds, func(r *record.Record) bool {
		items = append(items, record.NewItem(new(r.ID()), 0))
		return len(items) < maxCount
	})
	return items, err
}

// newBound returns the lowest ID whose first 64 bits are word.
func newBound(word uint64) []byte {
	return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, word), "\x00")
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
		run := record.Range{Lower: newBound(items[first].Position), Upper: newBound(items[index].Position + 1)} // 0 is unbounded
		remainingCount := len(hashes)
		err := s.scan(bounds.Intersect(run), func(r *record.Record) bool {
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
// recordCount records. A store's range is divided by position, which cached
// summaries answer without a scan.
func (s Selection) split(whole record.Range, recordCount, partCount int) (bounds [][]byte, err error) {
	getWord := func(bound []byte) uint64 {
		return binary.BigEndian.Uint64(append(slices.Clip(bound), make([]byte, 8)...))
	}
	first, last := getWord(whole.Lower), getWord(whole.Upper)-1 // an empty Upper wraps around
	if s.records == nil || last < first || last-first < maxSplitCount || len(whole.Upper) > 0 && last == math.MaxUint64 {
		return s.splitByCount(whole, recordCount/partCount+1, partCount)
	}
	step := (last-first-uint64(partCount-1))/uint64(partCount) + 1
	for i := 1; i < partCount; i++ {
		bounds = append(bounds, newBound(first+uint64(i)*step))
	}
	return bounds, nil
}

// splitByCount makes parts of partSize records, which also works within one key
// that has many providers.
func (s Selection) splitByCount(whole record.Range, partSize, partCount int) (bounds [][]byte, err error) {
	var previous record.ID
	count := 0
	err = s.scan(whole, func(r *record.Record) bool {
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
