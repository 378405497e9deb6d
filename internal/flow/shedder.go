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
	// While reads are under fullReadShare of a server's work, they answer for only a part of their delay, and
	// at least for minDelayShare. Shedding them would free little, and writes and copies yield by their own rules.
	fullReadShare, minDelayShare = 0.5, 1.0 / 3
	// workUnitSize is the bytes of a write or a copy that cost as much as a call.
	workUnitSize = 2048
	// workHalfLife is that of the counts of work.
	workHalfLife = 2 * time.Second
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
	// readWork and otherWork count calls, and have decayed until workTime.
	readWork, otherWork float64
	workTime            time.Duration
}

// AddOtherWork records a call for a write or a copy, whose messages have byteCount bytes.
func (s *Shedder) AddOtherWork(byteCount int, now time.Duration) {
	s.decayWork(now)
	s.otherWork += 1 + float64(byteCount)/workUnitSize
}

func (s *Shedder) decayWork(now time.Duration) {
	if elapsed := now - s.workTime; elapsed >= workHalfLife/8 {
		factor := math.Exp2(-float64(elapsed) / float64(workHalfLife))
		s.readWork, s.otherWork, s.workTime = factor*s.readWork, factor*s.otherWork, now
	}
}

// getOwnDelay returns the part of delay for which the reads answer.
func (s *Shedder) getOwnDelay(delay, now time.Duration) time.Duration {
	delay = s.excludeSuspension(delay, now)
	if s.decayWork(now); s.otherWork == 0 {
		return delay
	}
	share := s.readWork / (s.readWork + s.otherWork) / fullReadShare
	return time.Duration(float64(delay) * min(max(share, minDelayShare), 1))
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
	delay = min(s.getOwnDelay(delay, now), 2*maxShedDelay)
	if s.readWork++; now-s.sampleTime >= latenessMemory {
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
	if delay := min(s.getOwnDelay(queueDelay, now), s.meanDelay); delay > targetDelay {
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
