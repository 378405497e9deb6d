package reconcile

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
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
	owner  *Session
	keys   keyspace.Set
	ranges []record.Range
}

// needsSplit reports whether d is all keys of s and has so many records that several
// sources should send its parts at once.
func (s *Session) needsSplit(d difference) bool {
	return s.CanPull && d.remote.Count > maxSplitCount*pageSize && bytes.Equal(d.bounds.Lower, s.bounds.Lower) && bytes.Equal(d.bounds.Upper, s.bounds.Upper)
}

// selectUnlocked returns the pending ranges of s that it may compare now, and the others.
func (s *Session) selectUnlocked(locks []rangeLock) (unlocked, locked []difference) {
	var ranges []record.Range
	for _, lock := range locks {
		if s.CanPull && !lock.keys.Intersect(s.Local.Keys).IsEmpty() {
			ranges = append(ranges, lock.ranges...)
		}
	}
	for _, d := range s.pending {
		if !d.isStale && !s.needsSplit(d) && slices.ContainsFunc(ranges, d.bounds.Overlaps) {
			locked = append(locked, d)
		} else {
			unlocked = append(unlocked, d)
		}
	}
	return unlocked, locked
}

// appendLock locks the listed parts of r, unless it expects few records. Under load every
// source has a few that this server is about to receive, and taking turns for those would
// make all rounds of all sessions sequential.
func (s *Session) appendLock(locks []rangeLock, r *round) []rangeLock {
	if r.getExpectedCount() < maxRoundLoad {
		return locks
	}
	lock := rangeLock{owner: s, keys: s.Local.Keys}
	for _, part := range r.parts {
		if part.IsListed {
			lock.ranges = append(lock.ranges, part.Range)
		}
	}
	return append(locks, lock)
}

func (s *Session) unlockRanges() {
	locks := &s.downloads.locks
	if index := slices.IndexFunc(locks.held, func(lock rangeLock) bool { return lock.owner == s }); index >= 0 {
		waiters := locks.waiters
		locks.held, locks.waiters = slices.Delete(locks.held, index, index+1), nil
		for _, waiter := range waiters {
			waiter.startRound()
		}
	}
}
