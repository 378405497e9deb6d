package coordinator

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
)

const (
	// toleratedRoundCount is the needless rounds that delay no request, apart from one for each crash of a lease bound.
	toleratedRoundCount = 4
	// penaltyLeaseCount is the lease bounds in which the penalty falls by a renewal interval.
	penaltyLeaseCount = 4
	// maxSpreadRetryFactor is the longest time between two repeats of a spread, in expiry windows.
	maxSpreadRetryFactor = 4
)

// spreadPenalty adapts the silence after which a round starts. A round whose member renews after all was
// needless. Saturation causes many, and they add to it. So each raises the silence, which falls again with
// time. Needless rounds then stay at about a quarter of the crashes, and a crashed member still gets its round.
type spreadPenalty struct {
	// duration is as of updateTime. Its first renewal interval has no effect.
	duration, updateTime time.Duration
	// needlessCount is the needless rounds that have ended since updateTime.
	needlessCount int
}

func (l *leader) updateSpreadPenalty() {
	p, interval, leaseBound := &l.spreadPenalty, l.network.RenewInterval, l.network.GetLeaseBound()
	memberCount := l.roster.GetMembership(keyspace.BaseVersion).GetMemberCount()
	crashCount := l.churn.getRate(&l.network.Parameters) * leaseBound.Hours() * float64(memberCount)
	change := float64(p.needlessCount)/(toleratedRoundCount+crashCount) - float64(l.scanTime-p.updateTime)/float64(penaltyLeaseCount*leaseBound)
	maxDuration := interval + max(l.network.MembershipLease-l.network.EpochInterval-getLateSilence(&l.network.Parameters), 0)
	*p = spreadPenalty{duration: min(max(p.duration+time.Duration(change*float64(interval)), 0), maxDuration), updateTime: l.scanTime}
}

// getSpreadSilence returns the silence after which a round starts. It precedes the member's expiry.
func (l *leader) getSpreadSilence() time.Duration {
	return getLateSilence(&l.network.Parameters) + max(l.spreadPenalty.duration-l.network.RenewInterval, 0)
}

// getSpreadRetryDelay returns the time until a spread is requested again, after failureCount consecutive failures.
func (l *leader) getSpreadRetryDelay(failureCount int) time.Duration {
	window := roster.GetExpiryWindow(&l.network.Parameters)
	return flow.GetBackoff(window, maxSpreadRetryFactor*window, failureCount)
}
