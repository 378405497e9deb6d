package announce

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/routing"
)

// Sizes are in bytes for one delegate, as getConversionSize counts them.
const (
	// minConversionWindow is also the lowest limit of a batch. It exceeds
	// writer.MaxUnthrottledSize, so that max_announce_rate applies to full batches.
	minConversionWindow     = 2 * writer.MaxUnthrottledSize
	initialConversionWindow = minBatchesPerWindow * minConversionWindow
	maxConversionWindow     = conversionConcurrency * writer.MaxStoreSize
	// minBatchesPerWindow keeps the link in use while one batch awaits its last reply.
	minBatchesPerWindow = 4
)

// conversionWindow bounds the bytes of a converter's unfinished batches, so that replies arrive
// within the request timeout. The throttle does not: it counts no replies, and no overdue requests.
type conversionWindow struct {
	router      *routing.Router
	limit, load int
	// batchCount is the unfinished batches.
	batchCount int
	// waitingJobs start one batch each, in round-robin order.
	waitingJobs []*conversionJob
	// minLatency is the lowest sample since the limit was last at its minimum, and peakLatency
	// a decaying maximum. Both are 0 without a sample.
	minLatency, peakLatency time.Duration
	clock                   conversionClock
	// progressTime is that of clock at which a batch was last converted.
	progressTime time.Duration
}

// startBatches serves waitingJobs while load is below limit.
func (w *conversionWindow) startBatches() {
	for len(w.waitingJobs) > 0 && w.load+minConversionWindow/2 <= w.limit && w.batchCount < conversionConcurrency {
		job := w.waitingJobs[0]
		w.removeJob(job)
		job.startBatch()
	}
}

func (w *conversionWindow) addJob(job *conversionJob) {
	if !slices.Contains(w.waitingJobs, job) {
		w.waitingJobs = append(w.waitingJobs, job)
	}
}

func (w *conversionWindow) removeJob(job *conversionJob) {
	w.waitingJobs = slices.DeleteFunc(w.waitingJobs, func(other *conversionJob) bool { return other == job })
}

func (w *conversionWindow) getMaxBatchSize() int {
	return max(w.limit/minBatchesPerWindow, minConversionWindow)
}

func (w *conversionWindow) addBatch(size int) { w.load, w.batchCount = w.load+size, w.batchCount+1 }

// removeBatch leaves room for only one batch of the minimum size unless isConverted.
func (w *conversionWindow) removeBatch(size int, isConverted bool) {
	if w.load, w.batchCount = w.load-size, w.batchCount-1; isConverted {
		w.progressTime = w.clock.getTime()
		return
	}
	w.limit, w.minLatency, w.peakLatency = minConversionWindow, 0, 0
}

// addSample takes the latency of a batch of size bytes that started under startLimit. Of the time
// from minLatency to the request timeout, over a third halves the limit, and under a sixth raises it.
func (w *conversionWindow) addSample(latency time.Duration, size, startLimit int) {
	isFirst := w.minLatency == 0           // it may include a queue that no earlier sample reveals
	if startLimit == minConversionWindow { // no other batch has delayed it, so the path may be longer
		w.minLatency = latency
	}
	w.minLatency, w.peakLatency = min(cmp.Or(w.minLatency, latency), latency), max(w.peakLatency*3/4, latency)
	switch queueDelay, maxQueueDelay := latency-w.minLatency, w.router.Network.RequestTimeout-w.minLatency; {
	case queueDelay > maxQueueDelay/3:
		w.limit = max(min(w.limit, startLimit/2), minConversionWindow)
	case !isFirst && queueDelay < maxQueueDelay/6 && len(w.waitingJobs) > 0 && startLimit <= w.limit && w.limit < 2*w.load:
		w.limit = min(w.limit+size, maxConversionWindow)
	}
}

// getMinHedgeDelay returns how long the link alone may explain that a batch gets no reply.
func (w *conversionWindow) getMinHedgeDelay() time.Duration {
	timeout := w.router.Network.RequestTimeout
	return min(cmp.Or(2*w.peakLatency, timeout/2), timeout)
}

// getStallDuration returns the time of clock since startTime or the last converted batch.
func (w *conversionWindow) getStallDuration(startTime time.Duration) time.Duration {
	return w.clock.getTime() - max(startTime, w.progressTime)
}
