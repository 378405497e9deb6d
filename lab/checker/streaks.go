package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// lostStreakLength is the number of failures that distinguishes a lost record
// from the timeouts that the success target allows: one in 10^9 by chance.
const lostStreakLength = 3

type streakKey struct {
	content history.Content
	version history.Version
}

// failureStreak is the UNAVAILABLE lookups of stored content outside faults,
// by readers of one version, since such a reader last found it.
type failureStreak struct {
	interval
	count int
}

func (c *checker) updateStreak(call lookup, failedOutsideFaults bool) {
	key := streakKey{call.Content, call.Version}
	if call.Outcome == history.Found {
		delete(c.streaks, key)
	} else if failedOutsideFaults && !call.IsReaderIsolated && (!call.IsRefusedLocally || call.IsFinal) {
		// An isolated or overloaded reader fails whatever the servers hold. After the load, a refusal counts.
		streak := c.streaks[key]
		if streak.count == 0 {
			streak.start = call.Scheduled
		}
		streak.end = call.Scheduled
		streak.count++
		c.streaks[key] = streak
	}
}

// judgeStreaks reports the content that was never found again.
func (c *checker) judgeStreaks() {
	const format = "stored content %d was UNAVAILABLE to v%d readers %d times outside faults, from %v to %v, and never found again"
	keys := slices.SortedFunc(maps.Keys(c.streaks), func(a, b streakKey) int {
		return cmp.Or(cmp.Compare(a.content, b.content), cmp.Compare(a.version, b.version))
	})
	for _, key := range keys {
		streak := c.streaks[key]
		arguments := []any{key.content, key.version, streak.count, streak.start, streak.end}
		if streak.count >= lostStreakLength && streak.end-streak.start > c.getRepairDeadline() {
			c.report.addViolation(RuleRecordLost, format, arguments...)
		} else {
			c.report.SuspectedLosses.addExample(format, arguments...)
		}
	}
}
