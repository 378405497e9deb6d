package recovery

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// minLateCount is the fewest covering replicas with which a copy waits for lateShare.
	// With one less, a reader needs all of them to close the gap, so one crash stalls lookups.
	minLateCount = keyspace.ReplicaCount - quorum.SpareCount + 1
	// minLateFilterCount is the fewest with which the copy of the key filter waits for earlyShare. It needs 10.
	minLateFilterCount = minLateCount - 1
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
	// keys is the union of list, and filterKeys those of them whose filter waits too.
	keys, filterKeys keyspace.Set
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

// DeferCopies notes the keys that this server gains in v. A new server copies at
// once, and so does a returning one for the keys that it held when it left.
func (rv *Recoverer) DeferCopies(v *view.View) {
	rv.catchUp.retryCount = 0
	d, now := &rv.deferrals, rv.Router.Uptime()
	heldKeys := d.ownKeys
	if heldKeys.IsEmpty() {
		heldKeys = rv.Member.GetLastCompleteKeys()
	}
	if gained := rv.Member.GetKeys().Subtract(heldKeys); !gained.IsEmpty() && !heldKeys.IsEmpty() && d.view != nil {
		// The jitter keeps the successors of a mass loss from starting together.
		interval := float64(rv.Router.Network.RepairInterval) * (1 - rv.Router.Random().Float64()/4)
		d.list = append(d.list, deferral{gained, d.view, v, now + time.Duration(earlyShare*interval), now + time.Duration(lateShare*interval)})
	}
	d.view, d.ownKeys = v, rv.Member.GetKeys()
	rv.updateDeferrals()
}

// updateDeferrals ends the delays that are over, and starts their copies.
func (rv *Recoverer) updateDeferrals() {
	d, now, gapKeys := &rv.deferrals, rv.Router.Uptime(), rv.Member.GetGapKeys()
	d.keys, d.filterKeys = keyspace.Set{}, keyspace.Set{}
	for i := range d.list {
		deferred := &d.list[i]
		covering := rv.listCoveringKeys(deferred.former, d.view)
		deferred.keys = deferred.keys.Intersect(gapKeys)
		safeKeys := keyspace.SelectAtLeast(rv.GetUrgentCount()+1, covering).Subtract(deferred.selectRepeatedLosses(d.view, covering))
		deferred.keys = deferred.keys.Intersect(safeKeys)
		switch {
		case now < deferred.earlyTime:
			d.filterKeys = d.filterKeys.Union(deferred.keys.Intersect(keyspace.SelectAtLeast(minLateFilterCount, covering)))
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
	rv.RevealKeys(rv.getDueKeys())
	rv.OnDeferralUpdate()
	rv.catchUp.timer.Schedule(0)
}

// selectRepeatedLosses returns the keys that have lost waveSize more replicas by v, and twice
// that in all. A third such wave could leave fewer than a source quorum.
func (d *deferral) selectRepeatedLosses(v *view.View, covering []keyspace.Set) keyspace.Set {
	var lost []keyspace.Set
	for _, member := range v.ListRemoved(d.first) {
		lost = append(lost, d.former.GetKeysOf(member.Endpoint.ID))
	}
	return keyspace.SelectAtLeast(waveSize, lost).Subtract(keyspace.SelectAtLeast(keyspace.ReplicaCount-2*waveSize+1, covering))
}

// listCoveringKeys returns the keys of each other replica of former that v still lists.
// That overcounts by the replicas that were waiting in former, but the one that has
// waited longest counts right, and copies first.
func (rv *Recoverer) listCoveringKeys(former, v *view.View) (covering []keyspace.Set) {
	for i := range former.Members {
		if member := &former.Members[i]; member.Endpoint.ID != rv.Self && v.HasIncarnation(member) {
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

// ExpediteCopies copies keys now. It ends whole deferrals, because
// keys is a caller's set: subtracting many of those could grow a deferral without bound.
func (rv *Recoverer) ExpediteCopies(keys keyspace.Set) {
	if keys.Intersect(rv.Member.GetGapKeys()).IsEmpty() || keys.Intersect(rv.deferrals.keys).IsEmpty() {
		return
	}
	rv.deferrals.list = slices.DeleteFunc(rv.deferrals.list, func(deferred deferral) bool { return !deferred.keys.Intersect(keys).IsEmpty() })
	rv.updateDeferrals()
}

// getDueKeys returns the server's keys whose copy, if they need one, is not deferred.
func (rv *Recoverer) getDueKeys() keyspace.Set {
	return rv.Member.GetKeys().Subtract(rv.deferrals.keys)
}

// IsCaughtUp reports whether the server has keys, and has made every copy that is due.
func (rv *Recoverer) IsCaughtUp() bool { return rv.Member.IsCaughtUpIn(rv.getDueKeys()) }

// GetPendingKeys returns the keys that catch-up will copy, which repair and handoff
// therefore leave out. They include none that catch-up is failing to copy.
func (rv *Recoverer) GetPendingKeys() keyspace.Set {
	switch {
	case rv.Member.HasLeft() || !rv.Member.IsLeased() && !rv.Member.IsCutOff(): // the first grant will tell
		return keyspace.FullSet()
	case rv.IsCopying() || !rv.catchUp.hasFailed && rv.Member.IsLeased():
		return rv.Member.GetGapKeys()
	}
	return rv.deferrals.keys
}

// GetDeferredKeys returns the server's keys whose copy waits.
func (rv *Recoverer) GetDeferredKeys() keyspace.Set { return rv.deferrals.keys }

// GetDeferredFilterKeys returns those of GetDeferredKeys for which the copy of the key filter waits too.
func (rv *Recoverer) GetDeferredFilterKeys() keyspace.Set { return rv.deferrals.filterKeys }

// GetEarlyDelay returns a time within which a restart or a short split is over.
func (rv *Recoverer) GetEarlyDelay() time.Duration {
	return time.Duration(earlyShare * float64(rv.Router.Network.RepairInterval))
}
