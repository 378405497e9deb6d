package replication

import (
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxInFlightCount is the new records that a source may yield just because writes
// are arriving. Waiting for none kept the copy sequential under load.
const maxInFlightCount = 64

// source is a server that may hold some keys of a gap.
type source struct {
	endpoint   identity.Endpoint
	keys       keyspace.Set
	hasReplied bool
	isFinished bool
	// state is set once all its records in keys are durable here.
	state *wire.Source
	// fenceEpoch is the copier's epoch. The copy has the writes of all earlier ones.
	fenceEpoch view.Epoch
	covered    coverage.Map
}

// copyRun copies the keys of one gap. Sources start one at a time while they
// still have new records, so that each record is downloaded about once.
type copyRun struct {
	holder  *Holder
	history *wire.History
	epoch   view.Epoch
	keys    keyspace.Set
	view    *view.View
	copied  map[identity.PeerID]*source
	done    func(coverage.Map)

	sources       []*source
	startedCount  int
	finishedCount int
	timer         *host.Timer
	hasProgress   bool
	isDone        bool
}

func (c *copyRun) start() {
	c.timer = host.NewTimer(c.holder.Router, c.check)
	var reused, fresh []*source
	for _, s := range c.sources {
		if earlier := c.copied[s.endpoint.ID]; earlier == nil || earlier.fenceEpoch <= c.epoch {
			fresh = append(fresh, s)
		} else if s.keys = s.keys.Union(earlier.keys); s.keys != earlier.keys {
			fresh = append(fresh, s)
		} else {
			c.setState(s, earlier.state)
			reused = append(reused, s)
		}
	}
	c.sources, c.startedCount, c.finishedCount = slices.Concat(reused, fresh), len(reused), len(reused)
	if len(reused) > 0 && c.isCovered(c.computeCoverage()) {
		c.sources = reused
	}
	if c.finishedCount == len(c.sources) {
		c.check()
		return
	}
	c.timer.Schedule(c.holder.Router.GetHedgeDelay())
	c.startSources(1)
}

func (c *copyRun) setState(s *source, state *wire.Source) {
	if s.state, s.isFinished = state, true; state != nil {
		past := &c.history.View
		s.covered = addOwnEpochs(state, past.FindMember(s.endpoint.ID), past, c.epoch).Restrict(s.keys)
	}
}

func (c *copyRun) isCovered(added coverage.Map) bool {
	return added.GetKeys(coverage.Interval{First: c.epoch, Last: c.epoch}) == c.keys
}

func (c *copyRun) startSources(count int) {
	for ; count > 0 && c.startedCount < len(c.sources); count-- {
		s := c.sources[c.startedCount]
		c.startedCount++
		session := c.holder.newPullSession(s.endpoint, s.keys)
		if session.NeedsSource = true; session.View != nil {
			s.fenceEpoch = session.View.Epoch
		}
		session.OnReply = func() { s.hasReplied = true }
		session.Reconcile(func(outcome Outcome) { c.finishSource(s, outcome) })
	}
}

func (c *copyRun) finishSource(s *source, outcome Outcome) {
	c.finishedCount++
	c.hasProgress = true
	if c.setState(s, outcome.Source); s.state != nil {
		c.copied[s.endpoint.ID] = s
	}
	// Sources go on after the run is done, for the records that were never confirmed.
	if outcome.Err == nil && outcome.TransferCount <= maxInFlightCount {
		c.startSources(len(c.sources))
	} else {
		c.startSources(1)
	}
	if c.finishedCount == len(c.sources) {
		c.check()
	}
}

func (c *copyRun) isTransferring() bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return s.hasReplied && !s.isFinished })
}

// check ends the run if it has all that it can get without waiting for silent sources.
func (c *copyRun) check() {
	if c.isDone {
		return
	}
	isTransferring := c.isTransferring()
	if !isTransferring {
		c.startSources(1)
	}
	isExhausted := c.finishedCount == len(c.sources) || !isTransferring && c.startedCount == len(c.sources) && c.holder.Member.GetView() != c.view
	if c.hasProgress || isExhausted {
		added := c.computeCoverage()
		if c.hasProgress = false; isExhausted || c.isCovered(added) && c.startedCount == len(c.sources) {
			c.isDone = true
			c.timer.Stop()
			c.done(added)
			return
		}
	}
	c.timer.Schedule(c.holder.Router.GetHedgeDelay())
}

// computeCoverage returns the epochs that F+1 copied sources cover. It leaves
// out the keys whose 3 holders could all be uncopied, unless those are all gone.
func (c *copyRun) computeCoverage() coverage.Map {
	var covered []coverage.Map
	copied := map[identity.PeerID]uint64{}
	for _, s := range c.sources {
		if s.state != nil {
			covered, copied[s.endpoint.ID] = append(covered, s.covered), s.state.Incarnation
		}
	}
	var uncopied []keyspace.Set
	var stillListed keyspace.Set
	past := &c.history.View
	for i := range past.Members {
		member := &past.Members[i]
		if incarnation, isCopied := copied[member.Endpoint.ID]; member.Endpoint.ID == c.holder.self || isCopied && incarnation == member.Incarnation {
			continue
		}
		if uncopied = append(uncopied, past.GetKeys(member).Intersect(c.keys)); c.history.Listed[i] {
			stillListed = stillListed.Union(uncopied[len(uncopied)-1])
		}
	}
	blocked := keyspace.SelectAtLeast(config.MinHolderCount, uncopied).Intersect(stillListed)
	return coverage.SelectQuorum(covered, c.holder.Router.Network.FaultCount+1, c.keys.Subtract(blocked), c.epoch)
}
