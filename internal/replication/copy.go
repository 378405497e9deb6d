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

// maxRunTimeoutCount is the request timeouts after which a run ends, so that
// slow sources cannot delay the retry of failed ones. Its copies go on.
const maxRunTimeoutCount = 2

// source is a server that may hold some keys of a gap.
type source struct {
	endpoint identity.Endpoint
	keys     keyspace.Set
}

// sourceCopy is one pass over a source's records in keys.
type sourceCopy struct {
	keys keyspace.Set
	// fenceEpoch is the copier's epoch. The copy has the writes of all earlier ones.
	fenceEpoch view.Epoch
	hasReplied bool
	// state is set once all those records are durable here.
	state *wire.Source
}

// serves reports whether c, which may be nil, has a source's writes of epoch to keys.
func (c *sourceCopy) serves(keys keyspace.Set, epoch view.Epoch) bool {
	return c != nil && c.fenceEpoch > epoch && keys.Subtract(c.keys).IsEmpty()
}

// copies is the latest copies from each source, made in one generation. A copy
// serves every older gap, of which there are many after an outage.
type copies struct {
	generation        uint64
	running, finished map[identity.PeerID]*sourceCopy
}

func (c *copies) isTransferring() bool {
	for _, running := range c.running {
		if running.hasReplied {
			return true
		}
	}
	return false
}

// copyRun is one attempt to cover the keys of one gap.
type copyRun struct {
	holder  *Holder
	copies  *copies
	history *wire.History
	epoch   view.Epoch
	keys    keyspace.Set
	view    *view.View
	sources []source
	done    func(coverage.Map)

	timer, deadline *host.Timer
	// added is the coverage of the copies that had finished at the last check.
	added       coverage.Map
	hasProgress bool
	isDone      bool
}

// start copies from the sources that no earlier copy stands for. With isRetry,
// that includes those which did not cover the gap, since they may by now.
func (c *copyRun) start(isRetry bool) {
	router := c.holder.Router
	c.timer, c.deadline = host.NewTimer(router, c.check), host.NewTimer(router, c.finish)
	if c.added = c.computeCoverage(); c.isCovered(c.added, c.keys) {
		c.finish()
		return
	}
	for _, s := range c.sources {
		covered, isCopied := c.getCoverage(s)
		if (!isCopied || isRetry && !c.isCovered(covered, s.keys)) && !c.copies.running[s.endpoint.ID].serves(s.keys, c.epoch) {
			c.holder.startSourceCopy(c.copies, s)
		}
	}
	c.timer.Schedule(router.GetHedgeDelay())
	c.deadline.Schedule(maxRunTimeoutCount * router.Network.RequestTimeout)
}

func (h *Holder) startSourceCopy(all *copies, s source) {
	id := s.endpoint.ID
	for _, earlier := range []*sourceCopy{all.finished[id], all.running[id]} {
		if earlier != nil { // the new copy replaces it
			s.keys = s.keys.Union(earlier.keys)
		}
	}
	session := h.newPullSession(s.endpoint, s.keys)
	started := &sourceCopy{keys: s.keys, fenceEpoch: session.View.Epoch}
	all.running[id], session.NeedsSource = started, true
	session.OnReply = func() { started.hasReplied = true }
	session.Reconcile(func(outcome Outcome) {
		if all.running[id] == started {
			delete(all.running, id)
		}
		if started.state = outcome.Source; started.state != nil && !all.finished[id].serves(started.keys, started.fenceEpoch) {
			all.finished[id] = started
		}
		if run := h.catchUp.run; run != nil && !run.isDone {
			run.handleCopyEnd()
		} else if started.state != nil {
			h.catchUp.timer.Schedule(h.Router.GetHedgeDelay())
		}
	})
}

func (c *copyRun) handleCopyEnd() {
	if c.hasProgress = true; !c.isWaiting() {
		c.finish()
	}
}

func (c *copyRun) isWaiting() bool {
	return slices.ContainsFunc(c.sources, func(s source) bool { return c.copies.running[s.endpoint.ID] != nil })
}

func (c *copyRun) isCovered(covered coverage.Map, keys keyspace.Set) bool {
	return covered.GetKeys(coverage.Interval{First: c.epoch, Last: c.epoch}) == keys
}

func (c *copyRun) updateCoverage() {
	if c.hasProgress {
		c.added, c.hasProgress = c.computeCoverage(), false
	}
}

// check ends the run if it has all that it can get without waiting for silent
// sources. The other copies go on, for the records that were never confirmed.
func (c *copyRun) check() {
	c.updateCoverage()
	if c.isCovered(c.added, c.keys) || !c.isWaiting() || !c.copies.isTransferring() && c.holder.Member.GetView() != c.view {
		c.finish()
	} else {
		c.timer.Schedule(c.holder.Router.GetHedgeDelay())
	}
}

func (c *copyRun) finish() {
	c.isDone = true
	c.timer.Stop()
	c.deadline.Stop()
	c.updateCoverage()
	c.done(c.added)
}

// getCoverage returns what the finished copy from s covers of its keys, if there is one.
func (c *copyRun) getCoverage(s source) (covered coverage.Map, isCopied bool) {
	finished, past := c.copies.finished[s.endpoint.ID], &c.history.View
	if !finished.serves(s.keys, c.epoch) {
		return nil, false
	}
	return addOwnEpochs(finished.state, past.FindMember(s.endpoint.ID), past, c.epoch).Restrict(s.keys), true
}

// computeCoverage returns the epochs that F+1 copied sources cover. It leaves
// out the keys whose 3 holders could all be uncopied, unless those are all gone.
func (c *copyRun) computeCoverage() coverage.Map {
	var covered []coverage.Map
	copied := map[identity.PeerID]uint64{}
	for _, s := range c.sources {
		if sourceCoverage, isCopied := c.getCoverage(s); isCopied {
			covered, copied[s.endpoint.ID] = append(covered, sourceCoverage), c.copies.finished[s.endpoint.ID].state.Incarnation
		}
	}
	if len(covered) <= c.holder.Router.Network.FaultCount {
		return nil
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
