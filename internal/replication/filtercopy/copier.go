// Package filtercopy gains the coverage of the key filter. It pulls entries and deadlines from
// other servers until Q of them cover each gap, and answers their pulls. It does not wait for
// the copy of the records, and no quota or waiver affects it.
package filtercopy

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// intentLeaseCount is the leases after which every intent that an earlier process may have acknowledged has
// ended. A writer counts the acknowledgements of one lease, and the second is for requests in flight.
const intentLeaseCount = 2

// Recovery tells which gaps may close without a pull.
type Recovery interface {
	// GetDeferredFilterKeys returns those that a restart or a short split may soon take from the server again.
	GetDeferredFilterKeys() keyspace.Set
	IsFetchingHistory() bool
}

// scope is how widely a round pulls.
type scope uint8

const (
	// scopeFew pulls from as few servers as may suffice, and streams from none that has yet to copy itself.
	scopeFew scope = iota
	// scopeAll pulls everything from every present and former replica.
	scopeAll
)

// Copier fills the gaps of one keyspace's filter.
type Copier struct {
	*replica.Replica
	recovery Recovery
	// roundTimer starts pulls, and checkTimer judges those that have ended.
	roundTimer, checkTimer *host.Timer
	evidence               evidence
	// newestGapEpoch and dueKeys are those of the due gaps at the latest ScheduleFilterCopy.
	newestGapEpoch view.Epoch
	dueKeys        keyspace.Set
	// view is the server's at that time.
	view *view.View
	// progressTime is when a gap last became due, or coverage last grew.
	progressTime time.Duration
	running      []*pull
	// probed has the servers that repeatPull is asking.
	probed            map[identity.PeerID]bool
	isFetchingHistory bool
	streams           streamLocks
	queue             pullQueue
	// answerLoad is the requests of other servers in progress.
	answerLoad int
}

// New returns the copier of local.
func New(local *replica.Replica, recovery Recovery) *Copier {
	c := &Copier{Replica: local, recovery: recovery, probed: map[identity.PeerID]bool{}}
	c.roundTimer, c.checkTimer = host.NewTimer(c.Router, c.startRound), host.NewTimer(c.Router, func() { c.fillGaps() })
	c.streams.timer = host.NewTimer(c.Router, func() { c.releaseLocks(nil) })
	c.queue.timer = host.NewTimer(c.Router, c.startWaitingPulls)
	return c
}

// listDueGaps returns the gaps outside the deferred keys, newest first.
func (c *Copier) listDueGaps() []coverage.Gap {
	gaps := c.Member.ListFilterGaps()
	for i := range gaps {
		gaps[i].Keys = gaps[i].Keys.Subtract(c.recovery.GetDeferredFilterKeys())
	}
	return slices.DeleteFunc(gaps, func(gap coverage.Gap) bool { return gap.Keys.IsEmpty() })
}

// ScheduleFilterCopy runs after a view change, a grant or the end of a deferral, which may make a gap due.
func (c *Copier) ScheduleFilterCopy() {
	previousEpoch, previousKeys := c.newestGapEpoch, c.dueKeys
	c.dueKeys = keyspace.Set{}
	for _, gap := range c.listDueGaps() {
		c.newestGapEpoch, c.dueKeys = max(c.newestGapEpoch, gap.Epoch), c.dueKeys.Union(gap.Keys)
	}
	isNewGap := c.newestGapEpoch > previousEpoch || !c.dueKeys.Subtract(previousKeys).IsEmpty()
	if isNewGap {
		c.progressTime = c.Router.Uptime()
	}
	if v := c.Member.GetView(); isNewGap || v != c.view && !c.dueKeys.IsEmpty() { // an awaited replica may have returned
		c.view = v
		c.roundTimer.Schedule(c.Router.GetHedgeDelay()) // meanwhile the copy of the records brings the sources the view
	}
}

// fillGaps adds the coverage that the pulls so far give, and returns the remaining due gaps.
func (c *Copier) fillGaps() []coverage.Gap {
	for {
		gaps, hasProgress := c.listDueGaps(), false
		if len(gaps) == 0 {
			c.evidence = evidence{}
		}
		for _, gap := range gaps {
			if added := c.computeCoverage(gap); len(added) > 0 {
				c.Member.CoverFilter(added)
				hasProgress, c.progressTime = true, c.Router.Uptime()
			}
		}
		if !hasProgress {
			return gaps
		}
		c.roundTimer.Schedule(c.Router.Network.RenewInterval)
	}
}

