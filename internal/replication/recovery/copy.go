package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxRunTimeoutCount is the request timeouts after which a run ends, so that
// slow sources cannot delay the retry of failed ones. Its copies go on.
const maxRunTimeoutCount = 2

// maxSilenceLeaseCount bounds the time between two calls to a removed source that does not answer.
const maxSilenceLeaseCount = 4

// source is a server that may hold some keys of a gap.
type source struct {
	endpoint identity.Endpoint
	keys     keyspace.Set
	// isSplitOff means that keys came from a session's onSplit. They are not split
	// again, or a faulty source could start sessions without end.
	isSplitOff bool
	// displacedKeys is those of keys in which it is one of wire.History.Displaced.
	displacedKeys keyspace.Set
	// needsRepeat, if not nil, makes the copy a probe, which a copy follows if it returns true.
	needsRepeat func(*wire.Source) bool
}

// sourceCopy is one pass over a source's records in keys.
type sourceCopy struct {
	// local is that of the session, whose keys may shrink until it ends.
	local *reconcile.Selection
	// fenceEpoch is the copier's epoch. The copy has the writes of all earlier ones.
	fenceEpoch view.Epoch
	// session is nil once the copy has ended.
	session *reconcile.Session
	// state is set once all those records are durable here.
	state *wire.Source
	// retryTime is when the copies have run twice as long as they had at the end of this one.
	retryTime time.Duration
}

// IsAnswered reports whether the source of a running copy has replied, and not timed out since.
// The repeats of a request to a dead source take several timeouts, which must hold up nothing else.
func (c *sourceCopy) isAnswered() bool { return c.session.IsAnswered() }

// getCopiedKeys returns the keys for which copies have a source's writes of epoch.
func getCopiedKeys(copies []*sourceCopy, epoch view.Epoch) (keys keyspace.Set) {
	for _, c := range copies {
		if c.fenceEpoch > epoch {
			keys = keys.Union(c.local.Keys)
		}
	}
	return keys
}

// copies is the copies from each source, made in one generation. A copy
// serves every older gap, of which there are many after an outage.
type copies struct {
	generation        uint64
	running, finished map[identity.PeerID][]*sourceCopy
	// silenceEnds has, for a source that has not answered, the uptime before which it is called only if it is listed.
	silenceEnds map[identity.PeerID]time.Duration

	// The other fields are for the log.
	startTime                                                          time.Duration
	attemptCount, startedCount, failedCount, requestCount, pulledCount int
}

func (c *copies) isTransferring() bool {
	for _, running := range c.running {
		if slices.ContainsFunc(running, (*sourceCopy).isAnswered) {
			return true
		}
	}
	return false
}

// addFinished replaces the copies from id that added includes. Those of one source add up only if they are of one disk.
func (c *copies) addFinished(id identity.PeerID, added *sourceCopy, now time.Duration) {
	added.retryTime = 2*now - c.startTime
	c.finished[id] = append(slices.DeleteFunc(c.finished[id], func(other *sourceCopy) bool {
		return other.state.Incarnation != added.state.Incarnation || other.fenceEpoch <= added.fenceEpoch && other.local.Keys.Subtract(added.local.Keys).IsEmpty()
	}), added)
}

// countPullAsCopy lets a finished pull of a verification, begun in generation, serve the gaps too. It fences its source as a copy does.
func (rv *Recoverer) countPullAsCopy(generation uint64, pull *reconcile.Session) {
	if all := rv.catchUp.copies; all != nil && all.generation == generation && pull.Outcome.Source != nil && !pull.Local.Keys.IsEmpty() {
		all.addFinished(pull.Server.ID, &sourceCopy{local: &pull.Local, fenceEpoch: pull.View.Epoch, state: pull.Outcome.Source}, rv.Router.Uptime())
	}
}

// canRepeat keeps the repeats of a finished copy from crowding out the first copies of other sources.
func (c *copies) canRepeat(id identity.PeerID, now time.Duration) bool {
	return !c.isTransferring() || now >= c.finished[id][len(c.finished[id])-1].retryTime
}

