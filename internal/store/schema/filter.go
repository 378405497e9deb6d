package schema

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// filterLogTable has numbered rows of keyfilter.Entries, whose merge is the filter. A row for each
	// fingerprint would cost an announce as much as its entries do.
	filterLogTable table = 'h'
	// filterFullTable has the time of store.Filter.GetFullUntil, and filterCutoffTable a filterCutoff.
	filterFullTable   table = 'j'
	filterCutoffTable table = 'k'

	// deadlinesPerEntry leaves room for the keys whose records have ended within the retention.
	deadlinesPerEntry = 4
	// maxLogFactor is the logged entries per entry of the filter above which Expire rewrites the log.
	// An announce logs a key twice, for its intent and its deadline.
	maxLogFactor = 3
	// snapshotChunkSize is the entries that a rewrite of the log appends in one update.
	snapshotChunkSize = 16 * chunkSize
)

// filter implements store.Filter. Its Table has the entries whose writes are durable.
type filter struct {
	keyfilter.Table
	database                         *indexedDatabase
	maxIntentCount, maxDeadlineCount int
	// nextRowNumber is used only within updates.
	nextRowNumber uint64
	// loggedCount is about the number of entries in the log.
	loggedCount atomic.Int64
	// expireMutex lets one rewrite of the log run at a time.
	expireMutex sync.Mutex
}

// filterCutoff is the latest Expire that has removed an entry. It ran before the row with rowNumber.
type filterCutoff struct {
	rowNumber uint64
	cutoff    int64
}

func (f *filterCutoff) Code(c *codec.Codec) {
	codec.Uint(c, &f.rowNumber)
	codec.Uint(c, &f.cutoff)
}

func newFilterLogKey(rowNumber uint64) []byte { return filterLogTable.newKey(encodeKeyPart(rowNumber)) }

// GetFilter implements store.Records.
func (r *Records) GetFilter() store.Filter { return &r.filter }

// open replays the log.
func (f *filter) open(database *indexedDatabase, quota store.Quota) error {
	f.database, f.maxIntentCount, f.maxDeadlineCount = database, cmp.Or(quota.MaxIntents, store.DefaultMaxIntentCount), math.MaxInt
	if quota.MaxEntries > 0 && quota.MaxEntries < math.MaxInt/deadlinesPerEntry {
		f.maxDeadlineCount = max(deadlinesPerEntry*quota.MaxEntries, store.DefaultMaxIntentCount)
	}
	return database.View(func(reader kv.Reader) {
		f.RaiseFullUntil(int64(getCounter(reader, filterFullTable.newKey())))
		var expiry filterCutoff
		getRow(reader, filterCutoffTable.newKey(), &expiry)
		f.nextRowNumber = expiry.rowNumber
		loader := &keyfilter.Loader{Table: &f.Table}
		f.replayRows(reader, loader, filterLogTable.newKey(), newFilterLogKey(expiry.rowNumber))
		f.RemoveExpired(expiry.cutoff)
		f.replayRows(reader, loader, newFilterLogKey(expiry.rowNumber), kv.GetPrefixEnd(filterLogTable.newKey()))
	})
}

func (f *filter) replayRows(reader kv.Reader, loader *keyfilter.Loader, lower, upper []byte) {
	defer loader.Flush()
	for key, value := range reader.Scan(lower, upper) {
		var entries keyfilter.Entries
		if f.nextRowNumber = max(f.nextRowNumber, decodeNumberKey(reader, key)+1); !decodeRow(reader, key, value, &entries) {
			return
		}
		loader.Add(entries)
		f.loggedCount.Add(int64(len(entries)))
	}
}

func (f *filter) addLogged(entries keyfilter.Entries) {
	f.Add(entries...)
	f.loggedCount.Add(int64(len(entries)))
}

func (f *filter) appendRows(batch *kv.Batch, entries keyfilter.Entries) {
	for row := range slices.Chunk(entries, chunkSize) {
		batch.Set(newFilterLogKey(f.nextRowNumber), codec.Encode(&row))
		f.nextRowNumber++
	}
}

// plan adds to an update those of entries that raise the filter. It returns what must run once that is durable, or nil. If
// they areLikelyNew it adds all, unless the filter may be full: a merge is idempotent, and the search would cost more than the log.
func (f *filter) plan(reader kv.Reader, batch *kv.Batch, entries []keyfilter.Entry, areLikelyNew bool) (onCommit func()) {
	var fullUntil int64
	raised := keyfilter.Entries(slices.Clone(entries))
	deadlineCount, intentCount := f.GetCounts() // the updates in flight may exceed the limits
	if areLikelyNew && intentCount+len(entries) <= f.maxIntentCount && deadlineCount+len(entries) <= f.maxDeadlineCount {
		for i := range raised {
			raised[i] = raised[i].Merge(raised[i])
		}
	} else {
		raised, fullUntil = f.selectRaised(entries, raised, deadlineCount, intentCount)
	}
	if fullUntil > f.GetFullUntil() {
		fullUntil = max(fullUntil, int64(getCounter(reader, filterFullTable.newKey())))
		setCounter(batch, filterFullTable.newKey(), uint64(fullUntil))
	} else if len(raised) == 0 {
		return nil
	}
	raised.Sort()
	f.appendRows(batch, raised)
	return func() {
		f.addLogged(raised)
		f.RaiseFullUntil(fullUntil)
	}
}

