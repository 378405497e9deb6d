package flow

// Pipeline runs tasks concurrently that are prepared one after the other.
type Pipeline struct {
	window Window
	// done is set by Close.
	done func()
}

// NewPipeline returns a Pipeline that starts tasks while their load is below maxLoad.
func NewPipeline(maxLoad int) *Pipeline {
	l := &Pipeline{}
	l.window.SetLimit(maxLoad)
	return l
}

// AwaitRoom runs prepare once the load of the unfinished tasks is below maxLoad.
func (l *Pipeline) AwaitRoom(prepare func()) {
	l.window.Submit(0, func(release func()) {
		release()
		prepare()
	})
}

// Add starts a task, which must call finish once, in a later callback. load is at least 1.
func (l *Pipeline) Add(load int, start func(finish func())) {
	l.window.Submit(load, func(release func()) {
		start(func() {
			release()
			l.finishIfEmpty()
		})
	})
}

// Close runs done once all tasks have finished.
func (l *Pipeline) Close(done func()) {
	l.done = done
	l.finishIfEmpty()
}

func (l *Pipeline) finishIfEmpty() {
	if done := l.done; done != nil && l.window.GetLoad() == 0 && l.window.GetWaitingCount() == 0 {
		l.done = nil
		done()
	}
}