// startRound pulls from the present and former replicas that do not count for a gap yet: at first from
// as few as may suffice, and then from all. The rounds of a gap that lasts are ever further apart.
func (c *Copier) startRound() {
	gaps := c.fillGaps()
	if len(gaps) == 0 {
		return
	}
	network := c.Router.Network
	c.roundTimer.Schedule(host.Jitter(c.Router, min(max((c.Router.Uptime()-c.progressTime)/2, network.RenewInterval), network.RepairInterval)))
	if !c.Member.CanCopy() {
		return
	}
	var sources []replica.Neighbor
	scope := scopeAll
	if c.Router.Uptime()-c.progressTime < 2*network.RenewInterval || slices.ContainsFunc(c.running, (*pull).isPromising) {
		scope = scopeFew
	}
	for _, gap := range gaps {
		if wait := c.getRestartWait(); wait > 0 && gap.Epoch >= c.Member.GetView().Epoch {
			c.roundTimer.Schedule(wait)
			continue
		}
		// In a wave of joins most servers miss a view, and are replicas in it of the keys that they had before.
		if previous, _ := c.Member.GetPreviousView(); previous != nil && c.recovery.IsFetchingHistory() {
			gap.Keys = gap.Keys.Subtract(c.Member.GetKeysIn(previous))
			c.roundTimer.Schedule(2 * c.Router.GetHedgeDelay())
		}
		listed := c.listSources(gap)
		c.sortSources(listed)
		if scope == scopeFew {
			listed = c.selectFewSources(gap, listed)
		}
		sources = mergeSources(sources, listed)
	}
	if len(c.evidence.sources) > 0 || len(sources)+len(c.running) < quorum.FilterSourceQuorum && !c.recovery.IsFetchingHistory() { // else the present replicas may suffice
		c.fetchHistory()
	}
	isPulling := slices.ContainsFunc(c.running, (*pull).isResponsive) // those pulls may close the gaps
	for _, source := range sources {
		id, keys := source.Endpoint.ID, c.selectUnpulledKeys(source, gaps)
		switch {
		case c.isBackedOff(id) && (keys.IsEmpty() || c.Member.GetView().FindMember(id) == nil):
		case !keys.IsEmpty():
			c.queuePull(source.Endpoint, keys, scope)
		case !isPulling || scope == scopeFew:
			c.repeatPull(source, scope)
		}
	}
}

// getRestartWait returns the time until a pull has the intents that were in flight at the latest unclean start.
// No view change fences those, so an earlier pull could miss one that the disk has acknowledged and lost.
func (c *Copier) getRestartWait() time.Duration {
	_, floorTime := c.Member.GetFilterFloor()
	return floorTime + intentLeaseCount*c.Router.Network.MembershipLease - c.Router.Uptime()
}

// fetchHistory asks a coordinator for the views in which the gaps end, one at a time.
func (c *Copier) fetchHistory() {
	for _, gap := range c.fillGaps() {
		for _, past := range c.evidence.listViews(gap) {
			gap.Keys = gap.Keys.Subtract(past.Prefix.Set())
		}
		if c.isFetchingHistory || gap.Keys.IsEmpty() {
			continue
		}
		c.isFetchingHistory = true
		request := &wire.GetHistory{Keyspace: c.Version, Position: gap.Keys.First(), Epoch: gap.Epoch}
		membership.CallCoordinator(c.Client, request, c.Router.Network.RenewInterval, func(history *wire.History, err error) {
			if c.isFetchingHistory = false; err == nil && history.View.Prefix.Contains(request.Position) && history.View.Epoch <= gap.Epoch && gap.Epoch <= history.LastEpoch {
				c.evidence.addView(pastView{&history.View, history.LastEpoch}, c.Member.ListFilterGaps())
				c.Member.CoverPastFilterView(&history.View, history.LastEpoch)
				c.roundTimer.Schedule(c.Router.Network.RenewInterval)
				c.fetchHistory()
			}
		})
	}
}
