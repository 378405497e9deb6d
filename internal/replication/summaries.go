package replication

import "time"

// trimInterval is how long the items that one comparison has read stay cached for
// the next, at least. It spans the sessions of a catch-up with all its sources.
const trimInterval = time.Minute

func (h *Holder) trimSummaries() {
	hasItems := false
	h.Router.Offload(func() { hasItems = h.Records.TrimSummaries() }, func() {
		if hasItems {
			h.trimTimer.Schedule(trimInterval)
		}
	})
}

// readSummaries offloads work, which reads the summary index, after all earlier such
// work. They would serialize on the index's mutex anyway, but each would block an
// offload worker meanwhile. Those workers belong to the callback that started the
// session, which may be the handler of a read or a write.
func (h *Holder) readSummaries(work func() error, done func(error)) {
	h.summaryReads.Submit(1, func(release func()) {
		h.trimTimer.Schedule(trimInterval)
		var err error
		h.Router.Offload(func() { err = work() }, func() {
			release()
			done(err)
		})
	})
}
