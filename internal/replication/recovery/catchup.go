package recovery

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxPastViewCount bounds the views whose members are remembered as sources.
const maxPastViewCount = 8

// catchUp fills a member's gaps in coverage, newest first.
type catchUp struct {
	timer *host.Timer
	// retryCount is the attempts since the view changed or coverage grew.
	retryCount int
	isRunning  bool
	// hasFailed means that the latest attempt added no coverage.
	hasFailed bool
	// run and copies are nil while there is no gap.
	run    *copyRun
	copies *copies
	// pastViews are the views of the gaps filled so far. Their members may have
	// caught up on older epochs since, after which the members of those delete.
	pastViews []*view.View
}

// selectGap prefers the keys whose records the server has had. Their gap closes in seconds,
// and must not wait for a bulk copy. While attempts fail, every other one is for all keys.
func (rv *Recoverer) selectGap() (view.Epoch, keyspace.Set) {
	epoch, keys := rv.Member.FindGap(rv.getDueKeys().Intersect(rv.Member.GetOldestCoveredKeys()))
	if keys.IsEmpty() || rv.catchUp.hasFailed && !rv.IsCopying() && rv.catchUp.retryCount%2 == 1 {
		return rv.Member.FindGap(rv.getDueKeys())
	}
	return epoch, keys
}

func (rv *Recoverer) startCatchUp() {
	if rv.catchUp.isRunning || !rv.Member.CanCopy() {
		return
	}
	epoch, keys := rv.selectGap()
	if keys.IsEmpty() {
		if c := rv.catchUp.copies; c != nil && rv.Router.Uptime()-c.startTime > rv.Router.Network.MembershipLease/5 {
			rv.Logger.Info("caught up", "keyspace", rv.Version, "duration", (rv.Router.Uptime() - c.startTime).Round(time.Millisecond),
				"attempt_count", c.attemptCount, "copy_count", c.startedCount, "failed_copy_count", c.failedCount, "request_count", c.requestCount, "record_count", c.pulledCount)
		}
		rv.catchUp.pastViews, rv.catchUp.run, rv.catchUp.copies = nil, nil, nil
		rv.catchUp.hasFailed = false
		rv.OnCatchUpStep()
		return
	}
	generation := rv.Member.GetGeneration()
	if rv.catchUp.copies == nil || rv.catchUp.copies.generation != generation {
		rv.catchUp.copies = &copies{
			generation: generation, startTime: rv.Router.Uptime(),
			running: map[identity.PeerID][]*sourceCopy{}, finished: map[identity.PeerID][]*sourceCopy{}, silenceEnds: map[identity.PeerID]time.Duration{},
		}
	}
	if keys = keys.Subtract(rv.history.subtractDescribed(coverage.Gap{Keys: keys, Epoch: epoch})); keys.IsEmpty() {
		return // the gap may need no copy; fetchPastView schedules the next attempt
	}
	if rv.mustYield(pullCopy) {
		rv.catchUp.timer.Schedule(rv.Router.GetHedgeDelay())
		return
	}
	rv.catchUp.isRunning = true
	rv.catchUp.copies.attemptCount++
	finish := func(added coverage.Map) {
		if !reconcile.IsUsableResult(keys, reconcile.ListCellKeys(added)...) {
			added = nil
		}
		rv.catchUp.isRunning, rv.catchUp.hasFailed = false, len(added) == 0
		if rv.Member.Cover(generation, added); len(added) > 0 {
			rv.catchUp.retryCount = 0
			rv.updateHistory()
		}
		var delay time.Duration
		if rv.catchUp.retryCount++; rv.catchUp.retryCount > 1 {
			delay = flow.GetBackoff(rv.Router.GetHedgeDelay(), rv.Router.Network.MembershipLease, rv.catchUp.retryCount-2)
		}
		rv.catchUp.timer.Schedule(delay)
		rv.OnCatchUpStep()
	}
	request := &wire.GetHistory{Keyspace: rv.Version, Position: keys.First(), Epoch: epoch}
	membership.CallCoordinator(rv.Client, request, rv.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err != nil || !rv.Member.CanCopy() {
			finish(nil)
			return
		}
		rv.startCopy(history, epoch, keys.Intersect(history.View.Prefix.Set()), finish)
	})
}

// addOwnEpochs returns the coverage of source together with the epochs of past,
// up to last, in which it was a replica. member is its entry in past, or nil.
func addOwnEpochs(source *wire.Source, member *view.Member, past *view.View, last view.Epoch) coverage.Map {
	if member == nil || member.Incarnation != source.Incarnation {
		return source.Coverage
	}
	return source.Coverage.Add(past.GetKeys(member), coverage.Interval{First: max(past.Epoch, source.Floor), Last: last})
}

// startCopy copies keys from every server that may hold them.
func (rv *Recoverer) startCopy(history *wire.History, epoch view.Epoch, keys keyspace.Set, done func(coverage.Map)) {
	past, current := &history.View, rv.Member.GetView()
	rv.noteGapSuspects(past, history.LastEpoch, history.SuspectBits)
	c := &copyRun{recoverer: rv, history: history, epoch: epoch, keys: keys, view: current, copies: rv.catchUp.copies, done: done}
	// The current view comes first, since it has the newest addresses.
	for _, v := range slices.Concat([]*view.View{current, past}, rv.catchUp.pastViews) {
		for i := range v.Members {
			member := &v.Members[i]
			held := v.GetKeys(member).Intersect(keys)
			if held.IsEmpty() || member.Endpoint.ID == rv.Self {
				continue
			}
			index := slices.IndexFunc(c.sources, func(s source) bool { return s.endpoint.ID == member.Endpoint.ID })
			if index < 0 {
				index, c.sources = len(c.sources), append(c.sources, source{endpoint: member.Endpoint})
			}
			c.sources[index].keys = c.sources[index].keys.Union(held)
		}
	}
	rv.Router.Random().Shuffle(len(c.sources), func(i, j int) { c.sources[i], c.sources[j] = c.sources[j], c.sources[i] })
	if !slices.ContainsFunc(rv.catchUp.pastViews, func(v *view.View) bool { return v.ID == past.ID }) {
		// The newest views are the likeliest to have live members.
		rv.catchUp.pastViews = append(rv.catchUp.pastViews, past)[:min(len(rv.catchUp.pastViews)+1, maxPastViewCount)]
	}
	rv.catchUp.run = c
	c.start(rv.catchUp.hasFailed)
}

// IsCopying reports whether catch-up is downloading, as opposed to waiting for a
// coordinator or for silent sources.
func (rv *Recoverer) IsCopying() bool {
	return rv.catchUp.copies != nil && rv.catchUp.copies.isTransferring()
}

// ScheduleCatchUp starts the next attempt to fill a gap now.
func (rv *Recoverer) ScheduleCatchUp() { rv.catchUp.timer.Schedule(0) }

// ScheduleChecks runs after a view change, which may start or end a verification, a hold or a dependency.
func (rv *Recoverer) ScheduleChecks() {
	rv.updateVerification()
	rv.scheduleHoldCheck()
	rv.scheduleDependencyCheck()
}
