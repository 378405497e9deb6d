package replication

import "time"

// trimInterval is how long the items that one comparison has read stay cached for
// the next, at least. It spans the sessions of a catch-up with all its sources.
const trimInterval = 20 * time.Second

func (h *Holder) trimSummaries() {
	hasItems := false
	h.Router.Offload(func() { hasItems = h.Records.TrimSummaries() }, func() {
		if hasItems {
			h.trimTimer.Schedule(trimInterval)
		}
	})
}

// summaryQueue runs the summary reads of a store's sessions one at a time, in
// FIFO order. They would serialize on the summary index's mutex anyway, but each
// would block an offload worker meanwhile. Those workers belong to the callback
// that started the session, which may be the handler of a read or a write.
type summaryQueue struct {
	// tasks[0] is running.
	tasks []func(finish func())
}

// submitTask runs task after all earlier ones have called their finish. task
// must call finish once.
func (q *summaryQueue) submitTask(task func(finish func())) {
	if q.tasks = append(q.tasks, task); len(q.tasks) == 1 {
		task(q.finishTask)
	}
}

func (q *summaryQueue) finishTask() {
	q.tasks[0] = nil
	if q.tasks = q.tasks[1:]; len(q.tasks) > 0 {
		q.tasks[0](q.finishTask)
	}
}
