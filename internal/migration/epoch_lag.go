package migration

import (
	"time"

	"github.com/wayfern/wayfern/internal/view"
)

// epochLag is the real time that the epochs of one term have omitted, and the governor has yet to count.
// Among coordinators on several continents that is a third of all time with the timers of a development
// network. A new leader starts from 0, so an election can only prolong a wait.
type epochLag struct {
	total time.Duration
	// sinceReading is the part since the last reading. sinceStop is the part since the commit
	// of the policy that stopped v1 writes, less what shortenNotice has counted.
	sinceReading, sinceStop time.Duration
	isOldStopped            bool
}

// observe takes the policy.Observation.EpochLag of each epoch.
func (l *epochLag) observe(total time.Duration, isOldStopped bool) {
	added := max(total-l.total, 0)
	if l.sinceStop += added; !l.isOldStopped {
		l.sinceStop = 0
	}
	l.total, l.sinceReading, l.isOldStopped = total, l.sinceReading+added, isOldStopped
}

// shortenNotice makes notice expire by real time, as the timestamps that it waits for do.
func (l *epochLag) shortenNotice(notice *policyTimer, now view.Epoch) {
	if notice.isRunning && !notice.hasExpired(now) {
		notice.deadline, l.sinceStop = max(notice.deadline.Subtract(l.sinceStop), now), 0
	}
}