// copyRun is one attempt to cover the keys of one gap.
type copyRun struct {
	recoverer *Recoverer
	copies    *copies
	history   *wire.History
	epoch     view.Epoch
	keys      keyspace.Set
	view      *view.View
	sources   []source
	done      func(coverage.Map)

	timer, deadline *host.Timer
	// partCoverages caches getPartCoverage, which every check needs for every source.
	partCoverages map[*sourceCopy]coverage.Map
	// added is the coverage of the copies that had finished at the last check.
	added       coverage.Map
	hasProgress bool
	isDone      bool
}

// addDisplacedSources adds the servers for which removed replicas of the gap may have stood.
func (c *copyRun) addDisplacedSources() {
	for _, displaced := range c.history.Displaced.GetList() {
		keys := displaced.Keys.Intersect(c.keys)
		if keys.IsEmpty() || displaced.Endpoint.ID == c.recoverer.Self {
			continue
		}
		index := slices.IndexFunc(c.sources, func(s source) bool { return s.endpoint.ID == displaced.Endpoint.ID })
		if index < 0 {
			index, c.sources = len(c.sources), append(c.sources, source{endpoint: displaced.Endpoint})
		}
		c.sources[index].keys, c.sources[index].displacedKeys = c.sources[index].keys.Union(keys), keys
	}
}

// start copies from the sources that no earlier copy stands for. With isRetry,
// that includes those which did not cover the gap, if they do by now.
func (c *copyRun) start(isRetry bool) {
	router := c.recoverer.Router
	c.addDisplacedSources()
	c.partCoverages = map[*sourceCopy]coverage.Map{}
	c.timer, c.deadline = host.NewTimer(router, c.check), host.NewTimer(router, c.finish)
	if c.added = c.computeCoverage(); c.isCovered(c.added, c.keys) {
		c.finish()
		return
	}
	for _, s := range c.sources {
		if router.Uptime() < c.copies.silenceEnds[s.endpoint.ID] && c.isRemoved(s.endpoint.ID) {
			continue
		}
		if covered, isCopied := c.getCoverage(s, keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)); isCopied && isRetry && c.copies.canRepeat(s.endpoint.ID, router.Uptime()) {
			s.keys = s.keys.Subtract(covered.GetKeys(coverage.Interval{First: c.epoch, Last: c.epoch}))
			s.needsRepeat = func(state *wire.Source) bool { return c.hasNewEvidence(s, state) }
		} else {
			s.keys = s.keys.Subtract(getCopiedKeys(c.copies.finished[s.endpoint.ID], c.epoch))
		}
		running := slices.DeleteFunc(slices.Clone(c.copies.running[s.endpoint.ID]), func(other *sourceCopy) bool { return other.session.Server != s.endpoint })
		if s.keys = s.keys.Subtract(getCopiedKeys(running, c.epoch)); !s.keys.IsEmpty() {
			c.recoverer.startSourceCopy(c.copies, s)
		}
	}
	c.timer.Schedule(router.GetHedgeDelay())
	c.deadline.Schedule(maxRunTimeoutCount * router.Network.RequestTimeout)
}

// hasNewEvidence reports whether another copy from s, which has reported state, could change
// computeCoverage. Servers that wait for each other would otherwise compare their stores at each attempt.
func (c *copyRun) hasNewEvidence(s source, state *wire.Source) bool {
	past := &c.history.View
	covered := addOwnEpochs(state, past.FindMember(s.endpoint.ID), past, c.epoch).GetKeys(coverage.Interval{First: c.epoch, Last: c.epoch})
	return !covered.Intersect(s.keys).IsEmpty() || slices.ContainsFunc(c.copies.finished[s.endpoint.ID], func(part *sourceCopy) bool {
		return part.state.Incarnation != state.Incarnation || part.state.Floor == wire.WithheldFloor && state.Floor != wire.WithheldFloor
	})
}

