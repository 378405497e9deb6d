package replication

import (
	"math/bits"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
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
	// isSessionRunning has the neighbors whose sessions have not ended.
	isSessionRunning map[identity.PeerID]bool
	// missingCount is the records that copiers have listed and this server lacked,
	// since it last pulled from one. isPulling means that it does now.
	missingCount int
	isPulling    bool
}

// noteMissing pulls from a copier whose lists show that this server lacks many
// records. Until it has them, every other copier lists those ranges in full too.
func (h *Holder) noteMissing(copier identity.PeerID, missing []byte) {
	r, v := &h.repair, h.Member.GetView()
	for _, mask := range missing {
		r.missingCount += bits.OnesCount8(mask)
	}
	if r.missingCount < pageSize || r.isPulling || v == nil || v.FindMember(copier) == nil || h.isCopying() {
		return
	}
	member := v.FindMember(copier)
	session := h.newPullSession(wire.PurposeRepair, member.Endpoint, v.GetKeys(member).Intersect(h.Member.GetKeys()))
	r.isPulling, session.isTiedToKeys = true, true
	session.start(func(outcome) { r.isPulling, r.missingCount = false, 0 })
}

// HandleNeighborChange repairs early while there is no lease. With one, the
// change reaches the view, and catch-up moves the records.
func (h *Holder) HandleNeighborChange() {
	if h.Member.IsCutOff() {
		h.requestRepair()
	}
}

func (h *Holder) requestRepair() {
	network := h.Router.Network
	h.repair.isRequested = true
	h.repair.timer.Schedule(max(h.repair.startTime+network.RepairInterval/earlyRepairDivisor-h.Router.Uptime(), network.ProbeInterval))
}

type neighbor struct {
	endpoint identity.Endpoint
	// keys is where both servers are replicas.
	keys keyspace.Set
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
		keys := keyspace.NewReplicaKeys(id.Position(), positions).Intersect(prefix.Set())
		if v != nil && v.FindMember(id) != nil {
			keys = keys.Union(v.GetKeys(v.FindMember(id)))
		}
		return keys
	}
	ownKeys := getKeys(h.self)
	for _, endpoint := range endpoints {
		if shared := getKeys(endpoint.ID).Intersect(ownKeys); endpoint.ID != h.self && !shared.IsEmpty() {
			neighbors = append(neighbors, neighbor{endpoint, shared})
		}
	}
	return neighbors
}

func (h *Holder) startRepair() {
	if h.repair.isRunning {
		return
	}
	isComplete := h.repair.isRequested || h.repair.isComplete
	h.repair.isComplete = false
	h.repair.isRunning, h.repair.isRequested, h.repair.startTime = true, false, h.Router.Uptime()
	var neighbors []neighbor
	if !h.Member.HasLeft() && !h.isCopying() {
		neighbors = h.findNeighbors()
	}
	h.Router.Random().Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	sample, rest := selectSample(neighbors, repairSampleCount)
	// On the small side of a split each server is a replica of several times its
	// keys. Those transfers must not go on after the heal.
	wasCutOff := h.Member.IsCutOff()
	isObsolete := func() bool { return wasCutOff && !h.Member.IsCutOff() }
	h.repairWith(sample, isObsolete, func(isEqual bool) {
		if isEqual && !isComplete {
			rest = nil
		} else if h.repair.isComplete { // one of the sample may lack what the other has sent
			rest = append(rest, sample...)
		}
		h.repairWith(rest, isObsolete, func(bool) { h.finishRepair() })
	})
}

// selectSample takes the first count neighbors of each key.
func selectSample(neighbors []neighbor, count int) (sample, rest []neighbor) {
	// covered[i] is the keys that more than i servers of the sample have.
	covered := make([]keyspace.Set, count)
	for _, n := range neighbors {
		if n.keys.Subtract(covered[count-1]).IsEmpty() {
			rest = append(rest, n)
			continue
		}
		for i := count - 1; i > 0; i-- {
			covered[i] = covered[i].Union(covered[i-1].Intersect(n.keys))
		}
		sample, covered[0] = append(sample, n), covered[0].Union(n.keys)
	}
	return sample, rest
}

// repairWith reconciles with neighbors, and reports whether all had the same
// records as this server.
func (h *Holder) repairWith(neighbors []neighbor, isObsolete func() bool, done func(isEqual bool)) {
	equalCount := 0
	host.ForEach(len(neighbors), repairConcurrency, func(index int, finish func()) {
		n := neighbors[index]
		if h.repair.isSessionRunning[n.endpoint.ID] || isObsolete() {
			finish()
			return
		}
		h.repair.isSessionRunning[n.endpoint.ID] = true
		isFinished := false
		finishOnce := func() {
			if !isFinished {
				isFinished = true
				finish()
			}
		}
		cancelTimeout := h.Router.AfterFunc(maxRepairTimeoutCount*h.Router.Network.RequestTimeout, finishOnce)
		session := h.newPullSession(wire.PurposeRepair, n.endpoint, n.keys)
		session.isObsolete = isObsolete
		session.canPush = h.Member.GetCredential() != nil // others pull from a server that was never listed
		session.start(func(result outcome) {
			delete(h.repair.isSessionRunning, n.endpoint.ID)
			if result.pulledCount > 0 { // the neighbors before this one may lack those records too
				h.repair.isComplete = true
				h.HandleNeighborChange()
			} else if result.err == nil && result.pushedCount == 0 {
				equalCount++
			}
			cancelTimeout()
			finishOnce()
		})
	}, func() { done(equalCount == len(neighbors)) })
}

func (h *Holder) finishRepair() {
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
