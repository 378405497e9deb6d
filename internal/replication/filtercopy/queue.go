package filtercopy

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// pullQueue starts the pulls of a round in stages that double in size. The first few sources bring nearly
// every entry. Pulls beside them would each find and move the same ones, and later pulls find almost none.
type pullQueue struct {
	// waiting is those of Copier.running that have not started.
	waiting []*pull
	// extraConcurrency is the pulls that may run beside the first. It is 0 again once all have ended.
	extraConcurrency int
	timer            *host.Timer
}

// queuePull starts a pull in its turn, for those of keys that still have a gap then.
func (c *Copier) queuePull(server identity.Endpoint, keys keyspace.Set, scope scope) {
	p := c.newPull(server, keys, scope, func(error) {})
	p.isForGaps, c.queue.waiting = true, append(c.queue.waiting, p)
	c.queue.timer.Schedule(0)
}

// isOverdue reports whether p holds up no other pull. A source that has not answered yet may be dead.
func (p *pull) isOverdue() bool {
	return !p.isResponsive() || p.received == nil && p.requestTime != 0 && p.Router.Uptime()-p.requestTime >= p.Router.GetHedgeDelay()
}

func (c *Copier) startWaitingPulls() {
	q := &c.queue
	for len(q.waiting) > 0 {
		freeCount := 1 + q.extraConcurrency
		for _, p := range c.running {
			switch {
			case p.roundCount == 0:
			case !p.isOverdue():
				freeCount--
			default: // after a mass loss, the next source may be silent too
				freeCount++
			}
		}
		if freeCount <= 0 {
			q.timer.Schedule(c.Router.GetHedgeDelay())
			return
		}
		next := q.waiting[0]
		if q.waiting = slices.Delete(q.waiting, 0, 1); next.restrictKeys(c.Member.GetFilterGapKeys()) {
			next.startPass(c.Router.GetRetentionCutoff())
		} else {
			next.finish(nil)
		}
	}
}

// advanceQueue follows the end of p. After a pull of one request, the others are likely to be as short.
func (c *Copier) advanceQueue(p *pull) {
	switch q := &c.queue; {
	case len(c.running) == 0:
		q.extraConcurrency, c.streams.streamedKeys = 0, keyspace.Set{}
	case p.roundCount == 1 && p.source != nil && len(p.pulled) > 0:
		q.extraConcurrency = max(q.extraConcurrency, len(c.running))
	default:
		q.extraConcurrency++
	}
	c.queue.timer.Schedule(0)
}