// selectRaised returns the merges of those entries that raise the filter and fit, and the latest expiry of
// those that do not fit. It overwrites allStored, a copy of entries.
func (f *filter) selectRaised(entries, allStored []keyfilter.Entry, deadlineCount, intentCount int) (raised keyfilter.Entries, fullUntil int64) {
	raised = allStored[:0]
	f.GetAll(allStored)
	for i, entry := range entries {
		stored := allStored[i]
		merged := stored.Merge(entry)
		switch {
		case merged == stored:
			continue
		case stored.Expiry != 0:
		case merged.Deadline == 0 && intentCount >= f.maxIntentCount || deadlineCount >= f.maxDeadlineCount:
			fullUntil = max(fullUntil, merged.Expiry)
			continue
		case merged.Deadline == 0:
			intentCount++
		default:
			deadlineCount++
		}
		raised = append(raised, merged)
	}
	return raised, fullUntil
}

// appendDeadlines appends those of records. If a quota has refused them, it adds no new fingerprint.
func (f *filter) appendDeadlines(entries []keyfilter.Entry, records []record.Record, isRefused bool) []keyfilter.Entry {
	for i := range records {
		fingerprint := keyfilter.NewFingerprint(records[i].Position)
		if records[i].Deadline != 0 && (!isRefused || f.GetDeadline(fingerprint) != 0) {
			entries = append(slices.Grow(entries, len(records)-i), keyfilter.Entry{Fingerprint: fingerprint, Deadline: records[i].Deadline})
		}
	}
	return entries
}

// Merge implements store.Filter.
func (f *filter) Merge(entries []keyfilter.Entry) error { return f.merge(entries, false) }

func (f *filter) merge(entries []keyfilter.Entry, areLikelyNew bool) error {
	return f.database.updateWithMemory(func(reader kv.Reader, batch *kv.Batch, _ []pendingChange) *memoryChange {
		return &memoryChange{onCommit: f.plan(reader, batch, entries, areLikelyNew)}
	})
}

// Expire implements store.Filter. After a failure the removed entries return at the next start.
func (f *filter) Expire(cutoff int64) error {
	f.expireMutex.Lock()
	defer f.expireMutex.Unlock()
	hasRemoved := f.RemoveExpired(cutoff)
	if deadlineCount, intentCount := f.GetCounts(); f.loggedCount.Load() > int64(maxLogFactor*max(deadlineCount, intentCount)) {
		return f.rewriteLog()
	}
	if !hasRemoved {
		return nil
	}
	return f.database.Update(func(_ kv.Reader, batch *kv.Batch) {
		batch.Set(filterCutoffTable.newKey(), codec.Encode(&filterCutoff{f.nextRowNumber, cutoff}))
	})
}

// rewriteLog appends the whole Table, and then deletes the earlier rows. A merge is idempotent, so an interruption loses nothing.
func (f *filter) rewriteLog() error {
	var firstKeptKey []byte
	// Once this update has returned, the Table has all earlier rows.
	if err := f.database.Update(func(kv.Reader, *kv.Batch) { firstKeptKey = newFilterLogKey(f.nextRowNumber) }); err != nil {
		return err
	}
	var chunk keyfilter.Entries
	var err error
	replacedCount := f.loggedCount.Load()
	appendChunk := func() {
		err = f.database.Update(func(_ kv.Reader, batch *kv.Batch) { f.appendRows(batch, chunk) })
		f.loggedCount.Add(int64(len(chunk)))
		chunk = chunk[:0]
	}
	f.Scan(0, keyfilter.MaxFingerprint, 0, func(entry keyfilter.Entry) bool {
		if chunk = append(chunk, entry); len(chunk) == snapshotChunkSize {
			appendChunk()
		}
		return err == nil
	})
	if err == nil {
		appendChunk()
	}
	for isDone := false; !isDone && err == nil; {
		err = f.database.Update(func(reader kv.Reader, batch *kv.Batch) {
			for key := range reader.Scan(filterLogTable.newKey(), firstKeptKey) {
				if batch.Delete(slices.Clone(key)); len(*batch) == snapshotChunkSize {
					return
				}
			}
			batch.Delete(filterCutoffTable.newKey())
			isDone = true
		})
	}
	if err == nil {
		f.loggedCount.Add(-replacedCount)
	}
	return err
}
