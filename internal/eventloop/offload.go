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
	// meteredWorkerCount is at least the concurrency that the callers of OffloadMetered allow themselves.
	meteredWorkerCount = 12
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
	l.submitWork(target, target.workers, target.id.yieldsToReads(), work, done)
}

// OffloadMetered implements host.Host.
func (l *Loop) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	var cpuTime time.Duration
	l.submitWork(&l.lanes[laneBackground], l.meteredWorkers, false, func() { cpuTime = measureCPUTime(work) }, func() { done(cpuTime) })
}

// submitWork runs work on workers, or on the shared ones if it yields to slow reads, and then done in target.
func (l *Loop) submitWork(target *lane, workers Workers, yieldsToReads bool, work, done func()) {
	submitTime := l.driver.ReadClock()
	l.mutex.Lock()
	if target.offloadCount++; yieldsToReads && l.readDelay.isSlow(submitTime) {
		workers = l.sharedWorkers
	}
	l.mutex.Unlock()
	workers.Submit(func() {
		work()
		l.mutex.Lock()
		target.offloadCount--
		target.callbacks.Push(done)
		l.startRunnerAndUnlock(true)
	})
}
