package rebalance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	repairConcurrency = 4
	// earlyRepairDivisor limits rounds that follow a change to 8 per RepairInterval.
	earlyRepairDivisor = 8
	// repairSampleCount is the random neighbors with which a round first compares
	// each key. If only some replicas have a record, one of their 40 comparisons
	// almost surely shows it, and that server goes on to all its neighbors.
	repairSampleCount = 2
	// maxPostponedShare is the longest time between the starts of two rounds, as a share of RepairInterval.
	maxPostponedShare = 15.0 / 16
	// maxRepairTimeoutCount is the request timeouts after which a round goes on
	// without waiting for a session.
	maxRepairTimeoutCount = 4
	// maxExtensionCount bounds how often that time starts again.
	maxExtensionCount = 4
)

// repairDemand is what a round must do. Each includes the previous one.
type repairDemand uint8

const (
	// demandSample compares further neighbors only if the sample differs.
	demandSample repairDemand = iota
	// demandAll compares all neighbors.
	demandAll
	// demandAllSoon also starts early.
	demandAllSoon
)

func (r *repair) raiseDemand(demand repairDemand) { r.demand = max(r.demand, demand) }

// repair reconciles with the closest live servers, members or not, so it needs
// no coordinator.
type repair struct {
	timer     *host.Timer
	startTime time.Duration
	isRunning bool
	// demand is that for the next round.
	demand repairDemand
	// isViewStale means that the server has had no lease, or a dead member in its
	// view, since staleTime.
	isViewStale bool
	staleTime   time.Duration
	// sessions has this round's sessions, and earlier ones that have not ended.
	sessions map[identity.PeerID]*reconcile.Session
}

// HandleNeighborChange repairs early while there is no lease. With one, the
// change reaches the view, and catch-up moves the records.
func (rb *Rebalancer) HandleNeighborChange() {
	if rb.checkViewStaleness(); rb.Member.IsCutOff() {
		rb.requestRepair()
	}
}

// FollowIntervals shortens the waits that began under longer intervals.
func (rb *Rebalancer) FollowIntervals() {
	rb.repair.timer.LimitDelay(host.Jitter(rb.Router, rb.Router.Network.RepairInterval*3/4))
	rb.handoff.timer.LimitDelay(host.Jitter(rb.Router, rb.Router.Network.RepairInterval/2))
}

func (rb *Rebalancer) requestRepair() {
	network := rb.Router.Network
	rb.repair.raiseDemand(demandAllSoon)
	rb.repair.timer.Schedule(max(rb.repair.startTime+network.RepairInterval/earlyRepairDivisor-rb.Router.Uptime(), network.ProbeInterval))
}

// checkViewStaleness reports whether the view has been stale for long enough that
// repair goes by the routing table. A short split ends sooner, and so moves nothing.
func (rb *Rebalancer) checkViewStaleness() bool {
	r, v, now := &rb.repair, rb.Member.GetView(), rb.Router.Uptime()
	wasStale := r.isViewStale
	r.isViewStale = v == nil || rb.Member.IsCutOff() || slices.ContainsFunc(v.GetEndpoints(), func(member identity.Endpoint) bool { return rb.Router.IsDead(rb.Version, member) })
	if r.isViewStale && !wasStale {
		r.staleTime = now
		// The failed probes may predate a restart of that member.
		rb.Router.AfterFunc(rb.recovery.GetEarlyDelay()/2, rb.SyncNeighbors)
	}
	return r.isViewStale && (v == nil || now-r.staleTime >= rb.recovery.GetEarlyDelay())
}

