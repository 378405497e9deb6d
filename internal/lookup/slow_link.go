package lookup

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// pageTimeoutFactor times the timeout of a failed read of pages is that of the next ones.
	pageTimeoutFactor = 4
	// maxPageTimeoutFactor bounds those, in request timeouts.
	maxPageTimeoutFactor = pageTimeoutFactor * pageTimeoutFactor
)

// pageReads is the state of a lookup's reads that ask for pages instead of digests.
type pageReads struct {
	// unansweredCount is those that are in flight or have timed out.
	unansweredCount int
	// extendedTimeout is 0 until one times out in a lookup that hasLongTimeout.
	extendedTimeout time.Duration
	// hasFetched means that one has asked for a page that is known to exist.
	hasFetched bool
}

// limitPageReads makes read ask for digests if enough pages may already be on their way.
// On a slow link they are all late, and each further copy would delay them more.
func (l *lookup) limitPageReads(read *wire.Read, isFetch bool) {
	if !isFetch && l.pageReads.unansweredCount >= maxFirstPageFetchCount && l.getAge() >= firstReadDelay {
		read.NeedsDigests = true
	}
	if !read.NeedsDigests {
		l.pageReads.unansweredCount++
	}
}

// recordPageRead follows the end of query, which has a read.
func (l *lookup) recordPageRead(query *routing.Query, err error) {
	switch reads, timeout := &l.pageReads, l.Router.Network.RequestTimeout; {
	case query.Read.NeedsDigests:
	case !errors.Is(err, host.ErrTimeout):
		reads.unansweredCount--
	case l.hasLongTimeout:
		reads.extendedTimeout = max(reads.extendedTimeout, min(pageTimeoutFactor*max(query.Timeout, timeout), maxPageTimeoutFactor*timeout))
	}
}

// isLinkSlow reports whether the size of pages may explain the timeouts so far.
func (l *lookup) isLinkSlow() bool { return l.pageReads.extendedTimeout > 0 && l.pageReads.hasFetched }

// getReadTimeout returns the routing.Query.Timeout of a read of state. It is extended only if that
// server has the key already, since a late retransmission could otherwise disclose it. Half of
// the remaining time is left for other servers.
func (l *lookup) getReadTimeout(state *server) time.Duration {
	switch timeout := l.Router.Network.RequestTimeout; {
	case !state.isFetching && !l.isLinkSlow():
		return 0
	case !state.hasKey:
		return timeout
	default:
		return max(min(l.pageReads.extendedTimeout, (l.options.Timeout-l.getAge())/2), timeout)
	}
}

// getIdleTimeout returns how long a lookup goes on after its last provider.
func (l *lookup) getIdleTimeout() time.Duration {
	for _, s := range l.searches {
		if delegated, isDelegated := s.(*delegatedSearch); isDelegated && delegated.timeout > l.getBridgeTimeout() {
			return delegated.timeout
		}
	}
	switch timeout := l.Router.Network.RequestTimeout; {
	case len(l.continuedPages) > 0 && (!l.hasLastPage || l.pageReads.extendedTimeout > 0):
		return max(l.pageReads.extendedTimeout, timeout) * pageTimeoutFactor
	case l.isPaging():
		return timeout
	default:
		return timeout / 2
	}
}
