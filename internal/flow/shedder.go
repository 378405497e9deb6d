package flow

import (
	"math"
	"time"
)

const (
	// targetDelay is the mean time from a read's arrival to its reply at a saturated server.
	targetDelay = 60 * time.Millisecond
	// shedInterval is the shortest time between two changes of the lasting threshold.
	shedInterval = 200 * time.Millisecond
	// shedGain is the change of the admitted share for each targetDelay of error.
	shedGain = 0.15
	// maxDelayRatio bounds that error.
	maxDelayRatio = 3
	// recoveryFactor raises the admitted share for each interval without a queue.
	recoveryFactor = 1.5
	// After minCalmIntervalCount intervals in a row below half of targetDelay, calmRecoveryFactor applies
	// instead. On shared cores the delay of a calm server can stay above that of an empty queue.
	minCalmIntervalCount = 3
	calmRecoveryFactor   = 3
	// minShedSampleCount is the reads of an interval below which refusing some gains nothing.
	minShedSampleCount = 3
	// While other work is pending for over maxOtherShare of the time, fewer reads than
	// minDominantSampleCount in an interval are not the cause of their delay.
	maxOtherShare          = 0.25
	minDominantSampleCount = 40
	// bulkWriteMemory is how long after a sign of a bulk write such work is assumed, also of other peers on the core.
	bulkWriteMemory = 10 * time.Second
	// minLateIntervalCount keeps a single stall from raising the lasting threshold.
	minLateIntervalCount = 3
	// minSuspension is the time without a request or a reply after which the server was idle or suspended.
	minSuspension = 2 * shedInterval
	// latenessMemory is how long after a late read such a time counts as a wait for the CPU.
	latenessMemory = 2 * time.Second
	// A run of refusals from majorityThreshold up ends with a prompt read that comes maxRefusalGap after the last,
	// or after saturationMemory. A gap alone may be one in which the server has only dropped requests.
	majorityThreshold = math.MaxUint8 / 2
	maxRefusalGap     = time.Second
)

// Shedder sets a server's threshold so that its reads take targetDelay on average.
// The zero value refuses nothing.
type Shedder struct {
	refusedShare float64
	// The sums are those of the interval that began at startTime.
	startTime, delaySum time.Duration
	sampleCount         int
	// previousRatio is the last interval's mean delay over targetDelay.
	previousRatio float64
	// lateIntervalCount is the latest intervals in a row that were above the target.
	lateIntervalCount int
	// calmIntervalCount is those that were below half of it.
	calmIntervalCount int
	// otherTime is the interval's sum of AddOtherWork, and otherShare its smoothed share.
	otherTime  time.Duration
	otherShare float64
	// bulkWriteEnd is bulkWriteMemory after the last AddBulkWrite.
	bulkWriteEnd time.Duration
	// isDelayedByOthers means that other work delays the reads, so refusing those would free nothing.
	isDelayedByOthers bool
	// lastDelay is the latest sample, taken at lastTime.
	lastDelay, lastTime time.Duration
	// activityTime is that of the latest request or reply, and resumeTime of the first after minSuspension.
	activityTime, resumeTime time.Duration
	// latenessEnd is latenessMemory after the latest delay above the target.
	latenessEnd time.Duration
	// overloadStart and refusalTime bound the present run of refusals from majorityThreshold up, if refusalTime is not 0.
	overloadStart, refusalTime time.Duration
}

// AddRefusal records that threshold has refused a request, and reports whether the server has refused
// most priorities for OverloadDelay. A caller with few operations has no history from which to know that.
func (s *Shedder) AddRefusal(threshold Threshold, now time.Duration) (isLasting bool) {
	if threshold < majorityThreshold {
		return false
	}
	if s.refusalTime == 0 || now-s.refusalTime >= saturationMemory {
		s.overloadStart = now
	}
	s.refusalTime = now
	return now-s.overloadStart >= OverloadDelay
}

// excludeSuspension returns the part of delay during which the server was running. A
// server that was late already has not been suspended, but waits for a saturated core.
func (s *Shedder) excludeSuspension(delay, now time.Duration) time.Duration {
	if now-s.activityTime >= minSuspension && now >= s.latenessEnd {
		s.resumeTime = now
	}
	if s.activityTime = now; delay > targetDelay {
		s.latenessEnd = now + latenessMemory
	}
	return min(delay, max(now-s.resumeTime, 0))
}

