package lookup

import "time"

// overdueRoundTripCount bounds the wait for a first read. The router's own bound stays high after an overload.
const overdueRoundTripCount = 3

// isSilent reports whether reads are overdue, and none has been served.
func (l *lookup) isSilent() bool {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && l.servedCount == 0 && direct.hasOverdueRead() {
			return true
		}
	}
	return false
}

func (s *directSearch) hasOverdueRead() bool {
	if s.walk == nil && len(s.replicas) > 0 && s.replicas[0].isWaiting() {
		if roundTrip, _ := s.router.EstimateRoundTrip(s.replicas[0].Endpoint); s.lookup.getAge() >= max(firstReadDelay, overdueRoundTripCount*roundTrip) {
			return true
		}
	}
	return s.reads.CountOverdue(s.router) > 0
}

// getProbeTimeout returns the age up to which the lookup takes silence
// for an overload. Lookups that queue behind it make that more likely.
func (l *lookup) getProbeTimeout() time.Duration {
	if l.Router.Limiter.HasWaiters() {
		return l.Router.Network.RequestTimeout
	}
	return l.Router.Network.RequestTimeout / 2
}

// isProbing reports whether the servers may be overloaded, so that the lookup should
// not ask all of them before one has admitted it.
func (l *lookup) isProbing() bool {
	if l.servedCount > 0 {
		return false
	}
	age, limiter := l.getAge(), &l.Router.Limiter
	if l.refusedCount > 0 || limiter.HasSaturatedServers() && limiter.IsCongested() {
		return true
	}
	isEarly := l.attempt < wideAttempt || age < l.getProbeTimeout()
	return isEarly && (age < firstReadDelay || limiter.IsCongested() || limiter.HasSaturatedServers() || l.isSilent())
}

// mayBeQueued reports whether the missing replies may only be late. More requests would then delay them further.
func (l *lookup) mayBeQueued() bool {
	return (l.isCongested() || l.Router.Limiter.HasSaturatedServers()) && l.getAge() < min(l.Router.Network.RequestTimeout, l.options.Timeout/fallbackDelayDivisor)
}

// isStalled reports whether the lookup has taken longer than distance and queues explain.
func (l *lookup) isStalled() bool {
	return l.getAge() >= min(slowLookupAge, l.options.Timeout/fallbackDelayDivisor) && !l.mayBeQueued()
}