// findNeighbors returns the live servers that share keys with this one, as
// members or as the closest live servers.
func (rb *Rebalancer) findNeighbors() (neighbors []replica.Neighbor) {
	prefix, v := rb.Router.GetNeighborhood(rb.Version), rb.Member.GetView()
	if v != nil && (v.Prefix.Len() < prefix.Len() || !rb.Member.IsCutOff()) {
		prefix = v.Prefix
	}
	// Without a lease the view may be stale, so the table decides whether the keys
	// of a sparse sibling spill over.
	for length := 0; length < prefix.Len() && rb.Member.IsCutOff(); length++ {
		if sibling := keyspace.NewPrefix(prefix.First().FlipBit(length), length+1); len(rb.Router.GetLiveContacts(rb.Version, sibling)) < keyspace.ReplicaCount {
			prefix = keyspace.NewPrefix(prefix.First(), length)
		}
	}
	endpoints := append(rb.Router.GetLiveContacts(rb.Version, prefix), rb.Router.GetSelf().Endpoint)
	if v != nil {
		for _, member := range v.GetEndpoints() {
			if !rb.Router.IsDead(rb.Version, member) && !slices.ContainsFunc(endpoints, func(e identity.Endpoint) bool { return e.ID == member.ID }) {
				endpoints = append(endpoints, member)
			}
		}
	}
	positions := make([]keyspace.Position, len(endpoints))
	for i, endpoint := range endpoints {
		positions[i] = endpoint.ID.Position()
	}
	getKeys := func(id identity.PeerID) keyspace.Set {
		return keyspace.NewReplicaKeys(id.Position(), positions).Intersect(prefix.Set()).Union(v.GetKeysOf(id))
	}
	ownKeys := getKeys(rb.Self).Subtract(rb.recovery.GetDeferredKeys())
	for _, endpoint := range endpoints {
		if shared := getKeys(endpoint.ID).Intersect(ownKeys); endpoint.ID != rb.Self && !shared.IsEmpty() {
			neighbors = append(neighbors, replica.Neighbor{Endpoint: endpoint, Keys: shared})
		}
	}
	return neighbors
}

// isRepairYielding reports whether a round waits as long as it may, and then compares
// only its sample. That still restores 3 holders of every record.
func (rb *Rebalancer) isRepairYielding() bool {
	return (rb.HasBulkWrites() || rb.Budget.IsLimited()) && !rb.checkViewStaleness()
}

func (rb *Rebalancer) startRepair() {
	if rb.repair.isRunning {
		return
	}
	network := rb.Router.Network
	if remaining := rb.repair.startTime + time.Duration(maxPostponedShare*float64(network.RepairInterval)) - rb.Router.Uptime(); remaining > 0 && rb.isRepairYielding() {
		rb.repair.timer.Schedule(min(remaining, host.Jitter(rb.Router, network.RepairInterval/earlyRepairDivisor)))
		return
	}
	isComplete := rb.repair.demand >= demandAll
	rb.repair.isRunning, rb.repair.demand, rb.repair.startTime = true, demandSample, rb.Router.Uptime()
	var neighbors []replica.Neighbor
	switch usesTable := rb.checkViewStaleness(); {
	case rb.recovery.IsVerifying() || rb.Member.HasLeft() || rb.recovery.IsCopying():
	case usesTable:
		neighbors = rb.findNeighbors()
		rb.Router.Random().Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	default:
		neighbors = rb.ListLiveReplicas(rb.Member.GetView(), rb.Member.GetKeys().Subtract(rb.recovery.GetPendingKeys()))
		rb.HandleNeighborChange()
	}
	// On the small side of a split each server is a replica of several times its
	// keys. Those transfers must not go on after the heal.
	wasCutOff := rb.Member.IsCutOff()
	isObsolete := func() bool { return wasCutOff && !rb.Member.IsCutOff() }
	compare := func(n replica.Neighbor, finish func(reconcile.Outcome)) {
		n.Keys = rb.GetCurrentKeys(n)
		if running := rb.repair.sessions[n.Endpoint.ID]; running != nil && !running.HasEnded || isObsolete() || n.Keys.IsEmpty() {
			finish(reconcile.Outcome{})
			return
		}
		session := rb.newRepairSession(n)
		session.IsObsolete, rb.repair.sessions[n.Endpoint.ID] = isObsolete, session
		rb.runRepairSession(session, func(result reconcile.Outcome) {
			if isComplete = isComplete || result.HasMovedRecords(); result.PulledCount > 0 { // the neighbors before this one may lack those records too
				rb.repair.raiseDemand(demandAll)
				rb.HandleNeighborChange()
			}
			finish(result)
		})
	}
	compareWithSample(neighbors, repairSampleCount, compare, func() {
		if isComplete && !rb.isRepairYielding() {
			compareWithSample(neighbors, max(len(neighbors), 1), compare, rb.finishRepair)
			return
		}
		if isComplete {
			rb.repair.raiseDemand(demandAll)
		}
		rb.finishRepair()
	})
}

