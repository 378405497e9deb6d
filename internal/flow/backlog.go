package flow

import "time"

const (
	// initialLoadTime is the time for one unit of load, a record, until a write has been measured.
	initialLoadTime = time.Millisecond
	// maxBusySample keeps one stall of the disk or the process from dominating the estimate.
	maxBusySample = 2 * time.Second
	// backlogSampleCount is about the number of writes over which the throughput is measured.
	backlogSampleCount = 16
)

// backlog estimates how long a server needs for the writes that have reached it.
type backlog struct {
	// runningLoad is that of the writes that have begun and not finished.
	runningLoad int
	// drainTime is when the queue before the handler is empty, if the writes behind the
	// latest one wait as long as it has.
	drainTime time.Duration
	// busyTime is the time in which the server had a write, and finishedLoad what it
	// finished meanwhile. Both decay with each write, the last of which ended at finishTime.
	busyTime, finishTime time.Duration
	finishedLoad         float64
}

func (b *backlog) beginWrite(load int, queueDelay, now time.Duration) (finish func(now time.Duration)) {
	arrivalTime := now - queueDelay
	b.runningLoad, b.drainTime = b.runningLoad+load, now+min(queueDelay, maxBusySample)
	return func(now time.Duration) {
		b.busyTime += min(now-max(arrivalTime, b.finishTime), maxBusySample) - b.busyTime/backlogSampleCount
		b.finishedLoad += float64(load) - b.finishedLoad/backlogSampleCount
		b.runningLoad, b.finishTime = b.runningLoad-load, now
	}
}

// estimateDuration returns the time for load at the server's recent throughput.
func (b *backlog) estimateDuration(load int) time.Duration {
	if b.finishedLoad == 0 {
		return time.Duration(load) * initialLoadTime
	}
	return time.Duration(float64(b.busyTime) * float64(load) / b.finishedLoad)
}

func (b *backlog) getDuration(now time.Duration) time.Duration {
	return max(b.drainTime-now, 0) + b.estimateDuration(b.runningLoad)
}
