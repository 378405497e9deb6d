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

// Selection is the records that one side of a session compares.
type Selection struct {
	scan scanner
	// summarize is nil in a renewal. Its digests omit the expiries, since its
	// leases are in the request; elsewhere they make a missed renewal a difference.
	summarize func(record.Range) (record.Summary, error)
}

// NewSelection selects a writer's own records, in ascending order of ID.
func NewSelection(records []record.Record) Selection {
	return Selection{scan: newSliceScanner(records)}
}

// newStoreSelection selects the stored records in keys that expire after cutoff.
func newStoreSelection(records store.Records, keys keyspace.Set, cutoff int64) Selection {
	return Selection{
		scan:      newStoreScanner(records, keys, cutoff),
		summarize: func(bounds record.Range) (record.Summary, error) { return records.Summarize(keys, bounds, cutoff) },
	}
}

func (s Selection) addToSummary(summary *record.Summary, r *record.Record) {
	if s.summarize == nil {
		summary.Add(record.NewItem(new(r.ID()), 0))
	} else {
		summary.Add(record.NewItem(new(r.ID()), r.Lease.Expiry))
	}
}

func newPart(bounds record.Range, summary record.Summary) wire.Part {
	return wire.Part{Range: bounds, Digest: wire.Digest{Count: summary.Count, Hash: summary.ComputeHash()}}
}

func (s Selection) describe(bounds record.Range) (part wire.Part, err error) {
	var summary record.Summary
	if s.summarize != nil {
		summary, err = s.summarize(bounds)
	} else {
		err = s.scan(bounds, func(r *record.Record) bool {
			s.addToSummary(&summary, r)
			return true
		})
	}
	return newPart(bounds, summary), err
}

// split divides a range into parts. A large one is divided by position, which
// cached summaries answer without a scan.
func (s Selection) split(whole wire.Part) (parts []wire.Part, err error) {
	getWord := func(bound []byte) uint64 {
		return binary.BigEndian.Uint64(append(slices.Clip(bound), make([]byte, 8)...))
	}
	first, last := getWord(whole.Range.Lower), getWord(whole.Range.Upper)-1 // an empty Upper wraps around
	if s.summarize == nil || whole.Digest.Count <= leafSize*wire.MaxSplitCount || last < first || last-first < wire.MaxSplitCount ||
		len(whole.Range.Upper) > 0 && last == math.MaxUint64 {
		return s.splitByCount(whole)
	}
	lower, step := whole.Range.Lower, (last-first-(wire.MaxSplitCount-1))/wire.MaxSplitCount+1
	for i := uint64(1); i <= wire.MaxSplitCount && err == nil; i++ {
		upper := whole.Range.Upper
		if i < wire.MaxSplitCount {
			upper = bytes.TrimRight(binary.BigEndian.AppendUint64(nil, first+i*step), "\x00")
		}
		var part wire.Part
		part, err = s.describe(record.Range{Lower: lower, Upper: upper})
		parts, lower = append(parts, part), upper
	}
	return parts, err
}

// splitByCount makes parts of equal count, which also works within one key that
// has many providers.
func (s Selection) splitByCount(whole wire.Part) ([]wire.Part, error) {
	var parts []wire.Part
	var previous record.ID
	var summary record.Summary
	lower, partSize := whole.Range.Lower, whole.Digest.Count/wire.MaxSplitCount+1
	err := s.scan(whole.Range, func(r *record.Record) bool {
		id := r.ID()
		if summary.Count >= partSize && len(parts) < wire.MaxSplitCount-1 {
			length := 1
			for id[length-1] == previous[length-1] {
				length++
			}
			upper := bytes.Clone(id[:length])
			parts, lower, summary = append(parts, newPart(record.Range{Lower: lower, Upper: upper}, summary)), upper, record.Summary{}
		}
		s.addToSummary(&summary, r)
		previous = id
		return true
	})
	return append(parts, newPart(record.Range{Lower: lower, Upper: whole.Range.Upper}, summary)), err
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
func answerParts(local Selection, request *wire.Reconcile) (parts []wire.Part, batch record.Batch, err error) {
	var listed []record.Record
	listedSize := 0
	for _, theirs := range request.Parts {
		ours, err := local.describe(theirs.Range)
		if err != nil {
			return nil, batch, err
		}
		if ours.Digest == theirs.Digest {
			continue
		}
		maxLeafSize := leafSize
		if theirs.Digest.Count == 0 {
			maxLeafSize = record.MaxBatchSize
		}
		var leaf []record.Record
		if request.NeedsRecords && ours.Digest.Count <= maxLeafSize {
			err = local.scan(theirs.Range, func(r *record.Record) bool {
				leaf = append(leaf, *r)
				return len(leaf) <= maxLeafSize // writes may have arrived since the digest
			})
		}
		switch size := getMaxEncodedSize(leaf); {
		case err != nil:
		case max(ours.Digest.Count, len(leaf)) > maxLeafSize || size > maxListedSize:
			var split []wire.Part
			split, err = local.split(ours)
			parts = append(parts, split...)
		case len(listed)+len(leaf) > record.MaxBatchSize || listedSize+size > maxListedSize:
			parts = append(parts, ours) // left for the next round
		default:
			parts, listed = append(parts, wire.Part{Range: theirs.Range, IsLeaf: true}), append(listed, leaf...)
			listedSize += size
		}
		if err != nil {
			return nil, batch, err
		}
	}
	return parts, record.NewBatch(listed), nil
}
