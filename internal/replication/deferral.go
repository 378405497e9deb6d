package replication

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// urgentSpareCount is the covering replicas beyond a source quorum at which a
	// copy starts at once. With the default F, that is at 8 or fewer.
	urgentSpareCount = 2
	// minLateCount is the fewest covering replicas with which a copy waits for lateShare.
	// With one less, a reader needs all of them to close the gap, so one crash stalls lookups.
	minLateCount = keyspace.ReplicaCount - quorum.SpareCount + 1
	// waveSize is more removals from one replica set than churn causes within a delay.
	waveSize = 3
	// earlyShare and lateShare are the longest delays of a copy, as shares of RepairInterval.
	earlyShare, lateShare = 0.1, 0.6
)

// deferrals delays the copy of the keys that this server has taken over from a removed
// one, so that a restart or a short split moves only the writes that it missed.
// Readers close the gap meanwhile.
type deferrals struct {
	timer *host.Timer
	list  []deferral
	// keys is the union of list.
	keys keyspace.Set
	// view is the last one that was noted, and ownKeys this process's keys in it.
	view    *view.View
	ownKeys keyspace.Set
}

type deferral struct {
	keys keyspace.Set
	// former is the view before this server became a replica of keys, and first the one in which it did.
	former, first *view.View
	// earlyTime and lateTime end the delay. No view change moves them.
	earlyTime, lateTime time.Duration
}

// getUrgentCount returns the covering replicas at or below which no copy waits.
func (h *Holder) getUrgentCount() int {
	return h.Router.Network.GetQuorums().GetSourceQuorum() + urgentSpareCount
}

// deferCopies notes the keys that this server gains in v. A new server copies at
// once, and so does a returning one for the keys that it held when it left.
func (h *Holder) deferCopies(v *view.View) {
	d, now := &h.deferrals, h.Router.Uptime()
	heldKeys := d.ownKeys
	if heldKeys.IsEmpty() {
		heldKeys = h.Member.GetLastCompleteKeys()
	}
	if gained := h.Member.GetKeys().Subtract(heldKeys); !gained.IsEmpty() && !heldKeys.IsEmpty() && d.view != nil {
		// The jitter keeps the successors of a mass loss from starting together.
		interval := float64(h.Router.Network.RepairInterval) * (1 - h.Router.Random().Float64()/4)
		d.list = append(d.list, deferral{gained, d.view, v, now + time.Duration(earlyShare*interval), now + time.Duration(lateShare*interval)})
	}
	d.view, d.ownKeys = v, h.Member.GetKeys()
	h.updateDeferrals()
}

// updateDeferrals ends the delays that are over, and starts their copies.
func (h *Holder) updateDeferrals() {
	d, now, gapKeys := &h.deferrals, h.Router.Uptime(), h.Member.GetGapKeys()
	d.keys = keyspace.Set{}
	for i := range d.list {
		deferred := &d.list[i]
		covering := h.listCoveringKeys(deferred.former, d.view)
		deferred.keys = deferred.keys.Intersect(gapKeys)
		safeKeys := keyspace.SelectAtLeast(h.getUrgentCount()+1, covering).Subtract(deferred.selectRepeatedLosses(d.view, covering))
		if urgent := deferred.keys.Subtract(safeKeys); !urgent.IsEmpty() {
			deferred.keys, h.catchUp.isUrgent = deferred.keys.Subtract(urgent), true
		}
		switch {
		case now < deferred.earlyTime:
			d.timer.Schedule(deferred.earlyTime - now)
		case now < deferred.lateTime:
			deferred.keys = deferred.keys.Intersect(keyspace.SelectAtLeast(minLateCount, covering))
			d.timer.Schedule(deferred.lateTime - now)
		default:
			deferred.keys = keyspace.Set{}
		}
		d.keys = d.keys.Union(deferred.keys)
	}
	d.list = slices.DeleteFunc(d.list, func(deferred deferral) bool { return deferred.keys.IsEmpty() })
	h.revealKeys(h.getDueKeys())
	h.catchUp.timer.Schedule(0)
}

// selectRepeatedLosses returns the keys that have lost waveSize more replicas by v, and twice
// that in all. A third such wave could leave fewer than a source quorum.
func (d *deferral) selectRepeatedLosses(v *view.View, covering []keyspace.Set) keyspace.Set {
	var lost []keyspace.Set
	for _, member := range v.ListRemoved(d.first) {
		lost = append(lost, getMemberKeys(d.former, member.Endpoint.ID))
	}
	return keyspace.SelectAtLeast(waveSize, lost).Subtract(keyspace.SelectAtLeast(keyspace.ReplicaCount-2*waveSize+1, covering))
}

// listCoveringKeys returns the keys of each other replica of former that v still lists.
// That overcounts by the replicas that were waiting in former, but the one that has
// waited longest counts right, and copies first.
func (h *Holder) listCoveringKeys(former, v *view.View) (covering []keyspace.Set) {
	for i := range former.Members {
		if member := &former.Members[i]; member.Endpoint.ID != h.self && v.HasIncarnation(member) {
			covering = append(covering, former.GetKeys(member))
		}
	}
	// After a merge of regions, the members of the other part stand for its former view.
	for i := range v.Members {
		if member := &v.Members[i]; !former.Prefix.Contains(member.Endpoint.ID.Position()) {
			covering = append(covering, v.GetKeys(member).Subtract(former.Prefix.Set()))
		}
	}
	return covering
}

// expediteCopies copies keys now, and without pacing. It ends whole deferrals, because
// keys is a caller's set: subtracting many of those could grow a deferral without bound.
func (h *Holder) expediteCopies(keys keyspace.Set) {
	if keys.Intersect(h.Member.GetGapKeys()).IsEmpty() {
		return
	}
	if h.catchUp.isUrgent = true; keys.Intersect(h.deferrals.keys).IsEmpty() {
		return
	}
	h.deferrals.list = slices.DeleteFunc(h.deferrals.list, func(deferred deferral) bool { return !deferred.keys.Intersect(keys).IsEmpty() })
	h.updateDeferrals()
}

// getDueKeys returns the server's keys whose copy, if they need one, is not deferred.
func (h *Holder) getDueKeys() keyspace.Set { return h.Member.GetKeys().Subtract(h.deferrals.keys) }

// IsCaughtUp reports whether the server has keys, and has made every copy that is due.
func (h *Holder) IsCaughtUp() bool { return h.Member.IsCaughtUpIn(h.getDueKeys()) }

// getPendingKeys returns the keys that catch-up will copy, which repair and handoff
// therefore leave out. They include none that catch-up is failing to copy.
func (h *Holder) getPendingKeys() keyspace.Set {
	switch {
	case h.Member.HasLeft() || !h.Member.IsLeased() && !h.Member.IsCutOff(): // the first grant will tell
		return keyspace.FullSet()
	case h.isCopying() || !h.catchUp.hasFailed && h.Member.IsLeased():
		return h.Member.GetGapKeys()
	}
	return h.deferrals.keys
}
