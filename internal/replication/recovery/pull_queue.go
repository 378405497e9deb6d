package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
)

// maxQueuedPullCount bounds the queued pulls that run at one time. After a power loss, every server of a region is a suspect.
const maxQueuedPullCount = 8

// pullKind is what a pull is for, in descending order of priority.
type pullKind uint8

const (
	// pullVerification regains withheld coverage.
	pullVerification pullKind = iota
	// pullCopy fills a gap.
	pullCopy
	// pullSuspect ends the hold of a server that has returned.
	pullSuspect
	// pullDependency fetches what a quota had refused.
	pullDependency
)

// pullQueue has every pull of a keyspace's records. A verification or a copy needs all its sources, so its
// pulls start together, and the download window of the sessions paces them. The others wait here for their turn.
type pullQueue struct {
	waiting []waitingPull
	running []runningPull
	timer   *host.Timer
}

type waitingPull struct {
	kind   pullKind
	source identity.PeerID
	// start calls startPull, unless the pull has become needless meanwhile.
	start func()
}

type runningPull struct {
	kind    pullKind
	session *reconcile.Session
}

// mustYield reports whether pulls of a higher priority than kind are moving what its own would.
func (rv *Recoverer) mustYield(kind pullKind) bool {
	return kind > pullVerification && rv.IsVerifying() || kind == pullDependency && rv.IsCopying()
}

// IsVerifying reports whether more than SpareCount pulls of a verification are making progress. Other comparisons
// wait meanwhile: they would move the same records, and delay the verifications that all servers' copies need.
func (rv *Recoverer) IsVerifying() bool {
	sources := map[identity.PeerID]bool{}
	isNew := rv.verifier.run != nil && rv.Router.Uptime()-rv.verifier.run.startTime < rv.Router.Network.RequestTimeout
	for _, pull := range rv.pulls.running {
		if pull.kind == pullVerification && (pull.session.IsAnswered() || isNew && pull.session.Received == nil) {
			sources[pull.session.Server.ID] = true
		}
	}
	return len(sources) > quorum.SpareCount
}

// startPull starts session now. Whatever its kind, a pull that has fenced its source is logged, and ends that source's hold.
func (rv *Recoverer) startPull(kind pullKind, session *reconcile.Session, done func(reconcile.Outcome)) {
	q, generation := &rv.pulls, rv.Member.GetGeneration()
	q.running, session.HasPriority = append(q.running, runningPull{kind, session}), kind == pullVerification
	session.Start(func(result reconcile.Outcome) {
		q.running = slices.DeleteFunc(q.running, func(pull runningPull) bool { return pull.session == session })
		// A source without a grant cannot be fenced, but a verification counts a finished pull from it, and so may those of others.
		if !session.IsProbe && (result.Source != nil || kind == pullVerification && result.Err == nil) {
			rv.logPull(generation, session)
		}
		if result.Source != nil && !session.IsProbe {
			rv.releasePulledSource(generation, session)
		}
		if done(result); len(q.waiting) > 0 {
			q.timer.Schedule(0)
		}
	})
}

// queuePull runs start in its turn, unless a pull of kind from source is waiting or running.
func (rv *Recoverer) queuePull(kind pullKind, source identity.PeerID, start func()) {
	q := &rv.pulls
	if slices.ContainsFunc(q.waiting, func(pull waitingPull) bool { return pull.kind == kind && pull.source == source }) ||
		slices.ContainsFunc(q.running, func(pull runningPull) bool { return pull.kind == kind && pull.session.Server.ID == source }) {
		return
	}
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].kind > kind {
		index--
	}
	q.waiting = slices.Insert(q.waiting, index, waitingPull{kind, source, start})
	q.timer.Schedule(0)
}

// startWaitingPulls drops all of them if the server may not copy. Their callers queue them again.
func (rv *Recoverer) startWaitingPulls() {
	q := &rv.pulls
	if !rv.Member.CanCopy() {
		q.waiting = nil
	}
	for len(q.waiting) > 0 && q.countQueuedRunning() < maxQueuedPullCount && !rv.mustYield(q.waiting[0].kind) {
		next := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		next.start()
	}
	if len(q.waiting) > 0 { // a pull can stop making progress without ending
		q.timer.Schedule(rv.Router.Network.RenewInterval)
	}
}

func (q *pullQueue) countQueuedRunning() (count int) {
	for _, pull := range q.running {
		if pull.kind >= pullSuspect {
			count++
		}
	}
	return count
}
