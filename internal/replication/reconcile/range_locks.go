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
	waiters []*Session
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

// selectUnlocked returns the pending ranges of s that it may compare now, and the others.
func (s *Session) selectUnlocked(locks []rangeLock) (unlocked, locked []difference) {
	var ranges []record.Range
	for _, lock := range locks {
		if s.CanPull && lock.owner != s && !lock.keys.Intersect(s.Local.Keys).IsEmpty() {
			ranges = append(ranges, lock.ranges...)
		}
	}
	for _, d := range s.pending {
		if d.stage != stageStale && d.stage != stageLeasesMoved && !s.needsSplit(&d) && slices.ContainsFunc(ranges, d.bounds.Overlaps) {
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
		waiter.startRound()
	}
}

// waitForUnlock starts the next round of s, whose pending ranges are all locked, once that may have changed.
func (s *Session) waitForUnlock() {
	s.downloads.locks.waiters = append(s.downloads.locks.waiters, s)
	s.releaseDownload()
}
