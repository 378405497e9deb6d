package reconcile

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
)

// rangeLocks keeps two sessions from pulling the same records at once. A session goes on
// with its other ranges, and finds a locked one equal when it returns to it.
type rangeLocks struct {
	held []rangeLock
	// waiters is the sessions that have only locked ranges left.
	waiters []*lockWaiter
}

type lockWaiter struct {
	session     *Session
	cancelTimer func()
}

// rangeLock is the ranges that one round of owner pulls.
type rangeLock struct {
	owner *Session
	// isPage marks the lock of Session.storing, which owner has beside that of its round.
	isPage bool
	keys   keyspace.Set
	ranges []record.Range
}

// needsSplit reports whether d is all keys of s and lacks so many records that several
// sources should send its parts at once.
func (s *Session) needsSplit(d *difference) bool {
	return s.CanPull && d.stage == stageCompared && d.remote.Entries.Count-d.localCount > maxSplitCount*pageSize && bytes.Equal(d.bounds.Lower, s.bounds.Lower) && bytes.Equal(d.bounds.Upper, s.bounds.Upper)
}

// isPull reports whether the next step for d is likely to move records that other sources have too.
func (d difference) isPull() bool {
	hasSymbolList := d.sketch != nil && len(d.sketch.Cells) == 0 // which the next scan decodes
	return d.stage == stageTruncated || d.stage == stageCompared && (d.getDeficit() > 0 || hasSymbolList) || d.stage == stageDecoded && len(d.remoteOnly) > 0
}

// isBalanced reports whether each side has many of the symbols in which d differs. A pull from another source
// ends that after missed renewals, but not under bulk writes, so such a range waits only until recountPending.
func (d difference) isBalanced() bool {
	return d.stage == stageCompared && 2*(d.localCount-d.remote.Entries.Count) < d.estimatedCount
}

// selectUnlocked returns the pending ranges of s that it may compare now, and the others.
func (s *Session) selectUnlocked(locks []rangeLock) (unlocked, locked []difference) {
	var ranges []record.Range
	for _, lock := range locks {
		if s.CanPull && lock.owner != s && !lock.keys.Intersect(s.Local.Keys).IsEmpty() {
			ranges = append(ranges, lock.ranges...)
		}
	}
	for _, d := range s.pending {
		if (d.isPull() || s.countTime == 0 && d.isBalanced()) && !s.needsSplit(&d) && slices.ContainsFunc(ranges, d.bounds.Overlaps) {
			locked = append(locked, d)
		} else {
			unlocked = append(unlocked, d)
		}
	}
	return unlocked, locked
}

// appendLock locks the parts of r that ask for records or for a large sketch, unless it expects few records. Under load every
// source has a few that this server is about to receive, and taking turns for those would
// make all rounds of all sessions sequential.
func (s *Session) appendLock(locks []rangeLock, r *round) []rangeLock {
	if max(r.getExpectedCount(), r.deficit) < maxRoundLoad {
		return locks
	}
	lock := rangeLock{owner: s, keys: s.Local.Keys}
	for _, part := range r.parts {
		if part.IsListed || part.CellCount > sketch.MinCellCount {
			lock.ranges = append(lock.ranges, part.Range)
		}
	}
	return append(locks, lock)
}

// replaceLock moves the lock of s to r. The waiters see no moment without one, so the
// session that has decoded a range is the one that pulls all its differences.
func (s *Session) replaceLock(r *round) {
	locks := &s.downloads.locks
	index := locks.find(s, false)
	locks.held = s.appendLock(locks.held, r)
	locks.remove(index)
}

func (s *Session) unlockRanges() { s.downloads.locks.remove(s.downloads.locks.find(s, false)) }

func (s *Session) lockPage(bounds record.Range) {
	s.downloads.locks.held = append(s.downloads.locks.held, rangeLock{owner: s, isPage: true, keys: s.Local.Keys, ranges: []record.Range{bounds}})
}

func (s *Session) unlockPage() { s.downloads.locks.remove(s.downloads.locks.find(s, true)) }

func (l *rangeLocks) find(owner *Session, isPage bool) int {
	return slices.IndexFunc(l.held, func(lock rangeLock) bool { return lock.owner == owner && lock.isPage == isPage })
}

// remove ends the lock at index, unless that is -1, and lets the waiters try again.
func (l *rangeLocks) remove(index int) {
	if index < 0 {
		return
	}
	waiters := l.waiters
	l.held, l.waiters = slices.Delete(l.held, index, index+1), nil
	for _, waiter := range waiters {
		waiter.cancelTimer()
		waiter.session.startRound()
	}
}

// waitForUnlock starts the next round of s, whose pending ranges are all locked, once that may have changed.
func (s *Session) waitForUnlock() {
	locks, waiter := &s.downloads.locks, &lockWaiter{session: s, cancelTimer: func() {}}
	if slices.ContainsFunc(s.pending, func(d difference) bool { return d.stage == stageCompared }) {
		waiter.cancelTimer = s.Router.AfterFunc(max(s.countTime, s.replyTime)+s.Router.Network.RequestTimeout-s.Router.Uptime(), func() {
			locks.waiters = slices.DeleteFunc(locks.waiters, func(other *lockWaiter) bool { return other == waiter })
			s.recountPending()
		})
	}
	locks.waiters = append(locks.waiters, waiter)
	s.releaseDownload()
}

// recountPending lets s go on with the ranges whose deficit other sessions have ended.
// While providers write, some session may hold a lock on them at all times.
func (s *Session) recountPending() {
	s.offload(func() error {
		for i := range s.pending {
			if d := &s.pending[i]; d.stage == stageCompared {
				local, err := s.Local.summarize(d.bounds, newNamer(s.salt), 0)
				if d.localCount = local.digest.Entries.Count; err != nil {
					return err
				}
			}
		}
		return nil
	}, func() {
		s.countTime = s.Router.Uptime()
		s.startRound()
	})
}
