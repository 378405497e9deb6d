package eventloop

import "time"

const (
	// slowReadDelay is the mean time from a read's arrival to its reply above which
	// background work gives up its own workers.
	slowReadDelay = 60 * time.Millisecond
	// readSampleCount is the reads that the mean spans.
	readSampleCount = 16
	// maxReadSample keeps one suspension from dominating the mean.
	maxReadSample = time.Second
	// readDelayMemory is the time without a read after which the mean no longer counts.
	readDelayMemory = 3 * time.Second
	// coresPerSharedWorker is the inverse of the share of the cores that background work keeps.
	coresPerSharedWorker = 4
	// maxWaitFactor times the duration of background work bounds how much of its wait the
	// shedder counts. Brief work that waits long is delayed by reads, and does not delay them.
	maxWaitFactor = 20
)

// readDelay is the smoothed time that a server takes for a read.
type readDelay struct{ mean, sampleTime time.Duration }

func (d *readDelay) addSample(delay, now time.Duration) {
	d.mean, d.sampleTime = d.mean+(min(delay, maxReadSample)-d.mean)/readSampleCount, now
}

func (d *readDelay) isSlow(now time.Duration) bool {
	return d.mean > slowReadDelay && now-d.sampleTime < readDelayMemory
}

// yieldsToReads reports whether the lane's work goes to Loop.sharedWorkers while reads are
// slow. Each busy worker takes as much of a core as the runner, which sends all replies.
// Small writes keep their workers, because they mostly wait for a common fsync.
func (id laneID) yieldsToReads() bool {
	return id == laneLocal || id == laneBackground || id == laneRenewal || id == laneBulkWrite || id == laneReconcile
}

// Offload implements host.Host. The work stays in the lane of the running
// callback, except that priority is never inherited: a grant can start a catch-up.
func (l *Loop) Offload(work func(), done func()) {
	id := l.currentLane
	if id == laneControl {
		id = laneLocal
	}
	target := &l.lanes[l.applyPriority(id)]
	workers, submitTime := target.workers, l.driver.ReadClock()
	l.mutex.Lock()
	if target.offloadCount++; target.id.yieldsToReads() && l.readDelay.isSlow(submitTime) {
		workers = l.sharedWorkers
	}
	l.mutex.Unlock()
	workers.Submit(func() {
		startTime := l.driver.ReadClock()
		work()
		now := l.driver.ReadClock()
		l.mutex.Lock()
		if target.id != laneRead && target.id != laneControl && target.id != laneRelay {
			l.shedder.AddOtherWork(min(now-submitTime, maxWaitFactor*(now-startTime)), now)
		}
		target.offloadCount--
		target.callbacks.Push(done)
		l.startRunnerAndUnlock(true)
	})
}
