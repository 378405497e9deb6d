package announce

import "github.com/wayfern/wayfern/internal/flow"

// pipeline runs tasks concurrently that are prepared one after the other.
type pipeline struct {
	window flow.Window
	// done is set by close.
	done func()
}

func newPipeline(maxLoad int) *pipeline {
	l := &pipeline{}
	l.window.SetLimit(maxLoad)
	return l
}

// awaitRoom runs prepare once the load of the unfinished tasks is below maxLoad.
func (l *pipeline) awaitRoom(prepare func()) {
	l.window.Submit(0, func(release func()) {
		release()
		prepare()
	})
}

// add starts a task, which must call finish once, in a later callback. load is at least 1.
func (l *pipeline) add(load int, start func(finish func())) {
	l.window.Submit(load, func(release func()) {
		start(func() {
			release()
			l.finishIfEmpty()
		})
	})
}

// close runs done once all tasks have finished.
func (l *pipeline) close(done func()) {
	l.done = done
	l.finishIfEmpty()
}

func (l *pipeline) finishIfEmpty() {
	if done := l.done; done != nil && l.window.GetLoad() == 0 && l.window.GetWaitingCount() == 0 {
		l.done = nil
		done()
	}
}
