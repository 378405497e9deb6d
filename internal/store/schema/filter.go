package schema

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// filterTable has a row for each fingerprint, and filterFullTable the time of store.Filter.GetFullUntil.
	filterTable     table = 'h'
	filterFullTable table = 'j'

	fingerprintSize = (keyfilter.BitCount + 7) / 8
	// deadlinesPerEntry leaves room for the keys whose records have ended within the retention.
	deadlinesPerEntry = 4
)

// filter implements store.Filter. Its Table has the rows whose writes have returned.
type filter struct {
	keyfilter.Table
	database                         kv.Database
	maxIntentCount, maxDeadlineCount int

	mutex sync.Mutex
	// pending has the rows of the updates in flight, which a later update must not lower.
	pending map[keyfilter.Fingerprint]pendingFilterRow
}

type pendingFilterRow struct {
	entry      keyfilter.Entry
	writeCount int
}

// filterWrite is the filter's part of one update.
type filterWrite struct {
	entries   []keyfilter.Entry
	fullUntil int64
}

// GetFilter implements store.Records.
func (r *Records) GetFilter() store.Filter { return &r.filter }

// open loads all rows.
func (f *filter) open(database kv.Database, quota store.Quota) error {
	f.database, f.maxIntentCount, f.maxDeadlineCount = database, cmp.Or(quota.MaxIntents, store.DefaultMaxIntentCount), math.MaxInt
	if quota.MaxEntries > 0 && quota.MaxEntries < math.MaxInt/deadlinesPerEntry {
		f.maxDeadlineCount = max(deadlinesPerEntry*quota.MaxEntries, store.DefaultMaxIntentCount)
	}
	return database.View(func(reader kv.Reader) {
		f.RaiseFullUntil(int64(getCounter(reader, filterFullTable.newKey())))
		for key, value := range kv.ScanPrefix(reader, filterTable.newKey()) {
			entry, isValid := parseFilterRow(key, value)
			if !isValid {
				reader.Fail(fmt.Errorf("stored row %x is corrupt: %w: filter entry %x", key, codec.ErrMalformed, value))
				return
			}
			f.Add(entry)
		}
	})
}

func newFilterKey(fingerprint keyfilter.Fingerprint) []byte {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], uint64(fingerprint))
	return filterTable.newKey(number[len(number)-fingerprintSize:])
}

// encodeFilterValue returns the expiry in seconds, and then the deadline if that is earlier.
func encodeFilterValue(entry keyfilter.Entry) []byte {
	value := binary.BigEndian.AppendUint32(make([]byte, 0, 8), uint32(entry.Expiry/1000))
	if entry.Deadline < entry.Expiry {
		value = binary.BigEndian.AppendUint32(value, uint32(entry.Deadline/1000))
	}
	return value
}

func parseFilterRow(key, value []byte) (entry keyfilter.Entry, isValid bool) {
	if len(key) != 1+fingerprintSize || len(value) != 4 && len(value) != 8 {
		return entry, false
	}
	var number [8]byte
	copy(number[len(number)-fingerprintSize:], key[1:])
	entry.Fingerprint = keyfilter.Fingerprint(binary.BigEndian.Uint64(number[:]))
	entry.Expiry, entry.Deadline = 1000*int64(binary.BigEndian.Uint32(value)), 1000*int64(binary.BigEndian.Uint32(value[len(value)-4:]))
	return entry, entry.Fingerprint <= keyfilter.MaxFingerprint
}