func (rv *Recoverer) startSourceCopy(all *copies, s source) {
	id := s.endpoint.ID
	session := rv.reconciler.NewPullSession(wire.PurposeCatchUp, s.endpoint, s.keys)
	started := &sourceCopy{local: &session.Local, fenceEpoch: session.View.Epoch, session: session}
	all.running[id], session.NeedsSource, session.GetNeededKeys = append(all.running[id], started), true, rv.Member.GetKeys
	if session.IsProbe = s.needsRepeat != nil; !s.isSplitOff {
		session.OnSplit = func(keys keyspace.Set) {
			if rv.Member.CanCopy() { // a new incarnation has no view yet
				rv.startSourceCopy(all, source{endpoint: s.endpoint, keys: keys, isSplitOff: true})
			}
		}
	}
	if run := rv.catchUp.run; run != nil && len(all.running[id])+len(all.finished[id]) == 1 && run.history.View.FindMember(rv.Self) == nil {
		session.ViewDelta = view.NewDelta(&run.history.View, session.View) // which has just listed this server
	}
	all.startedCount++
	rv.startPull(pullCopy, session, func(result reconcile.Outcome) {
		if !session.IsProbe && result.Source != nil {
			rv.noteAwaitedPull(all.generation, id, result.ComparedKeys)
		}
		if all.requestCount, all.pulledCount = all.requestCount+session.RoundCount, all.pulledCount+result.PulledCount; result.Source == nil {
			all.failedCount++
			rv.Logger.Debug("cannot copy from a source", "keyspace", rv.Version, "source", id, "error", result.Err)
		}
		if session.Received == nil && errors.Is(result.Err, host.ErrTimeout) {
			all.silenceEnds[id] = rv.getSilenceEnd(all.startTime)
		}
		started.session, started.state = nil, result.Source
		all.running[id] = slices.DeleteFunc(all.running[id], func(c *sourceCopy) bool { return c == started })
		if session.IsProbe {
			if started.state = nil; result.Source != nil && rv.catchUp.copies == all && rv.Member.CanCopy() && s.needsRepeat(result.Source) {
				rv.startSourceCopy(all, source{endpoint: s.endpoint, keys: s.keys})
			}
		} else if started.state != nil {
			all.addFinished(id, started, rv.Router.Uptime())
		}
		if run := rv.catchUp.run; run != nil && !run.isDone {
			run.handleCopyEnd(started.state != nil)
		} else if started.state != nil {
			rv.catchUp.timer.Schedule(rv.Router.GetHedgeDelay())
		}
	})
}

// getSilenceEnd returns when to call a removed source again that has just timed out, in
// work that began at startTime. One that returns is listed again, and then called at once.
func (rv *Recoverer) getSilenceEnd(startTime time.Duration) time.Duration {
	now := rv.Router.Uptime()
	return now + min((now-startTime)/2, maxSilenceLeaseCount*rv.Router.Network.MembershipLease)
}

func (c *copyRun) handleCopyEnd(isFinished bool) {
	if c.hasProgress = c.hasProgress || isFinished; !c.isWaiting() {
		c.finish()
	}
}

// isWaiting ignores a removed source whose reply is overdue. Most of those are dead, and
// their timeouts would delay each of many gaps. If one finishes its copy, another run follows.
func (c *copyRun) isWaiting() bool {
	router := c.recoverer.Router
	return slices.ContainsFunc(c.sources, func(s source) bool {
		return slices.ContainsFunc(c.copies.running[s.endpoint.ID], func(running *sourceCopy) bool {
			return running.isAnswered() || router.Uptime()-running.session.StartTime < router.GetHedgeDelay() || !c.isRemoved(s.endpoint.ID)
		})
	})
}

func (c *copyRun) isRemoved(id identity.PeerID) bool {
	if c.view.Prefix.Contains(id.Position()) {
		return c.view.FindMember(id) == nil
	}
	index := slices.IndexFunc(c.history.View.Members, func(member view.Member) bool { return member.Endpoint.ID == id })
	return index >= 0 && !c.history.Listed[index]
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
	if c.isCovered(c.added, c.keys) || !c.isWaiting() || !c.copies.isTransferring() && c.recoverer.Member.GetView() != c.view {
		c.finish()
	} else {
		c.timer.Schedule(c.recoverer.Router.GetHedgeDelay())
	}
}

func (c *copyRun) finish() {
	c.isDone = true
	c.timer.Stop()
	c.deadline.Stop()
	c.updateCoverage()
	c.done(c.added)
}

