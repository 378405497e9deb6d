package writer

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

var errShortDeadline = errors.New("no majority of the replicas has acknowledged the intent that precedes a record. Check that they run, and that the coordinators have accepted their disks since they started")

// requestDeadlines sends an intent for the attempt's records that need a deadline. A withdrawn record is
// never served, and needs none. The attempt goes on after a failure, since replicas may know a deadline already.
func (a *regionAttempt) requestDeadlines(done func()) {
	w, network := a.write, a.router.Network
	minExpiry, margin := a.router.GetMaxExpiry().UnixMilli(), network.GetDeadlineMargin().Milliseconds()
	indexes := slices.DeleteFunc(slices.Clone(a.indexes), func(index int) bool {
		r := &w.Records[index]
		return r.Lease.IsWithdrawal || r.Deadline >= max(r.Lease.Expiry, minExpiry)+margin
	})
	if len(indexes) == 0 || a.view == nil {
		done()
		return
	}
	intent := &Intent{
		Router: a.router, Throttle: w.Throttle, View: a.view, Fingerprints: make([]keyfilter.Fingerprint, len(indexes)), Purpose: w.getPurpose(),
		IsEnabled: w.IsEnabled, BusyTimeout: w.Timeout, History: a.intentHistory, getAdmission: a.newAdmission, IsUrgent: len(w.Records) <= wire.MaxAnonymousIntentCount,
	}
	for i, index := range indexes {
		intent.Fingerprints[i] = keyfilter.NewFingerprint(w.Records[index].Position)
	}
	cancelLeases := a.router.AfterFunc(overdueMargin+2*a.router.GetHedgeDelay(), func() { a.sendLeasesAhead(intent.informed) })
	cancelTimeout, isDone := func() {}, false
	finish := func() {
		if isDone {
			return
		}
		isDone = true
		cancelLeases()
		cancelTimeout()
		for i, index := range indexes {
			w.Records[index].Deadline = max(w.Records[index].Deadline, intent.Deadlines[i])
		}
		if a.intent, a.intentHistory = intent, intent.History; slices.Contains(intent.Deadlines, 0) {
			a.failedIntent, a.isAcknowledged = intent, intent.HasAcknowledgement
			a.onRefusal(cmp.Or(intent.refusal, errShortDeadline))
		}
		done()
	}
	cancelTimeout = a.startTransferTimer(func() {
		intent.Stop()
		finish()
	})
	intent.Start(finish)
}

// sendLeasesAhead keeps an overdue intent from delaying the renewal of records that servers may
// have. A renewal has sent its leases already, and a provider's rotation does so for a large write.
func (a *regionAttempt) sendLeasesAhead(servers []identity.Endpoint) {
	w := a.write
	if w.Mode.IsRenewal() || a.number > 1 || len(a.indexes) > MaxBlindRepeatCount || len(w.Leases) == 0 || len(w.Leases) > wire.MaxExtendLeaseCount {
		return
	}
	ahead := round{sender: a.sender, position: a.position, view: a.view, onReply: func() {}}
	ahead.onRefusal, ahead.busyTimeout = nil, 0
	for _, server := range servers {
		ahead.newExchange(server).extend(a.newExtend(w.Leases), len(a.indexes), func([]wire.CellDigest, error) {})
	}
}

// isFutile reports whether server would refuse every record of c for lack of a deadline. A failed
// intent then costs it no further request, so retries add no load to an overloaded network.
func (a *regionAttempt) isFutile(c *cell, server identity.Endpoint) bool {
	return a.failedIntent != nil && !slices.Contains(a.failedIntent.informed, server) && !slices.ContainsFunc(c.indexes, func(index int) bool {
		r := &a.write.Records[index]
		return r.Deadline != 0 || r.Lease.IsWithdrawal
	})
}

// newBatch returns the records at indexes, which leases cover.
func (w *Write) newBatch(indexes []int, leases []*record.Lease) record.Batch {
	batch := record.Batch{Entries: make([]record.Entry, len(indexes)), Leases: leases, Deadlines: make([]int64, len(indexes))}
	for i, index := range indexes {
		batch.Entries[i], batch.Deadlines[i] = w.Records[index].Entry, w.Records[index].Deadline
	}
	return batch
}

// addShortEntries takes the StoreReply.ShortIndexes of r. It reports whether the transfer is worth continuing.
func (t *transfer) addShortEntries(r *storeRequest, shortIndexes []int) bool {
	if len(shortIndexes) == 0 {
		return true
	}
	previousCount := len(t.refused)
	for i, index := range r.indexes {
		if _, isShort := slices.BinarySearch(shortIndexes, i); isShort {
			t.refused = append(t.refused, index)
		}
	}
	t.attempt.onRefusal(errShortDeadline)
	return len(t.refused)-previousCount < len(r.indexes) || t.unsentCount == 0
}
