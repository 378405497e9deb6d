package schema

import (
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/summary"
)

// providerChunkSize is the number of providers that share the syncs of an Expire.
const providerChunkSize = 128

// Delete implements store.Records. It is not atomic: a crash may leave some of
// the entries.
func (r *Records) Delete(keys keyspace.Set) error {
	defer r.summaries.BeginChange(&summary.Change{Keys: keys})()
	return r.deleteEntries(
		func(reader kv.Reader) iter.Seq[record.ID] { return findEntries(reader, keys) },
		func(*leaseReader, record.ClaimID) bool { return true },
	)
}

// findEntries yields the entries whose position is in keys, and seeks past the others.
func findEntries(reader kv.Reader, keys keyspace.Set) iter.Seq[record.ID] {
	return func(yield func(record.ID) bool) {
		for start, hasMore := keys.FindNext(keyspace.Position{}); hasMore; {
			hasMore = false
			for key := range reader.Scan(entryTable.newKey(start[:]), kv.GetPrefixEnd(entryTable.newKey())) {
				id := parseEntryKey(key)
				if position := getPosition(&id); !keys.Contains(position) {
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

// Expire implements store.Records. It reads one row per provider, and the
// entries of only those providers that have an expired lease.
func (r *Records) Expire(cutoff int64) error {
	r.expireMutex.Lock()
	defer r.expireMutex.Unlock()
	defer r.summaries.BeginChange(&summary.Change{ExpiredCutoff: cutoff})()
	var providers []identity.PeerID
	err := r.database.View(func(reader kv.Reader) {
		for key, data := range kv.ScanPrefix(reader, providerTable.newKey()) {
			var row providerRow
			if decodeRow(reader, key, data, &row) && (row.hasOrphans || row.earliestExpiry <= cutoff) {
				var provider identity.PeerID
				copy(provider[:], key[1:])
				providers = append(providers, provider)
			}
		}
	})
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(providers, providerChunkSize) {
		if err := r.expireProviders(chunk, cutoff); err != nil {
			return err
		}
	}
	return nil
}

// expireProviders removes the leases first. A concurrent Put brings its own
// lease, so the search for orphans that follows cannot miss one.
func (r *Records) expireProviders(providers []identity.PeerID, cutoff int64) error {
	err := r.updateProviders(providers, func(leases *leaseSet) (providerState, leaseDifference) {
		remaining, difference := leases.removeExpired(cutoff)
		return providerState{leases: remaining, hasOrphans: true}, difference
	})
	if err != nil {
		return err
	}
	err = r.deleteEntries(func(reader kv.Reader) iter.Seq[record.ID] { return r.findOrphans(reader, providers) }, isOrphan)
	if err != nil {
		return err
	}
	return r.updateProviders(providers, func(leases *leaseSet) (providerState, leaseDifference) {
		return providerState{leases: leases}, leaseDifference{}
	})
}

func (r *Records) updateProviders(providers []identity.PeerID, getNextState func(*leaseSet) (providerState, leaseDifference)) error {
	return r.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		stored := r.newLeaseReader(reader)
		for _, provider := range providers {
			next, difference := getNextState(stored.getState(provider).leases)
			stored.setState(batch, provider, next, difference)
		}
	})
}

func isOrphan(leases *leaseReader, claim record.ClaimID) bool { return leases.findLease(claim) == nil }

func (r *Records) findOrphans(reader kv.Reader, providers []identity.PeerID) iter.Seq[record.ID] {
	return func(yield func(record.ID) bool) {
		leases := r.newLeaseReader(reader)
		for _, provider := range providers {
			for key := range kv.ScanPrefix(reader, providerIndexTable.newKey(provider[:])) {
				if id := parseIndexKey(key); isOrphan(leases, getClaimID(&id)) && !yield(id) {
					return
				}
			}
		}
	}
}

// deleteEntries finds candidates in a snapshot, which delays no write, and
// deletes those for which isDeletable holds within the deleting update.
func (r *Records) deleteEntries(findCandidates func(kv.Reader) iter.Seq[record.ID], isDeletable func(*leaseReader, record.ClaimID) bool) error {
	return r.database.View(func(snapshot kv.Reader) {
		var chunk []record.ID
		for id := range findCandidates(snapshot) {
			if chunk = append(chunk, id); len(chunk) == chunkSize {
				snapshot.Fail(r.deleteChunk(chunk, isDeletable))
				chunk = chunk[:0]
			}
		}
		if len(chunk) > 0 && snapshot.Err() == nil {
			snapshot.Fail(r.deleteChunk(chunk, isDeletable))
		}
	})
}

func (r *Records) deleteChunk(ids []record.ID, isDeletable func(*leaseReader, record.ClaimID) bool) error {
	_, err := r.updateCounted(func(reader kv.Reader, batch *kv.Batch) (difference int) {
		leases, writerDifferences := r.newLeaseReader(reader), map[identity.PeerID]int{}
		for i := range ids {
			row, key := newEntryRow(&ids[i]), newEntryKey(&ids[i])
			if isDeletable(leases, row.Entry.Claim.ClaimID) && getRow(reader, key, row) {
				batch.Delete(key)
				batch.Delete(newIndexKey(&ids[i]))
				writerDifferences[row.writer]--
				difference--
			}
		}
		for writer, writerDifference := range writerDifferences {
			addToCounter(reader, batch, writerTable.newKey(writer[:]), writerDifference)
		}
		return difference
	})
	return err
}
