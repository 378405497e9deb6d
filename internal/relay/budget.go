package relay

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

// An answered call earns 1. An attempt through a new relay costs attemptCost, and
// successCost if it is answered. So attempts add at most half to the answered
// calls, and a sixth where silence means overload or dead servers.
const (
	attemptCost = 6
	successCost = 2
	// idleAttemptCount is the attempts that an idle peer can make at once.
	idleAttemptCount = 6
	// maxUnansweredCount is the attempts in a row without an answer after which silence
	// is taken for dead servers: repeated attempts at a server are then a period apart.
	maxUnansweredCount = 8
	// queryPeriodCount replaces that one period for a query. It outlasts a lookup, so its retries add no attempts.
	queryPeriodCount = 4
	// After needlessSearchCount Pings that needed no relay, searches are searchPeriodCount request timeouts apart.
	needlessSearchCount = 6
	searchPeriodCount   = 2
)

// budget limits the attempts through new relays. Calls on a remembered route are free.
type budget struct {
	flow.Budget
	// The calls answered in this period and the previous one earn by raising Burst,
	// since the calls of a burst become overdue together. Later they earn as usual.
	period, periodEnd    time.Duration
	count, previousCount int
	// Pings recur for as long as a write awaits a dead server, so they must not postpone the attempts of queries.
	all, queries streak
}

// streak is the attempts at silent targets since the last success. The latest was at attemptTime.
type streak struct {
	unansweredCount int
	attemptTime     time.Duration
}

// newBudget returns a budget that also earns attemptCount attempts in each period.
func newBudget(period time.Duration, attemptCount int) budget {
	return budget{Budget: flow.Budget{Share: 1, Rate: float64(attemptCount*attemptCost) / period.Seconds()}, period: period}
}

func (b *budget) advancePeriod(now time.Duration) {
	if now < b.periodEnd {
		return
	}
	b.Earn(b.previousCount)
	if b.previousCount = b.count; now >= b.periodEnd+b.period {
		b.Earn(b.previousCount)
		b.previousCount = 0
	}
	b.count, b.periodEnd = 0, now+b.period
}

func (b *budget) recordAnswer(now time.Duration) {
	b.advancePeriod(now)
	b.count++
}

// canAttempt reports whether the balance covers an attempt. After maxUnansweredCount, it refuses one within periodCount periods of the last.
func (b *budget) canAttempt(isQuery bool, now time.Duration, periodCount int) bool {
	b.advancePeriod(now)
	b.Burst = float64(idleAttemptCount*attemptCost + b.count + b.previousCount)
	s := b.listStreaks(isQuery)[0]
	return (s.unansweredCount < maxUnansweredCount || now-s.attemptTime >= time.Duration(periodCount)*b.period) && b.CanSpend(attemptCost, now)
}

// recordAttempt pays for an attempt that canAttempt has allowed.
func (b *budget) recordAttempt(isQuery bool, now time.Duration) {
	b.Spend(attemptCost)
	for _, s := range b.listStreaks(isQuery) {
		s.unansweredCount, s.attemptTime = s.unansweredCount+1, now
	}
}

// listStreaks returns those that count an attempt. The first also limits it.
func (b *budget) listStreaks(isQuery bool) []*streak {
	if isQuery {
		return []*streak{&b.queries, &b.all}
	}
	return []*streak{&b.all}
}

// recordOvertaken notes that count attempts were at a target that has answered directly.
func (b *budget) recordOvertaken(isQuery bool, count int) {
	for _, s := range b.listStreaks(isQuery) {
		s.unansweredCount = max(s.unansweredCount-count, 0)
	}
}

// recordUnforwarded notes that a relay has refused a query because it does not list the target.
func (b *budget) recordUnforwarded() {
	b.Earn(attemptCost - successCost)
	b.recordOvertaken(true, 1)
}

func (b *budget) recordSuccess() {
	b.Earn(attemptCost - successCost)
	b.all, b.queries = streak{}, streak{}
}
