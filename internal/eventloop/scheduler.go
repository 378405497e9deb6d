package eventloop

import (
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// maxLaneDebt bounds the virtual time that one callback can cost its lane, so
// that a suspension of the process does not starve the lane afterwards.
const maxLaneDebt = 5 * time.Millisecond

// enqueueCallback queues callback in a lane and reports whether the loop is
// open. If mayRunInline is set, the calling goroutine may run callbacks.
func (l *Loop) enqueueCallback(id laneID, callback func(), mayRunInline bool) bool {
	l.mutex.Lock()
	if l.isClosed {
		l.mutex.Unlock()
		return false
	}
	l.lanes[id].callbacks.Push(callback)
	l.startRunnerAndUnlock(mayRunInline)
	return true
}

// startRunnerAndUnlock makes sure that one goroutine, the runner, runs what is queued.
func (l *Loop) startRunnerAndUnlock(mayRunInline bool) {
	switch {
	case l.wakeOwner != nil:
		l.wakeOwner()
	case l.hasRunner || l.isClosed:
	case mayRunInline:
		l.hasRunner = true
		l.runCallbacks(true)
	default:
		l.hasRunner = true
		l.wakeup <- struct{}{}
	}
	l.mutex.Unlock()
}

// runGoroutine is the runner whenever no other goroutine may be.
func (l *Loop) runGoroutine() {
	defer close(l.done)
	for isClosed := false; !isClosed; {
		<-l.wakeup
		workqueue.EnablePreemption()
		l.mutex.Lock()
		l.runCallbacks(false)
		isClosed = l.isClosed
		l.mutex.Unlock()
	}
}

// runCallbacks runs callbacks until none is runnable. An inline runner passes
// its role to runGoroutine once its budget is spent or the loop is closed. The
// caller must hold the lock, which is released during each callback.
func (l *Loop) runCallbacks(isInline bool) {
	for start := l.driver.ReadClock(); !l.isClosed; {
		next := l.selectLane()
		if next == nil {
			l.hasRunner = false
			return
		}
		if isInline && !l.inlineBudget.IsAvailable(start) {
			workqueue.WakeMonitor()
			break
		}
		end := l.runAndCharge(next, start)
		if isInline {
			l.inlineBudget.Spend(start, end)
		}
		start = end
	}
	if isInline {
		l.wakeup <- struct{}{}
	}
}

// selectLane returns the runnable lane that has used the least of its share, or nil.
func (l *Loop) selectLane() (selected *lane) {
	for index := range l.lanes {
		candidate := &l.lanes[index]
		if candidate.callbacks.Len() == 0 && (l.handler == nil || !candidate.canDispatch()) {
			continue
		}
		// An idle lane saves up no time.
		candidate.virtualTime = max(candidate.virtualTime, l.virtualTime)
		if selected == nil || candidate.virtualTime < selected.virtualTime {
			selected = candidate
		}
	}
	if selected != nil {
		l.virtualTime = selected.virtualTime
	}
	return selected
}

// runAndCharge runs the next callback of a lane, and adds its time to the lane's share.
func (l *Loop) runAndCharge(next *lane, start time.Duration) (end time.Duration) {
	l.runNext(next, start)
	end = l.driver.ReadClock()
	l.busyTime += end - start
	next.virtualTime += min((end-start)/next.weight+1, maxLaneDebt)
	return end
}

func (l *Loop) runNext(next *lane, now time.Duration) {
	l.currentLane, l.callbackUptime = next.id, readUptime()
	if next.callbacks.Len() > 0 {
		callback := next.callbacks.Pop()
		l.mutex.Unlock()
		callback()
	} else {
		request, handler := next.takeRequest(now), l.handler
		l.mutex.Unlock()
		request.dispatch(handler, now)
	}
	l.sendBatch.Flush()
	l.callbackUptime = 0
	l.mutex.Lock()
}
