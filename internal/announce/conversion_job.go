package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// conversionReplySize is the encoding of a record.Conversion without a key.
const conversionReplySize = 50

// getConversionSize returns the bytes of item in a request or in its reply, whichever are more.
func getConversionSize(item store.Provided) int {
	return max(convertedEntryOverhead+len(item.Multihash), conversionReplySize)
}

// selectBatch returns the count and the size of the first items that fit one request of maxSize bytes.
func selectBatch(items []store.Provided, maxSize int) (count, size int) {
	for count < min(len(items), record.MaxBatchSize) && size+getConversionSize(items[count]) <= maxSize {
		count, size = count+1, size+getConversionSize(items[count])
	}
	return count, size
}

func isSmallConversion(items []store.Provided) bool {
	count, _ := selectBatch(items, writer.MaxUnthrottledSize)
	return count == len(items)
}

// conversionJob is one call of converter.convert. It sizes each batch when the
// window admits it, so a failed batch is retried as smaller ones.
type conversionJob struct {
	converter *converter
	window    *conversionWindow
	// isSmall means that all items fit writer.MaxUnthrottledSize. Such a job has a window of its own.
	isSmall bool
	// startTime is by window.clock.
	startTime, timeout time.Duration
	// pending is a stack of the items that are neither converted nor in one of the runningCount batches.
	pending      []pendingConversions
	runningCount int
	// timer ends a job that waits behind stalled batches of other jobs.
	timer *host.Timer
	err   error
	done  func(error)
}

// pendingConversions is consecutive items of a conversionJob.
type pendingConversions struct {
	items []store.Provided
	// failedDuration is the sum of the durations of their failed batches.
	failedDuration time.Duration
}

// getRemainingTime returns the part of timeout that is left for the next pending items.
func (j *conversionJob) getRemainingTime() time.Duration {
	return j.timeout - max(j.window.getStallDuration(j.startTime), j.pending[len(j.pending)-1].failedDuration)
}

// updateState queues the job for its next batch, or runs done after its last one.
func (j *conversionJob) updateState() {
	j.timer.Stop()
	if j.err == nil && len(j.pending) > 0 {
		if remaining := j.getRemainingTime(); remaining > 0 {
			j.timer.Schedule(max(remaining, minExpiryInterval)) // remaining does not fall while the clock is stopped
			j.window.addJob(j)
			return
		}
		j.err = errUnconverted
	}
	if j.window.removeJob(j); j.runningCount == 0 {
		j.done(j.err)
	}
}

// startBatch sends the next pending items. The window calls it when it has room.
func (j *conversionJob) startBatch() {
	c, w := j.converter, j.window
	defer j.updateState()
	timeout := min(j.getRemainingTime(), 2*w.router.Network.RequestTimeout)
	if timeout <= 0 || !c.isEnabled() {
		j.err = errUnconverted
		return
	}
	next := &j.pending[len(j.pending)-1]
	count, size := selectBatch(next.items, min(w.getMaxBatchSize(), c.provider.throttle.GetStoreSize()))
	items, failedDuration, startLimit := next.items[:count], next.failedDuration, w.limit
	if next.items = next.items[count:]; len(next.items) == 0 {
		j.pending = j.pending[:len(j.pending)-1]
	}
	options := conversionOptions{timeout: timeout, clock: &w.clock, onLatency: func(latency time.Duration) { w.addSample(latency, size, startLimit) }}
	if !j.isSmall {
		options.getMinHedgeDelay = w.getMinHedgeDelay
	}
	position, startTime := c.selectDelegates(count), w.clock.getTime()
	c.convertBatch(items, options, func(isConverted bool) {
		j.runningCount--
		if w.removeBatch(size, isConverted); isConverted {
			for i := range j.pending {
				j.pending[i].failedDuration = 0
			}
		} else {
			c.replaceDelegates(position)
			j.pending = append(j.pending, pendingConversions{items, failedDuration + max(w.clock.getTime()-startTime, min(timeout, w.router.Network.RequestTimeout))})
		}
		j.updateState()
		w.startBatches()
	})
	j.runningCount++
	w.addBatch(size)
}
