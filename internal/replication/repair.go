package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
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
)

// repair reconciles with the closest live servers, members or not, so it needs
// no coordinator.
type repair struct {
	timer     *host.Timer
	startTime time.Duration
	isRunning bool
	// isRequested means that the next round should start soon, and isComplete that
	// it should go on to all neighbors whatever its sample shows.
	isRequested, isComplete bool
	// isViewStale means that the server has had no lease, or a dead member in its
	// view, since staleTime.
	isViewStale bool
	staleTime   time.Duration
	// sessions has this round's sessions, and earlier ones that have not ended.
	sessions map[identity.PeerID]*session
}

// HandleNeighborChange repairs early while there is no lease. With one, the
// change reaches the view, and catch-up moves the records.
func (h *Holder) HandleNeighborChange() {
	if h.checkViewStaleness(); h.Member.IsCutOff() {
		h.requestRepair()
	}
}

// FollowIntervals shortens the waits that began under longer intervals.
func (h *Holder) FollowIntervals() {
	h.repair.timer.LimitDelay(host.Jitter(h.Router, h.Router.Network.RepairInterval*3/4))
	h.handoff.timer.LimitDelay(host.Jitter(h.Router, h.Router.Network.RepairInterval/2))
}

func (h *Holder) requestRepair() {
	network := h.Router.Network
	h.repair.isRequested = true
	h.repair.timer.Schedule(max(h.repair.startTime+network.RepairInterval/earlyRepairDivisor-h.Router.Uptime(), network.ProbeInterval))
}

// checkViewStaleness reports whether the view has been stale for long enough that
// repair goes by the routing table. A short split ends sooner, and so moves nothing.
func (h *Holder) checkViewStaleness() bool {
	r, v, now := &h.repair, h.Member.GetView(), h.Router.Uptime()
	wasStale := r.isViewStale
	r.isViewStale = v == nil || h.Member.IsCutOff() || slices.ContainsFunc(v.GetEndpoints(), func(member identity.Endpoint) bool { return h.Router.IsDead(h.version, member) })
	if r.isViewStale && !wasStale {
		r.staleTime = now
		// The failed probes may predate a restart of that member.
		h.Router.AfterFunc(h.getEarlyDelay()/2, h.syncNeighbors)
	}
	return r.isViewStale && (v == nil || now-r.staleTime >= h.getEarlyDelay())
}

// getEarlyDelay returns a time within which a restart or a short split is over.
func (h *Holder) getEarlyDelay() time.Duration {
	return time.Duration(earlyShare * float64(h.Router.Network.RepairInterval))
}

// listLiveReplicas is listReplicas without the servers that fail their probes.
func (h *Holder) listLiveReplicas(v *view.View, keys keyspace.Set) []neighbor {
	return slices.DeleteFunc(h.listReplicas(v, keys), func(n neighbor) bool { return h.Router.IsDead(h.version, n.endpoint) })
}

// findNeighbors returns the live servers that share keys with this one, as
// members or as the closest live servers.
func (h *Holder) findNeighbors() (neighbors []neighbor) {
	prefix, v := h.Router.GetNeighborhood(h.version), h.Member.GetView()
	if v != nil && (v.Prefix.Len() < prefix.Len() || !h.Member.IsCutOff()) {
		prefix = v.Prefix
	}
	// Without a lease the view may be stale, so the table decides whether the keys
	// of a sparse sibling spill over.
	for length := 0; length < prefix.Len() && h.Member.IsCutOff(); length++ {
		if sibling := keyspace.NewPrefix(prefix.First().FlipBit(length), length+1); len(h.Router.GetLiveContacts(h.version, sibling)) < keyspace.ReplicaCount {
			prefix = keyspace.NewPrefix(prefix.First(), length)
		}
	}
	endpoints := append(h.Router.GetLiveContacts(h.version, prefix), h.Router.GetSelf().Endpoint)
	if v != nil {
		for _, member := range v.GetEndpoints() {
			if !h.Router.IsDead(h.version, member) && !slices.ContainsFunc(endpoints, func(e identity.Endpoint) bool { return e.ID == member.ID }) {
				endpoints = append(endpoints, member)
			}
		}
	}
	positions := make([]keyspace.Position, len(endpoints))
	for i, endpoint := range endpoints {
		positions[i] = endpoint.ID.Position()
	}
	getKeys := func(id identity.PeerID) keyspace.Set {
		return keyspace.NewReplicaKeys(id.Position(), positions).Intersect(prefix.Set()).Union(getMemberKeys(v, id))
	}
	ownKeys := getKeys(h.self).Subtract(h.deferrals.keys)
	for _, endpoint := range endpoints {
		if shared := getKeys(endpoint.ID).Intersect(ownKeys); endpoint.ID != h.self && !shared.IsEmpty() {
			neighbors = append(neighbors, neighbor{endpoint: endpoint, keys: shared})
		}
	}
	return neighbors
}