// AddSample records the time from the arrival of a read to its reply, and returns the
// lowest threshold for that reply.
func (s *Shedder) AddSample(delay, now time.Duration) Threshold {
	s.advance(now)
	s.lastDelay, s.lastTime = s.excludeSuspension(delay, now), now
	if s.delaySum += s.lastDelay; s.lastDelay <= targetDelay && now-s.refusalTime >= maxRefusalGap {
		s.refusalTime = 0
	}
	if s.sampleCount++; s.lastDelay > targetDelay/2 && s.isLoadedByReads() {
		return Saturated
	}
	return 0
}

// getRecentDelay returns the latest delay, until a queue of that length has had time to drain.
func (s *Shedder) getRecentDelay(now time.Duration) time.Duration {
	return max(s.lastDelay-max(now-s.lastTime-shedInterval, 0), 0)
}

// AddOtherWork records how long a write, a copy or other background work has taken.
func (s *Shedder) AddOtherWork(duration, now time.Duration) {
	s.otherTime += duration
	s.advance(now)
}

// AddBulkWrite records that a provider is sending large writes, or waits to.
func (s *Shedder) AddBulkWrite(now time.Duration) { s.bulkWriteEnd = now + bulkWriteMemory }

// GetThresholds returns the lasting threshold, which replies report, and the one for a
// request that has waited queueDelay. A sudden load would queue seconds of work before
// the first reacts, so the second halves the admitted share at once for each half of
// targetDelay beyond one and a half.
func (s *Shedder) GetThresholds(queueDelay, now time.Duration) (lasting, immediate Threshold) {
	s.advance(now)
	delay := s.getRecentDelay(now)
	if queueDelay = s.excludeSuspension(queueDelay, now); queueDelay > delay {
		delay, s.lastDelay, s.lastTime = queueDelay, queueDelay, now
	}
	admittedShare := 1 - s.refusedShare
	lasting = newThreshold(admittedShare)
	if excess := float64(delay)/float64(targetDelay) - 1.5; excess > 0 && s.isLoadedByReads() {
		return lasting, newThreshold(admittedShare * math.Exp2(-2*excess))
	}
	return lasting, lasting
}

func (s *Shedder) isLoadedByReads() bool {
	return !s.isDelayedByOthers || s.sampleCount >= minDominantSampleCount
}

func newThreshold(admittedShare float64) Threshold {
	return Threshold(min((1-admittedShare)*math.MaxUint8, math.MaxUint8-1))
}

func (s *Shedder) advance(now time.Duration) {
	elapsed := now - s.startTime
	if elapsed < shedInterval {
		return
	}
	s.otherShare += (min(float64(s.otherTime)/float64(elapsed), 2) - s.otherShare) * min(float64(elapsed)/float64(8*shedInterval), 1)
	s.isDelayedByOthers, s.otherTime = (s.otherShare > maxOtherShare || now < s.bulkWriteEnd) && s.sampleCount < minDominantSampleCount, 0
	ratio := 0.0
	if s.sampleCount >= minShedSampleCount && !s.isDelayedByOthers {
		ratio = float64(s.delaySum) / float64(s.sampleCount) / float64(targetDelay)
	}
	if s.lateIntervalCount++; ratio <= 1 {
		s.lateIntervalCount = 0
	}
	if s.calmIntervalCount += int(elapsed / shedInterval); ratio >= 0.5 {
		s.calmIntervalCount = 0
	}
	factor := 1 + shedGain*(1-min(ratio, maxDelayRatio))
	switch {
	case s.calmIntervalCount >= minCalmIntervalCount:
		factor = math.Pow(calmRecoveryFactor, float64(min(int(elapsed/shedInterval), s.calmIntervalCount-minCalmIntervalCount+1)))
	case ratio < 1.0/8:
		factor = math.Pow(recoveryFactor, float64(elapsed/shedInterval))
	case s.refusedShare == 0 && s.lateIntervalCount < minLateIntervalCount, ratio > 1 && ratio < 0.9*s.previousRatio:
		factor = 1 // it may be a stall, or the queue is draining already
	}
	s.refusedShare = 1 - min(max((1-s.refusedShare)*factor, 2.0/math.MaxUint8), 1)
	s.startTime, s.delaySum, s.sampleCount, s.previousRatio = now, 0, 0, ratio
}
