package flow

import (
	"math"
	"time"
)

// journal/first-providers-first.md has the measurements behind these values.
const (
	// targetDelay is the mean time from a read's arrival to its reply above which the threshold exceeds Saturated.
	targetDelay = 60 * time.Millisecond
	// maxShedDelay is that mean at the highest threshold. It is about half of the wait after which a request is dropped unread.
	maxShedDelay = 360 * time.Millisecond
	// Until an overload has lasted, the threshold is Saturated up to minOnsetDelay, and then crosses FirstBand by maxOnsetDelay.
	// So a spike costs nothing, and a sudden load, which would queue seconds of work, pauses all new lookups.
	minOnsetDelay, maxOnsetDelay = 140 * time.Millisecond, 200 * time.Millisecond
	// shedSmoothingTime is the time over which the mean is smoothed, and maxShedWeight the weight of a rare sample.
	shedSmoothingTime = 100 * time.Millisecond
	maxShedWeight     = 0.5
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
	// overloadTime rises while meanDelay is above targetDelay, up to twice OverloadDelay, and falls as fast otherwise.
	overloadTime time.Duration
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
	elapsed := max(now-s.sampleTime, 0)
	if s.readWork, s.sampleTime = s.readWork+1, now; elapsed >= latenessMemory {
		s.meanDelay, s.overloadTime, elapsed = 0, 0, 0
	}
	s.meanDelay += time.Duration(min(float64(elapsed)/float64(shedSmoothingTime), maxShedWeight) * float64(delay-s.meanDelay))
	if s.meanDelay > targetDelay {
		s.overloadTime = min(s.overloadTime+elapsed, 2*OverloadDelay)
	} else {
		s.overloadTime = max(s.overloadTime-elapsed, 0)
	}
	if delay > targetDelay/2 {
		return max(s.newThreshold(s.meanDelay), Saturated)
	}
	return s.newThreshold(s.meanDelay)
}

// GetThreshold returns the threshold for a request that has waited queueDelay. One that has met no queue is never refused.
func (s *Shedder) GetThreshold(queueDelay, now time.Duration) Threshold {
	return s.newThreshold(min(s.getOwnDelay(queueDelay, now), s.meanDelay))
}

func (s *Shedder) newThreshold(delay time.Duration) Threshold {
	isLasting := s.overloadTime >= OverloadDelay
	lowest, minDelay, maxDelay := FirstBand.Lowest, minOnsetDelay, maxOnsetDelay
	if isLasting {
		lowest, minDelay, maxDelay = ListBand.Lowest, targetDelay, maxShedDelay
	}
	if delay <= minDelay {
		return 0
	}
	share := min(float64(delay-minDelay)/float64(maxDelay-minDelay), 1)
	return (Threshold(lowest) + Threshold(share*float64(FirstBand.Highest-lowest))).MarkLasting(isLasting)
}
