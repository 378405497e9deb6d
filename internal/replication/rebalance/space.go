package rebalance

import "github.com/wayfern/wayfern/internal/keyspace"

// checkSpace counts the retained records, and reports whether the store can keep
// them. Below half of each quota, they cause no refusal.
func (rb *Rebalancer) checkSpace(done func(hasSpace bool)) {
	rb.countRetained(func() {
		count, retainedCount, quota := rb.Records.GetCount(), rb.RetainedCount, rb.Records.GetQuota()
		isBelowHalf := func(limit int) bool { return limit == 0 || count <= limit/2 }
		hasSpace := !rb.TakeFailedWrite() && isBelowHalf(quota.MaxEntries) && isBelowHalf(quota.MaxEntriesPerWriter) &&
			retainedCount <= maxRetainedFactor*(count-retainedCount)
		done(hasSpace)
	})
}

func (rb *Rebalancer) countRetained(done func()) {
	retained := rb.Member.GetRetainedKeys()
	if retained.IsEmpty() {
		rb.RetainedCount = 0
		done()
		return
	}
	rb.reconciler.CountRecords(retained, func(count int, err error) {
		if err == nil { // repair reports the error
			if rb.RetainedCount = count; count == 0 {
				rb.RevealKeys(retained)
			}
		}
		done()
	})
}

// dropKeys gives up the coverage of foreign keys that were handed off. It retains
// the records of retainedKeys, and deletes those of deletedKeys.
func (rb *Rebalancer) dropKeys(retainedKeys, deletedKeys keyspace.Set, done func()) {
	keys := retainedKeys.Union(deletedKeys)
	if keys.IsEmpty() {
		done()
		return
	}
	rb.RetainKeys(retainedKeys)
	generation := rb.Member.GetGeneration()
	rb.Member.Drop(keys, func() error {
		if deletedKeys.IsEmpty() {
			return nil
		}
		return rb.Records.Delete(deletedKeys)
	}, func(err error) {
		if err != nil {
			rb.Logger.Error("cannot delete records that were handed off", "keyspace", rb.Version, "error", err)
		}
		rb.recovery.ScheduleCatchUp()
		rb.countRetained(done)
	})
	rb.recovery.NoteDroppedKeys(keys, generation)
}

// maxRetainedFactor bounds the retained records, as a multiple of the others.
const maxRetainedFactor = 2
