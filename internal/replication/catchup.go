package replication

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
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
	// isUrgent suspends pacing until every due copy has been made.
	isUrgent bool
	// hasFailed means that the latest attempt added no coverage.
	hasFailed bool
	// hasCaughtUp means that IsCaughtUp has been true since the process started.
	hasCaughtUp bool
	// run and copies are nil while there is no gap.
	run    *copyRun
	copies *copies
	// pastViews are the views of the gaps filled so far. Their members may have
	// caught up on older epochs since, after which the members of those delete.
	pastViews []*view.View
}

// selectGap prefers the keys whose records the server has had. Their gap closes in seconds,
// and must not wait for a bulk copy. While attempts fail, every other one is for all keys.
func (h *Holder) selectGap() (view.Epoch, keyspace.Set) {
	epoch, keys := h.Member.FindGap(h.getDueKeys().Intersect(h.Member.GetOldestCoveredKeys()))
	if keys.IsEmpty() || h.catchUp.hasFailed && !h.isCopying() && h.catchUp.retryCount%2 == 1 {
		return h.Member.FindGap(h.getDueKeys())
	}
	return epoch, keys
}

func (h *Holder) startCatchUp() {
	if h.catchUp.isRunning || !h.Member.CanCopy() {
		return
	}
	epoch, keys := h.selectGap()
	if keys.IsEmpty() {
		if c := h.catchUp.copies; c != nil && h.Router.Uptime()-c.startTime > h.Router.Network.MembershipLease/5 {
			h.Logger.Info("caught up", "keyspace", h.version, "duration", (h.Router.Uptime() - c.startTime).Round(time.Millisecond),
				"attempt_count", c.attemptCount, "copy_count", c.startedCount, "failed_copy_count", c.failedCount, "request_count", c.requestCount, "record_count", c.pulledCount)
		}
		h.catchUp.pastViews, h.catchUp.run, h.catchUp.copies = nil, nil, nil
		h.catchUp.isUrgent, h.catchUp.hasFailed = false, false
		h.catchUp.hasCaughtUp = h.catchUp.hasCaughtUp || h.IsCaughtUp()
		h.startSpread()
		return
	}
	generation := h.Member.GetGeneration()
	if h.catchUp.copies == nil || h.catchUp.copies.generation != generation {
		h.catchUp.copies = &copies{
			generation: generation, startTime: h.Router.Uptime(),
			running: map[identity.PeerID][]*sourceCopy{}, finished: map[identity.PeerID][]*sourceCopy{}, silenceEnds: map[identity.PeerID]time.Duration{},
		}
	}
	if keys = keys.Subtract(h.history.subtractDescribed(coverage.Gap{Keys: keys, Epoch: epoch})); keys.IsEmpty() {
		return // the gap may need no copy; fetchPastView schedules the next attempt
	}
	if h.isVerifying() {
		h.catchUp.timer.Schedule(h.Router.GetHedgeDelay())
		return
	}
	h.catchUp.isRunning = true
	h.catchUp.copies.attemptCount++
	finish := func(added coverage.Map) {
		if !isUsableResult(keys, listCellKeys(added)...) {
			added = nil
		}
		h.catchUp.isRunning, h.catchUp.hasFailed = false, len(added) == 0
		if h.Member.Cover(generation, added); len(added) > 0 {
			h.catchUp.retryCount = 0
			h.updateHistory()
		}
		var delay time.Duration
		if h.catchUp.retryCount++; h.catchUp.retryCount > 1 {
			delay = flow.GetBackoff(h.Router.GetHedgeDelay(), h.Router.Network.MembershipLease, h.catchUp.retryCount-2)
		}
		h.catchUp.timer.Schedule(delay)
		h.startSpread()
	}
	request := &wire.GetHistory{Keyspace: h.version, Position: keys.First(), Epoch: epoch}
	membership.CallCoordinator(h.Client, request, h.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err != nil || !h.Member.CanCopy() {
			finish(nil)
			return
		}
		h.startCopy(history, epoch, keys.Intersect(history.View.Prefix.Set()), finish)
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
func (h *Holder) startCopy(history *wire.History, epoch view.Epoch, keys keyspace.Set, done func(coverage.Map)) {
	past, current := &history.View, h.Member.GetView()
	h.noteGapSuspects(past, history.LastEpoch, history.SuspectBits)
	c := &copyRun{holder: h, history: history, epoch: epoch, keys: keys, view: current, copies: h.catchUp.copies, done: done}
	// The current view comes first, since it has the newest addresses.
	for _, v := range slices.Concat([]*view.View{current, past}, h.catchUp.pastViews) {
		for i := range v.Members {
			member := &v.Members[i]
			held := v.GetKeys(member).Intersect(keys)
			if held.IsEmpty() || member.Endpoint.ID == h.self {
				continue
			}
			index := slices.IndexFunc(c.sources, func(s source) bool { return s.endpoint.ID == member.Endpoint.ID })
			if index < 0 {
				index, c.sources = len(c.sources), append(c.sources, source{endpoint: member.Endpoint})
			}
			c.sources[index].keys = c.sources[index].keys.Union(held)
		}
	}
	h.Router.Random().Shuffle(len(c.sources), func(i, j int) { c.sources[i], c.sources[j] = c.sources[j], c.sources[i] })
	if !slices.ContainsFunc(h.catchUp.pastViews, func(v *view.View) bool { return v.ID == past.ID }) {
		// The newest views are the likeliest to have live members.
		h.catchUp.pastViews = append(h.catchUp.pastViews, past)[:min(len(h.catchUp.pastViews)+1, maxPastViewCount)]
	}
	h.catchUp.run = c
	c.start(h.catchUp.hasFailed)
}

// isCopying reports whether catch-up is downloading, as opposed to waiting for a
// coordinator or for silent sources.
func (h *Holder) isCopying() bool {
	return h.catchUp.copies != nil && h.catchUp.copies.isTransferring()
}