// isRepairYielding reports whether a round waits as long as it may, and then compares
// only its sample. That still restores 3 holders of every record.
func (h *Holder) isRepairYielding() bool { return h.hasBulkWrites() && !h.checkViewStaleness() }

func (h *Holder) startRepair() {
	if h.repair.isRunning {
		return
	}
	network := h.Router.Network
	if remaining := h.repair.startTime + time.Duration(maxPostponedShare*float64(network.RepairInterval)) - h.Router.Uptime(); remaining > 0 && h.isRepairYielding() {
		h.repair.timer.Schedule(min(remaining, host.Jitter(h.Router, network.RepairInterval/earlyRepairDivisor)))
		return
	}
	isComplete := h.repair.isRequested || h.repair.isComplete
	h.repair.isComplete = false
	h.repair.isRunning, h.repair.isRequested, h.repair.startTime = true, false, h.Router.Uptime()
	var neighbors []neighbor
	switch usesTable := h.checkViewStaleness(); {
	case h.isVerifying() || h.Member.HasLeft() || h.isCopying():
	case usesTable:
		neighbors = h.findNeighbors()
		h.Router.Random().Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	default:
		neighbors = h.listLiveReplicas(h.Member.GetView(), h.Member.GetKeys().Subtract(h.getPendingKeys()))
		h.HandleNeighborChange()
	}
	// On the small side of a split each server is a replica of several times its
	// keys. Those transfers must not go on after the heal.
	wasCutOff := h.Member.IsCutOff()
	isObsolete := func() bool { return wasCutOff && !h.Member.IsCutOff() }
	compare := func(n neighbor, finish func(outcome)) {
		n.keys = h.getCurrentKeys(n)
		if running := h.repair.sessions[n.endpoint.ID]; running != nil && !running.hasEnded || isObsolete() || n.keys.IsEmpty() {
			finish(outcome{})
			return
		}
		session := h.newRepairSession(n)
		session.isObsolete, h.repair.sessions[n.endpoint.ID] = isObsolete, session
		h.runRepairSession(session, func(result outcome) {
			if isComplete = isComplete || result.hasMovedRecords(); result.pulledCount > 0 { // the neighbors before this one may lack those records too
				h.repair.isComplete = true
				h.HandleNeighborChange()
			}
			finish(result)
		})
	}
	compareWithSample(neighbors, repairSampleCount, compare, func() {
		if isComplete && !h.isRepairYielding() {
			compareWithSample(neighbors, max(len(neighbors), 1), compare, h.finishRepair)
		} else {
			h.repair.isComplete = h.repair.isComplete || isComplete
			h.finishRepair()
		}
	})
}

func (h *Holder) newRepairSession(n neighbor) *session {
	session := h.newPullSession(wire.PurposeRepair, n.endpoint, n.keys)
	// Others pull from a server that was never listed. checkReconcile says who else than a member gets records.
	session.canPush = h.Member.GetCredential() != nil && (h.Member.IsCutOff() || h.isMember(n.endpoint.ID, nil))
	if h.isRepairYielding() { // the others push their own records, so a pull is only redundancy
		session.canPull, session.skipsLaggard = false, n.missingShare == 0
	}
	return session
}

func (h *Holder) newRepairPush(n neighbor) *session {
	session := h.newSession(wire.PurposeRepair, n.endpoint, h.Member.GetView(), n.keys)
	session.canPush, session.isSkippedIfEmpty, session.skipsLaggard = true, true, n.missingShare == 0
	return session
}

// runRepairSession runs done once: when the session ends, or with an empty outcome
// after maxRepairTimeoutCount request timeouts.
func (h *Holder) runRepairSession(session *session, done func(outcome)) {
	finish := func(result outcome) {
		if first := done; first != nil {
			done = nil
			first(result)
		}
	}
	cancelTimeout := h.Router.AfterFunc(maxRepairTimeoutCount*h.Router.Network.RequestTimeout, func() { finish(outcome{}) })
	session.start(func(result outcome) {
		cancelTimeout()
		finish(result)
	})
}

func (h *Holder) finishRepair() {
	maps.DeleteFunc(h.repair.sessions, func(_ identity.PeerID, s *session) bool { return s.hasEnded })
	cutoff := h.Router.GetRetentionCutoff()
	var err error
	h.Router.Offload(func() { err = h.Records.Expire(cutoff) }, func() {
		if err != nil {
			h.Logger.Error("cannot remove expired records", "keyspace", h.version, "error", err)
		}
		h.repair.isRunning = false
		h.repair.timer.Schedule(max(h.repair.startTime+host.Jitter(h.Router, h.Router.Network.RepairInterval*3/4)-h.Router.Uptime(), h.Router.Network.ProbeInterval))
		if h.repair.isRequested {
			h.requestRepair()
		}
		h.handoff.timer.Schedule(max(h.handoff.startTime+h.Router.Network.RepairInterval/2-h.Router.Uptime(), 0))
	})
}
