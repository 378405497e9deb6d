package flow

import (
	"math"
	"time"
)

const (
	// LateDelay is the time in queues from which a reply counts as late.
	LateDelay = 100 * time.Millisecond
	// PromptDelay is the time in queues below which a reply shows that its server has capacity to spare.
	PromptDelay     = LateDelay / 2
	minSampleWeight = 1.0 / 32
	maxSampleWeight = 1.0 / 3
	// minDelayWeight smooths the queue delay over about one operation's replies.
	minDelayWeight = 1.0 / 8
	// maxDelaySample keeps one stalled server from setting the queue delay.
	maxDelaySample = 500 * time.Millisecond
	// countHalfLife spans the replies of one operation, of which the saturated servers' come last.
	countHalfLife = 200 * time.Millisecond
	// minSaturatedShare of the replies exempts a busy caller from the few slow servers of any large network.
	minSaturatedShare = 1.0 / 32
	// saturationMemory spans several operations of a caller that makes few.
	saturationMemory = 10 * time.Second
)

// feedback is what recent replies say about the load of the servers.
type feedback struct {
	// lateShare, saturatedShare and queueDelay are smoothed over the samples, of which the last was at sampleTime.
	lateShare, saturatedShare float64
	queueDelay, sampleTime    time.Duration
	// replyCount and thresholdCount, of the replies that name a threshold, decay with countHalfLife.
	replyCount, thresholdCount float64
	// saturationEnd is until when some servers count as saturated.
	saturationEnd time.Duration
	// sheddingEnd is saturationMemory after the last threshold that refuses a priority.
	sheddingEnd time.Duration
}

// addReply weighs a sample by elapsed, the time since the last one. An operation's first
// request may go alone, and its reply comes in time to hold back the next operation.
func (f *feedback) addReply(queueDelay time.Duration, threshold Threshold, replyCount float64, now time.Duration) (elapsed time.Duration) {
	elapsed, f.sampleTime = now-f.sampleTime, now
	weight := max(min(max(float64(elapsed)/float64(LateDelay), minSampleWeight), maxSampleWeight), replyCount/repliesPerOperation)
	if f.lateShare *= 1 - weight; queueDelay >= LateDelay {
		f.lateShare += weight
	}
	if f.saturatedShare *= 1 - weight; threshold > 0 {
		f.saturatedShare += weight
	}
	if threshold > Saturated {
		f.sheddingEnd = now + saturationMemory
	}
	f.queueDelay += time.Duration(max(weight, minDelayWeight) * float64(min(queueDelay, maxDelaySample)-f.queueDelay))
	decay := math.Exp2(-float64(elapsed) / float64(countHalfLife))
	if f.replyCount, f.thresholdCount = f.replyCount*decay+1, f.thresholdCount*decay; threshold > 0 {
		if f.thresholdCount++; f.thresholdCount > minSaturatedShare*f.replyCount {
			f.saturationEnd = now + saturationMemory
		}
	}
	return elapsed
}

// IsCongested reports whether most recent replies were late or busy.
func (f *feedback) IsCongested() bool { return f.lateShare > 0.5 }

// hasSaturatedMajority reports whether most of the latest replies name thresholds. Otherwise
// the cause of a delay is a few servers, or the caller's own machine or path.
func (f *feedback) hasSaturatedMajority() bool { return f.saturatedShare > 0.5 }

// GetQueueDelay returns the mean time that the last few calls have spent in queues.
func (f *feedback) GetQueueDelay() time.Duration { return f.queueDelay }