// getCoverage returns what the finished copies from s cover, if they have all its keys
// and their sets fit into overlay.
func (c *copyRun) getCoverage(s source, overlay *keyspace.Overlay) (covered coverage.Map, isCopied bool) {
	finished := c.copies.finished[s.endpoint.ID]
	if !s.keys.Subtract(getCopiedKeys(finished, c.epoch)).IsEmpty() {
		return nil, false
	}
	for _, part := range finished {
		if keys := part.local.Keys.Intersect(s.keys); part.fenceEpoch > c.epoch && !keys.IsEmpty() {
			if !overlay.TryAdd(append(reconcile.ListCellKeys(part.state.Coverage), keys)...) {
				return nil, false
			}
			covered = covered.Merge(c.getPartCoverage(s.endpoint.ID, part, keys))
		}
	}
	return covered, true
}

// getPartCoverage returns the epochs, up to the gap's, that the finished copy part from id covers in keys.
// Without the later epochs, most cells of a source that is catching up itself become one.
func (c *copyRun) getPartCoverage(id identity.PeerID, part *sourceCopy, keys keyspace.Set) coverage.Map {
	covered, isCached := c.partCoverages[part]
	if !isCached {
		state, past := *part.state, &c.history.View
		state.Coverage = state.Coverage.Restrict(keys).Truncate(keyspace.FullSet(), c.epoch+1)
		covered = addOwnEpochs(&state, past.FindMember(id), past, c.epoch).Restrict(keys)
		c.partCoverages[part] = covered
	}
	return covered
}

// computeCoverage returns the epochs that F+1 copied sources cover. It leaves out
// the keys whose 3 holders could all be uncopied, unless those are all gone and every present
// or displaced replica is copied, since they may have stood for one. A source
// with a gap may have replaced a holder, so it stands for none of the epochs up to its
// gap. Those are then left for a copy from the replicas before it.
func (c *copyRun) computeCoverage() coverage.Map {
	var covered []coverage.Map
	var uncopiedReplicaKeys keyspace.Set
	// claimedKeys is where a copied source has not handed off the epoch, and so must cover it.
	copied, claimedKeys := map[identity.PeerID]coverage.Map{}, map[identity.PeerID]keyspace.Set{}
	past, overlay := &c.history.View, keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	for _, s := range c.sources {
		sourceCoverage, isCopied := c.getCoverage(s, overlay)
		if !isCopied {
			uncopiedReplicaKeys = uncopiedReplicaKeys.Union(c.view.GetKeysOf(s.endpoint.ID)).Union(s.displacedKeys)
			continue
		}
		covered = append(covered, sourceCoverage)
		finished := c.copies.finished[s.endpoint.ID]
		if member := past.FindMember(s.endpoint.ID); member != nil && member.Incarnation == finished[0].state.Incarnation {
			copied[s.endpoint.ID], claimedKeys[s.endpoint.ID] = sourceCoverage, sourceCoverage.GetKeys(coverage.Interval{First: c.epoch, Last: c.epoch})
			if slices.ContainsFunc(finished, func(part *sourceCopy) bool { return part.state.Floor == wire.WithheldFloor }) {
				claimedKeys[s.endpoint.ID] = c.keys
			}
		}
	}
	sourceQuorum := c.recoverer.Router.Network.GetQuorums().GetSourceQuorum()
	if len(covered) < sourceQuorum {
		return nil
	}
	hasOwnDisk := !c.recoverer.Member.GetKeysIn(past).IsEmpty() // and not a wiped one under the same id
	return coverage.SelectQuorum(covered, sourceQuorum, c.keys, c.epoch, func(epochs coverage.Interval) keyspace.Set {
		var uncopied []keyspace.Set
		blockedKeys := uncopiedReplicaKeys
		for i := range past.Members {
			member, keys := &past.Members[i], c.keys
			if sourceCoverage, isCopied := copied[member.Endpoint.ID]; isCopied {
				keys = claimedKeys[member.Endpoint.ID].Subtract(sourceCoverage.GetKeys(epochs))
			}
			if member.Endpoint.ID == c.recoverer.Self && hasOwnDisk || keys.IsEmpty() {
				continue
			}
			if uncopied = append(uncopied, past.GetKeys(member).Intersect(keys)); c.history.Listed[i] {
				blockedKeys = blockedKeys.Union(uncopied[len(uncopied)-1])
			}
		}
		return keyspace.SelectAtLeast(quorum.MinHolderCount, uncopied).Intersect(blockedKeys)
	})
}
