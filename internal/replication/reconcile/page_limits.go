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
	// maxExtraPageCount bounds the full pages by whose time a timeout grows.
	maxExtraPageCount = 8
	// maxPageLimitCount bounds the servers whose limits are remembered.
	maxPageLimitCount = 256
)

// pageLimit is the page size for a server whose pages have timed out. A record has up to
// 4.5 kB and a link any rate, so only the time of earlier pages tells what fits.
type pageLimit struct {
	recordCount int
	// timeoutCount is the timeouts since the last page. It extends the next one, since
	// a server of an earlier release sends full pages regardless.
	timeoutCount int
}

// pageLimits has no entry for a server that gets full pages.
type pageLimits map[identity.PeerID]pageLimit

func (l pageLimits) getPageSize(server identity.PeerID) int {
	if limit, isLimited := l[server]; isLimited {
		return limit.recordCount
	}
	return pageSize
}

// getExtraCount returns the records by whose time the timeout of a page grows.
func (l pageLimits) getExtraCount(server identity.PeerID) int {
	if limit, isLimited := l[server]; isLimited {
		return pageSize * min(max(limit.timeoutCount, 1), maxExtraPageCount)
	}
	return 0
}

// noteTimeout follows a request for a page of up to recordCount records.
func (s *Session) noteTimeout(recordCount int) {
	limits := &s.downloads.pageLimits
	if *limits == nil || len(*limits) >= maxPageLimitCount {
		*limits = pageLimits{}
	}
	(*limits)[s.Server.ID] = pageLimit{max(recordCount/timeoutDivisor, minPageSize), (*limits)[s.Server.ID].timeoutCount + 1}
}

// notePage keeps a limited page within the time after which a session gives up its
// ranges, and other sessions would pull the same records over the same link.
func (s *Session) notePage(recordCount int, duration time.Duration) {
	limit, isLimited := s.downloads.pageLimits[s.Server.ID]
	switch releaseDelay := s.getReleaseDelay(); {
	case !isLimited || recordCount == 0:
		return
	case recordCount > limit.recordCount: // the server has ignored the limit, and needs the timeout that it had
		return
	case duration > releaseDelay:
		limit.recordCount = max(limit.recordCount/2, minPageSize)
	case duration < releaseDelay/3:
		limit.recordCount = max(limit.recordCount, 2*recordCount)
	}
	if limit.timeoutCount = 0; limit.recordCount >= pageSize {
		delete(s.downloads.pageLimits, s.Server.ID)
	} else {
		s.downloads.pageLimits[s.Server.ID] = limit
	}
}

func (s *Session) getReleaseDelay() time.Duration { return s.Router.Network.RequestTimeout / 2 }
