package rebalance

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// pushToSurvivors is the handoff of a server that stops while too many replicas or the coordinators are down
// for a full one. The replicas that get its records stand for it when the others return and verify their stores.
func (rb *Rebalancer) pushToSurvivors(stopTimeout time.Duration, done func()) {
	v := rb.Member.GetView()
	if v == nil || !rb.Member.HasLeft() || rb.Member.NewSource(keyspace.Set{}, v.Epoch, true) == nil { // the disk is unchecked
		done()
		return
	}
	rb.findSurvivors(v, rb.Member.GetKeysIn(rb.Member.GetCredential()), stopTimeout, false, func(leased, unleased []replica.Neighbor) {
		compareWithSample(slices.Concat(leased, unleased), quorum.MinHolderCount, rb.pushToSurvivor, done)
	})
}

// findSurvivors passes done the replicas of keys that answer soon, since a stop does not wait for silent ones.
// With isUrgent, those that have deferred their copies of keys start them.
func (rb *Rebalancer) findSurvivors(v *view.View, keys keyspace.Set, stopTimeout time.Duration, isUrgent bool, done func(leased, unleased []replica.Neighbor)) {
	var leased, unleased []replica.Neighbor
	replicas := rb.ListLiveReplicas(v, keys)
	timer := host.NewTimer(rb.Router, func() { done(slices.Clone(leased), slices.Clone(unleased)) })
	timer.Schedule(min(rb.Router.Network.RequestTimeout/4, stopTimeout/8))
	host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
		probe := rb.reconciler.NewSession(wire.PurposeHandoff, replicas[index].Endpoint, v, replicas[index].Keys)
		probe.IsProbe, probe.IsUrgent = true, isUrgent
		probe.Start(func(result reconcile.Outcome) {
			if result.Err == nil && result.IsAcknowledged {
				leased = append(leased, replicas[index])
			} else if result.Err == nil {
				unleased = append(unleased, replicas[index])
			}
			finish()
		})
	}, timer.Expedite)
}

// selectReplicatedKeys returns the keys that at least count of neighbors have.
func selectReplicatedKeys(count int, neighbors []replica.Neighbor) keyspace.Set {
	var sets []keyspace.Set
	for _, n := range neighbors {
		sets = append(sets, n.Keys)
	}
	return keyspace.SelectAtLeast(count, sets)
}

// spreadBeforeLeave tries once to put each record of this server's region on 3 other replicas, or on all if
// there are fewer. The handoff follows the removal, so a crash or a timeout could otherwise leave a
// record on 2 holders that are cut off, which cause no hold.
//
// A replica that has left takes nothing. So keys whose replicas answer but have nearly all left go to those
// that stay. One that has yet to copy takes nothing either, so a retry makes it copy, and also asks slow ones.
func (rb *Rebalancer) spreadBeforeLeave(d *departure, isRetry bool, done func(isComplete bool)) {
	v := rb.Member.GetView()
	if v == nil || v.FindMember(rb.Self) == nil || len(v.Members) == 1 || rb.Records.GetCount() == 0 {
		done(true)
		return
	}
	keys, count := rb.Member.GetKeys().Union(rb.Member.GetCoveredKeys()).Intersect(v.Prefix.Set()), min(quorum.MinHolderCount, len(v.Members)-1)
	rb.findSurvivors(v, keys, d.timeout, isRetry, func(leased, unleased []replica.Neighbor) {
		answering := slices.Concat(leased, unleased)
		slow := slices.DeleteFunc(rb.ListLiveReplicas(v, keys), func(n replica.Neighbor) bool {
			return !isRetry || slices.ContainsFunc(answering, func(other replica.Neighbor) bool { return other.Endpoint == n.Endpoint })
		})
		abandonedKeys := selectReplicatedKeys(count, answering).Subtract(selectReplicatedKeys(count, leased))
		rb.pushToSample(v, keys.Subtract(abandonedKeys), slices.Concat(rb.separateSparseKeys(leased), unleased, slow), count, done)
	})
}

// repeatSpreadBeforeLeave runs done once a spreadBeforeLeave has succeeded, unless d ends first.
func (rb *Rebalancer) repeatSpreadBeforeLeave(d *departure, done func()) {
	if len(d.calls) == 0 {
		return
	}
	rb.spreadBeforeLeave(d, true, func(isComplete bool) {
		if isComplete {
			done()
		} else {
			rb.Router.AfterFunc(rb.getRetryDelay(d), func() { rb.repeatSpreadBeforeLeave(d, done) })
		}
	})
}

func (rb *Rebalancer) pushToSurvivor(survivor replica.Neighbor, finish func(reconcile.Outcome)) {
	push := rb.reconciler.NewSession(wire.PurposeHandoff, survivor.Endpoint, rb.Member.GetView(), survivor.Keys)
	push.CanPush, push.NeedsSource = true, true
	push.Start(func(result reconcile.Outcome) {
		if result.Source == nil || result.ComparedKeys.IsEmpty() {
			finish(result)
			return
		}
		notice := rb.reconciler.NewSession(wire.PurposeHandoff, survivor.Endpoint, push.View, result.ComparedKeys)
		notice.IsProbe, notice.DepartureNotice = true, rb.Member.NewDepartureNotice(result.Source.Generation)
		notice.Start(finish)
	})
}
