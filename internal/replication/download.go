package replication

import "time"

// minQueuedCount is the missing records from which a session waits for its turn.
// Under load every source has a few that this server is about to receive, and
// taking turns for those would make all rounds of all sessions sequential.
const minQueuedCount = 32

// downloadQueue lets one session of a store at a time pull the records that it
// knows to be missing. The others then find their ranges equal, so each record
// is downloaded and verified about once, and recovery takes at most one core.
type downloadQueue struct {
	holder    *session
	startTime time.Duration
	waiters   []downloadWaiter
}

type downloadWaiter struct {
	session *session
	resume  func()
}

// acquire reports whether s may pull now. If not, resume runs once it may. A
// session that has held the queue for a request timeout goes to its end.
func (q *downloadQueue) acquire(s *session, resume func()) bool {
	now := s.Router.Uptime()
	if q.holder == nil {
		q.holder, q.startTime = s, now
	}
	if q.holder == s && (len(q.waiters) == 0 || now-q.startTime < s.Router.Network.RequestTimeout) {
		return true
	}
	q.waiters = append(q.waiters, downloadWaiter{s, resume})
	q.release(s)
	return false
}

// release has no effect unless s holds the queue.
func (q *downloadQueue) release(s *session) {
	if q.holder != s {
		return
	}
	if q.holder = nil; len(q.waiters) > 0 {
		next := q.waiters[0]
		q.holder, q.startTime, q.waiters = next.session, s.Router.Uptime(), q.waiters[1:]
		next.resume()
	}
}
