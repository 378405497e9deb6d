package workqueue

import (
	"sync/atomic"
	"time"
)

// Alarm runs a callback at a deadline. It is safe for concurrent use. A callback that is due
// may still run after any of the methods.
type Alarm interface {
	// Set replaces the deadline, which is a value of ReadClock.
	Set(deadline time.Duration)
	Stop()
	// Close stops the alarm for good, and releases its resources.
	Close()
}

// runtimeAlarm is an Alarm on a timer of the runtime.
type runtimeAlarm struct {
	timer    *time.Timer
	isClosed atomic.Bool
}

func newRuntimeAlarm(callback func()) *runtimeAlarm {
	a := &runtimeAlarm{}
	a.timer = time.AfterFunc(time.Hour, func() {
		if GrowStack(); !a.isClosed.Load() {
			callback()
		}
	})
	a.Stop()
	return a
}

func (a *runtimeAlarm) Set(deadline time.Duration) { a.timer.Reset(deadline - ReadClock()) }

func (a *runtimeAlarm) Stop() { a.timer.Stop() }

func (a *runtimeAlarm) Close() {
	a.isClosed.Store(true)
	a.Stop()
}