func (rb *Rebalancer) newRepairSession(n replica.Neighbor) *reconcile.Session {
	session := rb.reconciler.NewPullSession(wire.PurposeRepair, n.Endpoint, n.Keys)
	// Others pull from a server that was never listed. checkReconcile says who else than a member gets records.
	session.CanPush = rb.Member.GetCredential() != nil && (rb.Member.IsCutOff() || rb.IsMember(n.Endpoint.ID, nil))
	if rb.isRepairYielding() { // the others push their own records, so a pull is only redundancy
		session.CanPull, session.SkipsLaggard = false, n.MissingShare == 0
	}
	return session
}

func (rb *Rebalancer) newRepairPush(n replica.Neighbor) *reconcile.Session {
	session := rb.reconciler.NewSession(wire.PurposeRepair, n.Endpoint, rb.Member.GetView(), n.Keys)
	session.CanPush, session.IsSkippedIfEmpty, session.SkipsLaggard = true, true, n.MissingShare == 0
	return session
}

// runRepairSession runs done once: when the session ends, or with an empty
// outcome after maxRepairTimeoutCount request timeouts. It waits longer while reads are late, since the caller
// would start another session beside the paused one.
func (rb *Rebalancer) runRepairSession(session *reconcile.Session, done func(reconcile.Outcome)) {
	finish := func(result reconcile.Outcome) {
		if first := done; first != nil {
			done = nil
			first(result)
		}
	}
	var timer *host.Timer
	timeout, extensionCount := maxRepairTimeoutCount*rb.Router.Network.RequestTimeout, 0
	timer = host.NewTimer(rb.Router, func() {
		if extensionCount++; rb.Budget.IsLimited() && extensionCount <= maxExtensionCount {
			timer.Schedule(timeout)
		} else {
			finish(reconcile.Outcome{})
		}
	})
	timer.Schedule(timeout)
	session.Start(func(result reconcile.Outcome) {
		timer.Stop()
		finish(result)
	})
}

func (rb *Rebalancer) finishRepair() {
	maps.DeleteFunc(rb.repair.sessions, func(_ identity.PeerID, s *reconcile.Session) bool { return s.HasEnded })
	cutoff := rb.Router.GetRetentionCutoff()
	var err error
	rb.Budget.Offload(replica.ClassUpkeep, func() { err = cmp.Or(rb.Records.Expire(cutoff), rb.Records.GetFilter().Expire(cutoff)) }, func() {
		if err != nil {
			rb.Logger.Error("cannot remove expired records", "keyspace", rb.Version, "error", err)
		}
		rb.repair.isRunning = false
		rb.repair.timer.Schedule(max(rb.repair.startTime+host.Jitter(rb.Router, rb.Router.Network.RepairInterval*3/4)-rb.Router.Uptime(), rb.Router.Network.ProbeInterval))
		if rb.repair.demand == demandAllSoon {
			rb.requestRepair()
		}
		rb.handoff.timer.Schedule(max(rb.handoff.startTime+rb.Router.Network.RepairInterval/2-rb.Router.Uptime(), 0))
	})
}