// plan adds to an update the rows that entries raise. finish must follow the update.
func (f *filter) plan(reader kv.Reader, batch *kv.Batch, entries []keyfilter.Entry, fullUntil int64) (write filterWrite) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	deadlineCount, intentCount := f.GetCounts()
	for _, entry := range entries {
		stored := f.Get(entry.Fingerprint)
		merged := stored.Merge(entry)
		if merged == stored {
			continue
		}
		pending := f.pending[entry.Fingerprint]
		merged = merged.Merge(pending.entry)
		isFull := merged.Deadline == 0 && intentCount+len(f.pending) >= f.maxIntentCount || deadlineCount+len(f.pending) >= f.maxDeadlineCount
		if isFull && stored.Expiry == 0 && pending.writeCount == 0 {
			fullUntil = max(fullUntil, merged.Expiry)
			continue
		}
		if f.pending == nil {
			f.pending = make(map[keyfilter.Fingerprint]pendingFilterRow, len(entries))
		}
		f.pending[entry.Fingerprint], write.entries = pendingFilterRow{merged, pending.writeCount + 1}, append(write.entries, merged)
		batch.Set(newFilterKey(entry.Fingerprint), encodeFilterValue(merged))
	}
	if fullUntil > f.GetFullUntil() {
		write.fullUntil = max(fullUntil, int64(getCounter(reader, filterFullTable.newKey())))
		setCounter(batch, filterFullTable.newKey(), uint64(write.fullUntil))
	}
	return write
}

// planDeadlines is plan for the deadlines of records. If a quota has refused them, it adds no fingerprint.
func (f *filter) planDeadlines(reader kv.Reader, batch *kv.Batch, records []record.Record, isRefused bool) filterWrite {
	var entries []keyfilter.Entry
	for i := range records {
		fingerprint := keyfilter.NewFingerprint(records[i].Position)
		if records[i].Deadline != 0 && (!isRefused || f.Get(fingerprint).Deadline != 0) {
			entries = append(slices.Grow(entries, len(records)-i), keyfilter.Entry{Fingerprint: fingerprint, Deadline: records[i].Deadline})
		}
	}
	return f.plan(reader, batch, entries, 0)
}

// finish shows write to reads, unless its update has failed with err.
func (f *filter) finish(write filterWrite, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, entry := range write.entries {
		if err == nil {
			f.Add(entry)
		}
		if pending := f.pending[entry.Fingerprint]; pending.writeCount > 1 {
			f.pending[entry.Fingerprint] = pendingFilterRow{pending.entry, pending.writeCount - 1}
		} else {
			delete(f.pending, entry.Fingerprint)
		}
	}
	if len(f.pending) == 0 {
		f.pending = nil // a map never shrinks
	}
	if err == nil {
		f.RaiseFullUntil(write.fullUntil)
	}
}

func (f *filter) update(entries []keyfilter.Entry, fullUntil int64) error {
	var write filterWrite
	err := f.database.Update(func(reader kv.Reader, batch *kv.Batch) { write = f.plan(reader, batch, entries, fullUntil) })
	f.finish(write, err)
	return err
}

// Merge implements store.Filter.
func (f *filter) Merge(entries []keyfilter.Entry) error { return f.update(entries, 0) }

// MarkFull implements store.Filter.
func (f *filter) MarkFull(expiry int64) error { return f.update(nil, expiry) }

// Expire implements store.Filter. The row of a failed deletion returns at the next start.
func (f *filter) Expire(cutoff int64) (err error) {
	var expired []keyfilter.Fingerprint
	removeExpired := func(_ kv.Reader, batch *kv.Batch) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, fingerprint := range expired {
			if f.pending[fingerprint].writeCount == 0 && f.Remove(fingerprint, cutoff) {
				batch.Delete(newFilterKey(fingerprint))
			}
		}
		expired = expired[:0]
	}
	f.Scan(0, keyfilter.MaxFingerprint, 0, func(entry keyfilter.Entry) bool {
		if entry.Expiry <= cutoff {
			expired = append(expired, entry.Fingerprint)
		}
		if len(expired) == chunkSize {
			err = f.database.Update(removeExpired)
		}
		return err == nil
	})
	if err == nil && len(expired) > 0 {
		err = f.database.Update(removeExpired)
	}
	return err
}
