package host

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// Call is Host.Call for a request whose reply must have type R.
func Call[R wire.Message](h Host, to identity.Endpoint, request wire.Message, timeout time.Duration, done func(R, error)) (cancel func()) {
	return h.Call(to, request, timeout, func(message wire.Message, err error) {
		reply, hasType := message.(R)
		if err == nil && !hasType {
			err = fmt.Errorf("peer %s answered %T with %T, expected %T", to.ID, request, message, reply)
		}
		done(reply, err)
	})
}

// ForEach runs start for each index below count, with at most concurrency of
// them unfinished at a time, and then runs done. start must call finish once.
func ForEach(count, concurrency int, start func(index int, finish func()), done func()) {
	var window flow.Window
	window.SetLimit(concurrency)
	startedCount, finishedCount := 0, 0
	// Each task submits the next, so that a large count takes no memory.
	var run func(release func())
	run = func(release func()) {
		index := startedCount
		if startedCount++; startedCount < count {
			window.Submit(1, run)
		}
		start(index, func() {
			if finishedCount++; finishedCount == count {
				done()
			}
			release()
		})
	}
	if count == 0 {
		done()
	} else {
		window.Submit(1, run)
	}
}
