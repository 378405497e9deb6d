package rebalance

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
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
	var survivors []replica.Neighbor
	replicas := rb.ListLiveReplicas(v, rb.Member.GetKeysIn(rb.Member.GetCredential()))
	timer := host.NewTimer(rb.Router, func() { compareWithSample(slices.Clone(survivors), quorum.MinHolderCount, rb.pushToSurvivor, done) })
	timer.Schedule(min(rb.Router.Network.RequestTimeout/4, stopTimeout/8)) // a stop does not wait for silent replicas
	host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
		probe := rb.reconciler.NewSession(wire.PurposeHandoff, replicas[index].Endpoint, v, replicas[index].Keys)
		probe.IsProbe = true
		probe.Start(func(result reconcile.Outcome) {
			if result.Err == nil {
				survivors = append(survivors, replicas[index])
			}
			finish()
		})
	}, timer.Expedite)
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
