package rebalance

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// replicaProgress is the result of the latest probe of a replica: its disk covers keys in all epochs
// through epoch. It can lose that coverage only by a handoff, which needs 20 other replicas to have it.
type replicaProgress struct {
	incarnation uint64
	keys        keyspace.Set
	epoch       view.Epoch
	// isLagging means that it had not caught up on some of its keys, or did not answer.
	isLagging bool
}

// advanceProgress runs after a view change. A replica that has caught up stays so for as long as it is one.
func (rb *Rebalancer) advanceProgress() {
	previous, lastEpoch := rb.Member.GetPreviousView()
	if previous == nil {
		return
	}
	for i := range previous.Members {
		member := &previous.Members[i]
		if p, isKnown := rb.handoff.progress[member.Endpoint.ID]; isKnown && p.incarnation == member.Incarnation && previous.Epoch <= p.epoch+1 && p.epoch < lastEpoch {
			p.keys, p.epoch = p.keys.Intersect(previous.GetKeys(member)), lastEpoch
			rb.handoff.progress[member.Endpoint.ID] = p
		}
	}
}

// forgetProgress keeps only the members of the server's own view.
func (rb *Rebalancer) forgetProgress() {
	v := rb.Member.GetView()
	maps.DeleteFunc(rb.handoff.progress, func(id identity.PeerID, _ replicaProgress) bool { return v == nil || v.FindMember(id) == nil })
}

// getCaughtUpKeys returns the keys in which member is known to cover every epoch that this server does.
func (rb *Rebalancer) getCaughtUpKeys(member *view.Member) keyspace.Set {
	p := rb.handoff.progress[member.Endpoint.ID]
	if p.incarnation != member.Incarnation {
		return keyspace.Set{}
	}
	return p.keys.Subtract(rb.Member.GetKeysCoveredAfter(p.epoch))
}

// selectCaughtUpKeys passes done those of keys on which all 20 replicas in v have caught up. It probes only the
// replicas of which that is unknown. Those that lagged come first, since each saves the probes for its keys.
// isViewChecked means that a reply could have brought a successor of v.
func (rb *Rebalancer) selectCaughtUpKeys(v *view.View, keys keyspace.Set, isUrgent, isViewChecked bool, done func(keyspace.Set)) {
	if cached := rb.Router.Directory.FindView(rb.Version, v.Prefix.First()); cached != nil && cached.Epoch > v.Epoch {
		done(keyspace.Set{})
		return
	}
	replicas := rb.ListReplicas(v, keys)
	keys = selectReplicatedKeys(keyspace.ReplicaCount, replicas)
	isKnown := func(n replica.Neighbor) bool {
		return n.Keys.Intersect(keys).Subtract(rb.getCaughtUpKeys(v.FindMember(n.Endpoint.ID))).IsEmpty()
	}
	if replicas = slices.DeleteFunc(replicas, isKnown); len(replicas) == 0 {
		done(keys)
		return
	}
	if lagging := slices.DeleteFunc(slices.Clone(replicas), func(n replica.Neighbor) bool { return !rb.handoff.progress[n.Endpoint.ID].isLagging }); len(lagging) > 0 && !isUrgent {
		replicas = lagging
	}
	if !isViewChecked { // every reply would carry the successor
		replicas = replicas[:1]
	}
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	remaining := keys
	host.ForEach(len(replicas), len(replicas), func(index int, finish func()) {
		member := v.FindMember(replicas[index].Endpoint.ID)
		rb.probeProgress(v, member, replicas[index].Keys, isUrgent, func() {
			missing := replicas[index].Keys.Subtract(rb.getCaughtUpKeys(member))
			if !overlay.TryAdd(missing) {
				missing = replicas[index].Keys
			}
			remaining = remaining.Subtract(missing)
			finish()
		})
	}, func() {
		if !reconcile.IsUsableResult(keys, remaining) {
			remaining = keyspace.Set{}
		}
		rb.selectCaughtUpKeys(v, remaining, isUrgent, true, done)
	})
}

// probeProgress asks about all keys of member, for later handoffs. With isUrgent it asks only about sharedKeys, which member then copies at once.
func (rb *Rebalancer) probeProgress(v *view.View, member *view.Member, sharedKeys keyspace.Set, isUrgent bool, done func()) {
	keys := v.GetKeys(member)
	if isUrgent {
		keys = sharedKeys
	}
	probe := rb.reconciler.NewSession(wire.PurposeHandoff, member.Endpoint, v, keys)
	probe.CanPush, probe.NeedsSource, probe.IsProbe, probe.IsUrgent = true, true, true, isUrgent
	probe.Start(func(result reconcile.Outcome) {
		p := replicaProgress{incarnation: member.Incarnation, epoch: v.Epoch}
		if source := result.Source; source != nil && source.Incarnation == member.Incarnation && result.IsAcknowledged {
			p.keys = source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(keys)
		}
		p.isLagging = !sharedKeys.Subtract(p.keys).IsEmpty()
		rb.handoff.progress[member.Endpoint.ID] = p
		done()
	})
}
