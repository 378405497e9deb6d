package reconcile

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// bulkSourceCount is the sessions that pull a large difference in one key at once.
const bulkSourceCount = 3

// bulkPulls has the sessions that have found a large difference in all their keys. A few pull it, and the others
// then find with one scan that nothing is left. Each that took part would make both servers scan all keys several times.
type bulkPulls struct {
	active  []*Session
	waiters []*host.Timer
}

// acquireBulkPull reports whether s may go on now. If not, its next round starts once that may have changed.
func (s *Session) acquireBulkPull() bool {
	b, d, now, timeout := &s.downloads.bulkPulls, &s.pending[0], s.Router.Uptime(), s.Router.Network.RequestTimeout
	if !s.needsSplit(d) || slices.Contains(b.active, s) {
		return true
	}
	var pulledKeys []keyspace.Set
	overlay := keyspace.NewOverlay(MaxCombinedNodeCount)
	for _, other := range b.active {
		if other.isPullingFast() && overlay.TryAdd(other.Local.Keys) {
			pulledKeys = append(pulledKeys, other.Local.Keys)
		}
	}
	if now-s.replyTime >= streamTurnCount*timeout || !s.Local.Keys.Subtract(keyspace.SelectAtLeast(bulkSourceCount, pulledKeys)).IsEmpty() {
		b.active = append(b.active, s)
		return true
	}
	var timer *host.Timer
	timer = host.NewTimer(s.Router, func() {
		b.waiters = slices.DeleteFunc(b.waiters, func(other *host.Timer) bool { return other == timer })
		s.startRound()
	})
	timer.Schedule(s.getReleaseDelay())
	b.waiters = append(b.waiters, timer)
	s.releaseDownload()
	return false
}

// isPullingFast is false once the server is slow or has failed, since another one may be faster.
func (s *Session) isPullingFast() bool {
	return s.timeoutCount+s.busyCount == 0 && s.pageLimits.getPageSize(s.Server.ID, true) >= initialPageLimit &&
		(s.requestTime == 0 || s.Router.Uptime()-s.requestTime < s.getReleaseDelay())
}

// releaseBulkPull follows the end of s.
func (s *Session) releaseBulkPull() {
	b := &s.downloads.bulkPulls
	if index := slices.Index(b.active, s); index >= 0 {
		b.active = slices.Delete(b.active, index, index+1)
		for _, waiter := range b.waiters {
			waiter.Schedule(0)
		}
	}
}
