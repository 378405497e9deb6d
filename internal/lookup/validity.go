package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// minClockCount keeps one server with the reader's own skew from vouching for it.
const minClockCount = 3

// answer is a server's authoritative and complete reply.
type answer struct {
	// sendTime is when its first request was sent.
	sendTime       time.Duration
	policySequence uint64
	version        keyspace.Version
}

// isClockTrusted reports whether the local clock, which judges expiry, is within
// ε of the servers' median. Only a tiny network leaves it with too few servers.
func (l *lookup) isClockTrusted() bool {
	return (l.Router.GetClockSampleCount() >= minClockCount || l.attempt >= walkAttempt) && l.isClockWithinTolerance()
}

func (f *Finder) isClockWithinTolerance() bool {
	networkTime, _ := f.Router.GetNetworkTime()
	return networkTime.Sub(f.Router.Now()).Abs() <= f.Router.Network.ClockTolerance
}

// addPage returns false if it cannot judge the expiries of page. The reply must
// then count for nothing, since the clock may be corrected during the lookup.
func (l *lookup) addPage(page *record.Page, hopCount int, traced *TracedRequest) bool {
	isUsable, previousCount := len(page.Claims) == 0 || l.isClockTrusted(), len(l.collector.records)
	if isUsable && !l.isRefused() {
		l.collector.addPage(page, l.Router.Now(), l.options.Limit)
	}
	if previousCount == 0 && len(l.collector.records) > 0 {
		l.providerHopCount = hopCount
	}
	if traced != nil {
		traced.ClaimCount, traced.ProviderCount = traced.ClaimCount+len(page.Claims), traced.ProviderCount+len(l.collector.records)-previousCount
	}
	return isUsable
}

// isCurrent reports whether an answer still counts. It must be under the newest
// policy. It must also be younger than the last expiry that was
// seen, because a renewal may have arrived between the answer and that expiry.
func (l *lookup) isCurrent(a answer) bool {
	if a.policySequence != l.Router.Directory.GetPolicy().Sequence {
		return false
	}
	expired := l.collector.lastExpired.Lease
	if expired != nil && l.Router.Now().Sub(expired.GetExpiryTime()) < l.Router.Uptime()-a.sendTime {
		return false
	}
	return len(l.collector.records) > 0 || !l.mayPrecedeMove(a)
}

// mayPrecedeMove reports whether a renewal may have moved a record unseen: it arrives in
// a's keyspace after that answered, and expires in another before that answers. Holders
// show the expired record for ε, which bounds the time between the two answers. While only
// the last keyspace is written, nothing arrives in the others.
func (l *lookup) mayPrecedeMove(a answer) bool {
	policy, tolerance := l.getPolicy(), l.Router.Network.ClockTolerance
	switch {
	case policy.Complete != 0:
		return false
	case policy.Required == keyspace.NewVersions(policy.Populated.Max()):
		return slices.Max(l.replyTimes[:a.version])-a.sendTime > tolerance
	}
	return l.Router.Uptime()-a.sendTime > tolerance || a.sendTime < l.minAnswerTime
}

// expireAnswersTogether runs before a retry. Once an answer can be ε old it voids all, or
// the retries could refresh the keyspaces alternately and never have both quorums at once.
func (l *lookup) expireAnswersTogether() {
	if now := l.Router.Uptime(); now-max(l.minAnswerTime, l.startTime) >= l.Router.Network.ClockTolerance {
		l.minAnswerTime = now
	}
}

// dropExpired discards the records that have expired since they arrived. If none
// remains, the lookup starts over: it finds a renewal or proves absence.
func (l *lookup) dropExpired() {
	if len(l.collector.records) > 0 && l.collector.dropExpired(l.Router.Now()) && len(l.collector.records) == 0 {
		l.answerTime = 0
		l.timer.Schedule(0)
	}
}
