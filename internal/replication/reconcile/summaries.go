package reconcile

import "time"

// trimInterval is how long the items that one comparison has read stay cached for
// the next, at least. It spans the sessions of a catch-up with all its sources.
const trimInterval = time.Minute

func (rc *Reconciler) trimSummaries() {
	hasItems := false
	rc.Router.Offload(func() { hasItems = rc.Records.TrimSummaries() }, func() {
		if hasItems {
			rc.trimTimer.Schedule(trimInterval)
		}
	})
}

// readSummaries offloads work, which reads the summary index, after all earlier such
// work. They would serialize on the index's mutex anyway, but each would block an
// offload worker meanwhile. Those workers belong to the callback that started the
// session, which may be the handler of a read or a write.
func (rc *Reconciler) readSummaries(work func() error, done func(error)) {
	rc.summaryReads.Submit(1, func(release func()) {
		rc.trimTimer.Schedule(trimInterval)
		var err error
		rc.Budget.Offload(func() { err = work() }, func() {
			release()
			done(err)
		})
	})
}
