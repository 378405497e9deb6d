package reconcile

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// minPageSize is 35 kB with the largest leases.
	minPageSize = 8
	// timeoutDivisor is the factor by which a timeout shrinks a page.
	timeoutDivisor = 8
	// maxPageLimitCount bounds the servers whose limits are remembered.
	maxPageLimitCount = 256
)

// pageLimits has the page size of each server whose pages have timed out. A record has up to
// 4.5 kB and a link any rate, so only the time of earlier pages tells what fits.
type pageLimits map[identity.PeerID]int

func (l pageLimits) getPageSize(server identity.PeerID) int {
	if limit, isLimited := l[server]; isLimited {
		return limit
	}
	return pageSize
}

// noteTimeout follows a request for a page of up to recordCount records.
func (s *Session) noteTimeout(recordCount int) {
	limits := &s.downloads.pageLimits
	if *limits == nil || len(*limits) >= maxPageLimitCount {
		*limits = pageLimits{}
	}
	(*limits)[s.Server.ID] = max(recordCount/timeoutDivisor, minPageSize)
}

// notePage keeps a limited page within the time after which a session gives up its
// ranges, and other sessions would pull the same records over the same link.
func (s *Session) notePage(recordCount int, duration time.Duration) {
	limit, isLimited := s.downloads.pageLimits[s.Server.ID]
	switch releaseDelay := s.getReleaseDelay(); {
	case !isLimited || recordCount == 0:
		return
	case duration > releaseDelay:
		limit = max(limit/2, minPageSize)
	case duration < releaseDelay/3:
		limit = max(limit, 2*recordCount)
	}
	if limit >= pageSize {
		delete(s.downloads.pageLimits, s.Server.ID)
	} else {
		s.downloads.pageLimits[s.Server.ID] = limit
	}
}

func (s *Session) getReleaseDelay() time.Duration { return s.Router.Network.RequestTimeout / 2 }
