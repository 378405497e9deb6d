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
	// The whole network is saturated if this share of the replies, and more than one, name a threshold.
	minNetworkShare = 0.6
	minNetworkCount = 1.5
	// The cause of congestion is local to the caller if under this share of minLocalCount replies name one.
	maxLocalShare = 0.25
	minLocalCount = 8
	// causeMemory is how long either finding lasts.
	causeMemory = 2 * time.Second
)

// feedback is what recent replies say about the load of the servers.
type feedback struct {
	// lateShare and queueDelay are smoothed over the samples, of which the last was at sampleTime.
	lateShare              float64
	queueDelay, sampleTime time.Duration
	// replyCount and thresholdCount, of the replies that name a threshold, decay with countHalfLife.
	replyCount, thresholdCount float64
	// Some servers count as saturated until saturationEnd, and most until networkSaturationEnd.
	saturationEnd, networkSaturationEnd time.Duration
	// Until localDelayEnd, replies are late because of the caller's own machine or link.
	localDelayEnd time.Duration
}

// addSample weighs a sample by the time since the last one. An operation's first request
// goes alone, and its reply comes in time to hold back the next operation.
func (f *feedback) addSample(isLate bool, now time.Duration) (weight float64) {
	elapsed := float64(now - f.sampleTime)
	weight = min(max(elapsed/float64(LateDelay), minSampleWeight), maxSampleWeight)
	if f.lateShare, f.sampleTime = f.lateShare*(1-weight), now; isLate {
		f.lateShare += weight
	}
	decay := math.Exp2(-elapsed / float64(countHalfLife))
	f.replyCount, f.thresholdCount = f.replyCount*decay, f.thresholdCount*decay
	return weight
}

func (f *feedback) addReply(queueDelay time.Duration, threshold Threshold, now time.Duration) {
	weight := max(f.addSample(queueDelay >= LateDelay, now), minDelayWeight)
	f.queueDelay += time.Duration(weight * float64(min(queueDelay, maxDelaySample)-f.queueDelay))
	if f.replyCount++; threshold > 0 {
		if f.thresholdCount++; f.hasSaturatedReplies() {
			f.saturationEnd = now + saturationMemory
		}
	}
	switch {
	case !f.IsCongested():
	case f.thresholdCount > max(minNetworkCount, minNetworkShare*f.replyCount):
		f.networkSaturationEnd, f.localDelayEnd = now+causeMemory, 0
	case f.replyCount >= minLocalCount && f.thresholdCount < maxLocalShare*f.replyCount:
		f.localDelayEnd = now + causeMemory
	}
}

// IsCongested reports whether most recent replies were late or busy.
func (f *feedback) IsCongested() bool { return f.lateShare > 0.5 }

// hasSaturatedReplies reports whether the latest replies name thresholds. Unlike
// Limiter.HasSaturatedServers, it ends as soon as other replies outweigh them.
func (f *feedback) hasSaturatedReplies() bool {
	return f.thresholdCount > minSaturatedShare*f.replyCount
}

// hasSpareCapacity reports whether the latest replies met no queue. Operations that wait
// then do so for a limit that has not recovered yet, which is no overload.
func (f *feedback) hasSpareCapacity() bool {
	return !f.IsCongested() && f.queueDelay < PromptDelay
}

// GetQueueDelay returns the mean time that the last few calls have spent in queues.
func (f *feedback) GetQueueDelay() time.Duration { return f.queueDelay }
