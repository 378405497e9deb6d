package filtercopy

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// stallTimeoutCount is the request timeouts without a reply after which a stream loses its lock.
	stallTimeoutCount = 2
	// maxLockTimeoutCount is those after which it loses the lock in any case, since a faulty server can make up entries.
	maxLockTimeoutCount = 16
)

// streamLocks lets one pull at a time stream each key. The others compare
// those keys afterwards, and find that the stream has brought most of their entries.
type streamLocks struct {
	held []streamLock
	// waiters is the pulls whose remaining keys overlap a lock.
	waiters []*pull
	timer   *host.Timer
	// streamedKeys is those of all locks since no pull last ran.
	streamedKeys keyspace.Set
	// releaseCount is the locks that have ended.
	releaseCount int
}

type streamLock struct {
	owner *pull
	keys  keyspace.Set
	// endTime is the uptime at which the lock lapses. A reply moves it, up to maxEndTime.
	endTime, maxEndTime time.Duration
}

func (l *streamLocks) getLockedKeys() (keys keyspace.Set) {
	for _, lock := range l.held {
		keys = keys.Union(lock.keys)
	}
	return keys
}

// lockKeys gives p those of keys that are not locked, and returns them.
func (c *Copier) lockKeys(p *pull, keys keyspace.Set) keyspace.Set {
	if keys = keys.Subtract(c.streams.getLockedKeys()); !keys.IsEmpty() {
		c.streams.held = append(c.streams.held, streamLock{owner: p, keys: keys, maxEndTime: c.Router.Uptime() + maxLockTimeoutCount*c.Router.Network.RequestTimeout})
		c.streams.streamedKeys = c.streams.streamedKeys.Union(keys)
		c.renewLock(p)
	}
	return keys
}

// renewLock follows a reply to p, which need not have a lock.
func (c *Copier) renewLock(p *pull) {
	for i := range c.streams.held {
		if lock, now := &c.streams.held[i], c.Router.Uptime(); lock.owner == p {
			lock.endTime = min(now+stallTimeoutCount*c.Router.Network.RequestTimeout, lock.maxEndTime)
			c.streams.timer.Schedule(lock.endTime - now)
		}
	}
}

// releaseLocks ends the lock of p, which may be nil, and the lapsed ones. It resumes the waiters that no lock blocks.
func (c *Copier) releaseLocks(p *pull) {
	l, now := &c.streams, c.Router.Uptime()
	heldCount := len(l.held)
	l.held = slices.DeleteFunc(l.held, func(lock streamLock) bool { return lock.owner == p || lock.endTime <= now })
	l.releaseCount += heldCount - len(l.held)
	l.timer.Stop()
	for _, lock := range l.held {
		l.timer.Schedule(lock.endTime - now)
	}
	lockedKeys, waiters := l.getLockedKeys(), l.waiters
	l.waiters = nil
	for _, waiter := range waiters {
		if waiter.remainingKeys.Intersect(lockedKeys).IsEmpty() {
			waiter.compareRemainingKeys()
		} else {
			l.waiters = append(l.waiters, waiter)
		}
	}
}

// waitForLocks releases the lock of p, and compares its remaining keys once no other pull streams them.
func (c *Copier) waitForLocks(p *pull) {
	c.streams.waiters = append(c.streams.waiters, p)
	c.releaseLocks(p)
}
