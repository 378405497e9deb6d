package flow

import (
	"cmp"
	"math"
	"time"
)

// journal/first-providers-first.md has the measurements behind these values.
const (
	// targetDelay is the mean time from a read's arrival to its reply above which the threshold exceeds Saturated.
	targetDelay = 60 * time.Millisecond
	// maxShedDelay is that mean at the highest threshold. It is about half of the wait after which a request is dropped unread.
	maxShedDelay = 360 * time.Millisecond
	// onsetGain makes the threshold steeper until the overload has lasted. A sudden load would otherwise
	// queue seconds of work, and a refusal in that time only pauses its lookup.
	onsetGain = 3
	// shedSmoothingTime is the time over which the mean is smoothed, and maxShedWeight the weight of a rare sample.
	shedSmoothingTime = 100 * time.Millisecond
	maxShedWeight     = 0.5
	// minCalmTime with a mean below targetDelay ends an overload.
	minCalmTime = time.Second
	// minSuspension is the time without a request or a reply after which the server was idle or suspended.
	minSuspension = 400 * time.Millisecond
	// latenessMemory is how long after a late read such a time counts as a wait for the CPU.
	latenessMemory = 2 * time.Second
)

// Shedder makes a server's threshold proportional to the recent delay of its reads. That needs few samples,
// and a server that cannot shed its own load reports no more than its delay. The zero value refuses nothing.
type Shedder struct {
	// meanDelay is smoothed over the samples, of which the last was at sampleTime.
	meanDelay, sampleTime time.Duration
	// activityTime is that of the latest request or reply, and resumeTime of the first after minSuspension.
	activityTime, resumeTime time.Duration
	// latenessEnd is latenessMemory after the latest delay above the target.
	latenessEnd time.Duration
	// overloadStart and overloadTime are the first and the latest time of the present overload at which
	// meanDelay was above targetDelay. overloadStart is 0 without an overload.
	overloadStart, overloadTime time.Duration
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

// AddSample records the time from the arrival of a read to its reply or refusal, and returns the threshold for that reply.
func (s *Shedder) AddSample(delay, now time.Duration) Threshold {
	delay = min(s.excludeSuspension(delay, now), 2*maxShedDelay)
	if now-s.sampleTime >= latenessMemory {
		s.meanDelay, s.overloadStart = 0, 0
	}
	weight := min(float64(max(now-s.sampleTime, 0))/float64(shedSmoothingTime), maxShedWeight)
	s.meanDelay, s.sampleTime = s.meanDelay+time.Duration(weight*float64(delay-s.meanDelay)), now
	if s.meanDelay > targetDelay {
		s.overloadStart, s.overloadTime = cmp.Or(s.overloadStart, now), now
		return s.newThreshold(s.meanDelay, now)
	}
	if now-s.overloadTime > minCalmTime {
		s.overloadStart = 0
	}
	if delay > targetDelay/2 {
		return Saturated
	}
	return 0
}

// GetThreshold returns the threshold for a request that has waited queueDelay. One that has met no queue is never refused.
func (s *Shedder) GetThreshold(queueDelay, now time.Duration) Threshold {
	if delay := min(s.excludeSuspension(queueDelay, now), s.meanDelay); delay > targetDelay {
		return s.newThreshold(delay, now)
	}
	return 0
}

// newThreshold takes a delay above targetDelay. The lowest bit of the result is Threshold.IsLasting.
func (s *Shedder) newThreshold(delay, now time.Duration) Threshold {
	const levelCount = math.MaxUint8 / 2
	share, lowest := float64(delay-targetDelay)/float64(maxShedDelay-targetDelay), Saturated+2
	if now-s.overloadStart < OverloadDelay {
		share, lowest = onsetGain*share, Saturated+1
	}
	return lowest + 2*Threshold(min(share, 1)*(levelCount-1))
}
