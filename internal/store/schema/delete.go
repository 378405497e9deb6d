package schema

import (
	"iter"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Delete implements store.Records. It is not atomic: a crash may leave some of
// the entries.
func (r *Records) Delete(keys keyspace.Set) error {
	defer r.rankings.invalidate()
	return updateInChunks(r,
		func(leases *leaseReader) iter.Seq[entryID] { return findEntries(leases.Reader, keys) },
		(*transaction).deleteEntry,
	)
}

// findEntries yields the entries whose position is in keys, and seeks past the others.
func findEntries(reader kv.Reader, keys keyspace.Set) iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		for start, hasMore := keys.FindNext(keyspace.Position{}); hasMore; {
			hasMore = false
			for key := range reader.Scan(entryTable.newKey(start[:]), kv.GetPrefixEnd(entryTable.newKey())) {
				id := parseEntryKey(key)
				if position := id.getPosition(); !keys.Contains(position) {
					start, hasMore = keys.FindNext(position)
					break
				}
				if !yield(id) {
					return
				}
			}
		}
	}
}

// updateInChunks finds candidates in a snapshot, which delays no write, and runs
// write for chunkSize of them in each update. write must check its candidate again.
func updateInChunks[T any](r *Records, findCandidates func(*leaseReader) iter.Seq[T], write func(*transaction, *T)) error {
	return r.view(func(snapshot *leaseReader) {
		var chunk []T
		flush := func() {
			if len(chunk) > 0 && snapshot.Err() == nil {
				_, err := r.update(func(t *transaction) {
					for i := range chunk {
						write(t, &chunk[i])
					}
				})
				snapshot.Fail(err)
			}
			chunk = chunk[:0]
		}
		for candidate := range findCandidates(snapshot) {
			if chunk = append(chunk, candidate); len(chunk) == chunkSize {
				flush()
			}
		}
		flush()
	})
}

func (t *transaction) deleteEntry(id *entryID) {
	key := appendEntryKey(make([]byte, 0, entryKeySize), id)
	if data, exists := t.Get(key); exists {
		if value, isValid := parseEntryValue(t.Reader, key, data); isValid {
			t.deleteRow(id, value)
		}
	}
}

func (t *transaction) deleteRow(id *entryID, value entryValue) {
	t.addUsage(value.getWriter(id), usage{entryCount: -1})
	t.batch.Delete(appendEntryKey(make([]byte, 0, entryKeySize), id))
	t.change.Removals = append(t.change.Removals, value.getIndexKey(id))
}
