package replication

import (
	"slices"
	"sort"
	"time"
)

// maxDownloadLoad bounds the missing records that sessions ask for at the same
// time, unless one session does. Under load every source has a few that this
// server is about to receive, and taking turns for those would make all rounds
// of all sessions sequential.
const maxDownloadLoad = 64

// comparisonsPerLoad is the compared records that count as one missing record, so
// that about three full requests are in flight. A request to every source at once
// would only queue there, time out and be repeated.
const comparisonsPerLoad = 200

// downloadQueue lets the sessions of a store take turns to pull the records that
// they know to be missing. Later ones then find their ranges equal, so each record
// is downloaded and verified about once, and recovery takes about one core.
type downloadQueue struct {
	// load is the sum of the tickets that sessions hold.
	load    int
	waiters []downloadWaiter
}

// downloadTicket is a session's share of the queue. The zero value is none.
type downloadTicket struct {
	load     int
	deadline time.Duration
}

type downloadWaiter struct {
	session *session
	load    int
}

// acquire reports whether s may send a round of load now. If not, its next round
// starts once it may. After a request timeout, a session gives way to the waiters.
func (q *downloadQueue) acquire(s *session, load int) bool {
	load = min(load, maxDownloadLoad)
	hasPriority := len(q.waiters) == 0 || s.ticket.load > 0 && s.Router.Uptime() < s.ticket.deadline
	isGranted := load == 0 || hasPriority && q.load-s.ticket.load+load <= maxDownloadLoad
	if !isGranted {
		// Short sessions go first, since a quorum need not wait for the longest.
		index := sort.Search(len(q.waiters), func(i int) bool { return q.waiters[i].session.roundCount > s.roundCount })
		q.waiters, load = slices.Insert(q.waiters, index, downloadWaiter{s, load}), 0
	}
	q.setLoad(s, load)
	for len(q.waiters) > 0 && q.load+q.waiters[0].load <= maxDownloadLoad {
		next := q.waiters[0]
		q.waiters = q.waiters[1:]
		q.setLoad(next.session, next.load)
		next.session.startRound()
	}
	return isGranted
}

func (q *downloadQueue) release(s *session) { q.acquire(s, 0) }

func (q *downloadQueue) setLoad(s *session, load int) {
	if s.ticket.load == 0 {
		s.ticket.deadline = s.Router.Uptime() + s.Router.Network.RequestTimeout
	}
	q.load, s.ticket.load = q.load-s.ticket.load+load, load
}
