package lookup

import (
	"time"

	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
)

// minClockCount keeps one server with the reader's own skew from vouching for it.
const minClockCount = 3

// isClockTrusted reports whether the local clock, which judges expiry, is within
// ε of the servers' median. Only a tiny network leaves it with too few servers.
func (l *lookup) isClockTrusted() bool {
	return (l.Router.GetClockSampleCount() >= minClockCount || l.attempt >= walkAttempt) && l.Router.IsWithinTolerance()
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
	} else if previousCount > 0 && len(l.collector.records) == 0 { // withdrawals have removed them
		l.startOver()
	}
	if traced != nil {
		traced.ClaimCount, traced.ProviderCount = traced.ClaimCount+len(page.Claims), traced.ProviderCount+max(len(l.collector.records)-previousCount, 0)
	}
	return isUsable
}

// proofReader is a lookup as a proof.Reader.
type proofReader lookup

func (r *proofReader) GetUptime() time.Duration         { return r.Router.Uptime() }
func (r *proofReader) GetClockTolerance() time.Duration { return r.Router.Network.ClockTolerance }
func (r *proofReader) GetPolicy() *policy.Policy        { return r.getPolicy() }
func (r *proofReader) GetPolicySequence() uint64        { return r.Router.Directory.GetPolicy().Sequence }
func (r *proofReader) HasRecord() bool                  { return len(r.collector.records) > 0 }

func (r *proofReader) GetLastExpiryAge() (age time.Duration, exists bool) {
	if expired := r.collector.lastExpired.Lease; expired != nil {
		return r.Router.Now().Sub(expired.GetExpiryTime()), true
	}
	return 0, false
}

// dropExpired discards the records that have expired since they arrived. If none
// remains, the lookup starts over: it finds a renewal or proves absence.
func (l *lookup) dropExpired() {
	if len(l.collector.records) > 0 && l.collector.dropExpired(l.Router.Now()) && len(l.collector.records) == 0 {
		l.startOver()
	}
}

// startOver follows the loss of the last record.
func (l *lookup) startOver() {
	l.answerTime = 0
	l.timer.Schedule(0)
}
