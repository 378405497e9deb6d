package workqueue

import (
	"sync/atomic"
	"time"
)

const monitorWakeInterval = 100 * time.Millisecond

var monitorWakeTime atomic.Int64

// WakeMonitor wakes the Go runtime's monitor thread, at most every 100 ms. That
// thread sleeps from when the process is idle until its next ordinary system
// call, and package udp makes none. Only that thread preempts goroutines and
// polls sockets while all cores are busy, so call this at any sign of load.
func WakeMonitor() {
	now, last := ReadClock(), monitorWakeTime.Load()
	if now-time.Duration(last) > monitorWakeInterval && monitorWakeTime.CompareAndSwap(last, int64(now)) {
		wakeMonitorThread()
	}
}
