package reconcile

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minPageSize is 35 kB with the largest leases.
	minPageSize = 8
	// initialPageLimit is 250 kB of a stream, which has no leases.
	initialPageLimit = 4 * pageSize
	// timeoutDivisor is the factor by which a timeout shrinks a page.
	timeoutDivisor = 8
	// maxPageLimitCount bounds the servers whose limits are remembered.
	maxPageLimitCount = 256
)

// pageLimits has the page size of each server whose pages have timed out, or whose streams are fast. A record has up to
// 4.5 kB and a link any rate, so only the time of earlier pages tells what fits.
type pageLimits map[identity.PeerID]int

func getMaxPageSize(isStream bool) int {
	if isStream {
		return wire.MaxStreamPageSize
	}
	return pageSize
}

func (l pageLimits) getPageSize(server identity.PeerID, isStream bool) int {
	return min(cmp.Or(l[server], initialPageLimit), getMaxPageSize(isStream))
}

func (l *pageLimits) setLimit(server identity.PeerID, limit int) {
	if *l == nil || len(*l) >= maxPageLimitCount {
		*l = pageLimits{}
	}
	(*l)[server] = min(max(limit, minPageSize), wire.MaxStreamPageSize)
}

// endStream returns the pages of server to at most the default size.
func (l *pageLimits) endStream(server identity.PeerID) {
	l.setLimit(server, l.getPageSize(server, false))
}

// noteTimeout follows a request for a page of up to recordCount records.
func (s *Session) noteTimeout(recordCount int) {
	s.pageLimits.setLimit(s.Server.ID, recordCount/timeoutDivisor)
}

// notePage keeps a page within the time after which a session gives up its
// ranges, and other sessions would pull the same records over the same link.
func (s *Session) notePage(recordCount int, duration time.Duration) {
	limits := &s.pageLimits
	switch limit, releaseDelay := limits.getPageSize(s.Server.ID, true), s.getReleaseDelay(); {
	case recordCount == 0:
	case duration > releaseDelay && limit > pageSize:
		limits.setLimit(s.Server.ID, max(limit/2, pageSize))
	case duration > releaseDelay && limit < pageSize:
		limits.setLimit(s.Server.ID, limit/2)
	case duration < releaseDelay/3 && 2*recordCount > limit:
		limits.setLimit(s.Server.ID, 2*recordCount)
	}
}

func (s *Session) getReleaseDelay() time.Duration { return s.Router.Network.RequestTimeout / 2 }
