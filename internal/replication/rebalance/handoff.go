package rebalance

import (
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// handoff passes on the records of which the server is no longer a replica.
type handoff struct {
	timer     *host.Timer
	isRunning bool
	startTime time.Duration
	// retryCount is the consecutive attempts that found records.
	retryCount int
	// recentKeys is where the server has been a replica since the latest attempt started.
	recentKeys keyspace.Set
	progress   map[identity.PeerID]replicaProgress
}

// transfer is one pass over the regions of some keys.
type transfer struct {
	rebalancer *Rebalancer
	// remaining is the keys not yet visited. Only regions with stored records, or
	// with keys of goal or visitedKeys, are visited.
	remaining, goal, visitedKeys keyspace.Set
	// getQuorum returns the replicas that must be caught up and have the records.
	getQuorum func(*view.View) int
	// sampleCount is the random replicas with which each key is compared first.
	sampleCount int
	// probesFirst compares only the keys on which all replicas have caught up, and
	// only with the sample. Without it, the
	// other replicas are compared too if the sample lacked a record or failed.
	probesFirst bool
	// isUrgent makes the replicas that have not caught up copy now.
	isUrgent bool
	// isObsolete, if not nil, ends the pass and its sessions once it returns true.
	isObsolete func() bool
	// hasRecords means that some region was visited.
	hasRecords  bool
	transferred keyspace.Set
	done        func(transferred keyspace.Set)
}

func (t *transfer) visitNextRegion() {
	rb := t.rebalancer
	if t.goal.IsEmpty() && !t.isUrgent && (rb.Budget.IsLimited() || rb.Router.IsCongested()) { // nothing waits for this transfer
		rb.Router.AfterFunc(host.Jitter(rb.Router, rb.Router.Network.RequestTimeout), t.visitNextRegion)
		return
	}
	position, exists := keyspace.Position{}, false
	if goal := t.goal.Union(t.visitedKeys).Intersect(t.remaining); !goal.IsEmpty() {
		position, exists = goal.First(), true
	}
	local := rb.reconciler.NewSelection(t.remaining, rb.Router.GetRetentionCutoff())
	rb.Budget.Offload(replica.ClassUpkeep, func() {
		if !exists {
			// A failed scan only postpones the handoff; repair reports the error.
			_ = local.Scan(record.Range{}, func(r *record.Record) bool {
				position, exists = r.Position, true
				return false
			})
		}
	}, func() {
		if !exists || t.isObsolete != nil && t.isObsolete() {
			t.done(t.transferred)
			return
		}
		t.hasRecords = true
		rb.Router.Resolve(rb.Version, position, func(v *view.View, _ []identity.Endpoint) {
			if v == nil {
				t.done(t.transferred)
				return
			}
			keys := t.remaining.Intersect(v.Prefix.Set())
			t.remaining = t.remaining.Subtract(keys)
			t.visitRegion(v, keys, position)
		})
	})
}

// visitRegion pushes keys to each of their replicas in v, and notes for which of
// them that replica has caught up.
func (t *transfer) visitRegion(v *view.View, keys keyspace.Set, position keyspace.Position) {
	rb := t.rebalancer
	var complete []keyspace.Set
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	isDone, goal, quorum := false, t.goal.Intersect(keys), t.getQuorum(v)
	selectComplete := func() keyspace.Set {
		if selected := keyspace.SelectAtLeast(quorum, complete).Intersect(keys); reconcile.IsUsableResult(keys, selected) {
			return selected
		}
		return keyspace.Set{}
	}
	check := func(isLast bool) {
		if isDone || !isLast && (goal.IsEmpty() || len(complete) < quorum) {
			return
		}
		transferred := selectComplete()
		if isDone = isLast || goal.Subtract(transferred).IsEmpty(); isDone {
			t.transferred = t.transferred.Union(transferred)
			t.visitNextRegion()
		}
	}
	isSampleEqual, hasReply := true, false
	visitAll := func(replicas []replica.Neighbor, done func()) {
		host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
			member, shared := v.FindMember(replicas[index].Endpoint.ID), replicas[index].Keys
			s := rb.reconciler.NewSession(wire.PurposeHandoff, member.Endpoint, v, shared)
			s.CanPush, s.NeedsSource, s.IsSkippedIfEmpty = true, true, t.goal.Union(t.visitedKeys).Intersect(shared).IsEmpty()
			if s.IsUrgent, s.IsObsolete = t.isUrgent, t.isObsolete; !goal.IsEmpty() {
				s.ViewDelta = view.NewDelta(rb.Member.GetCredential(), v) // which has just removed this server
			}
			s.Start(func(result reconcile.Outcome) {
				source := result.Source
				isComplete := source != nil && source.Incarnation == member.Incarnation && result.IsAcknowledged
				if hasReply = hasReply || isComplete; isComplete {
					if covered := source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(result.ComparedKeys); overlay.TryAdd(covered) {
						complete = append(complete, covered)
						check(false)
					}
				}
				isSkipped := result.Err == nil && s.Received == nil
				isSampleEqual = isSampleEqual && (isSkipped || isComplete && result.PushedCount == 0)
				finish()
			})
		}, done)
	}
	finish := func() {
		if !hasReply {
			rb.Router.CheckView(rb.Version, position)
		}
		check(true)
	}
	compare := func() {
		replicas := rb.ListReplicas(v, keys)
		if !goal.IsEmpty() {
			replicas = putSuccessorsLast(replicas, rb.Member.GetCredential())
		}
		sample, rest := selectSample(rb.separateSparseKeys(replicas), t.sampleCount)
		visitAll(sample, func() {
			if isDone || goal.IsEmpty() && (isSampleEqual || t.probesFirst) {
				rest = nil
			}
			visitAll(rest, finish)
		})
	}
	if !t.probesFirst {
		compare()
		return
	}
	// A comparison lists every record here once the replicas have newer ones, so
	// it is worth its cost only if a deletion can follow.
	rb.selectCaughtUpKeys(v, keys, t.isUrgent, v == rb.Member.GetView(), func(caughtUpKeys keyspace.Set) {
		keys, hasReply = caughtUpKeys, v == rb.Member.GetView() // which needs no revalidation
		compare()
	})
}

// startHandoff passes on the records that a full replica set has taken over, and
// deletes them if the store lacks space.
func (rb *Rebalancer) startHandoff() {
	if rb.handoff.isRunning || !rb.Member.CanCopy() || rb.Records.GetCount() == 0 {
		return
	}
	rb.handoff.isRunning, rb.handoff.startTime = true, rb.Router.Uptime()
	finish := func() { rb.handoff.isRunning = false }
	rb.checkSpace(func(hasSpace bool) {
		var evicted keyspace.Set
		if !hasSpace && rb.Member.CanCopy() {
			evicted = rb.GetHiddenKeys().Intersect(rb.Member.GetRetainedKeys())
		}
		rb.dropKeys(keyspace.Set{}, evicted, func() { rb.handOffForeignKeys(hasSpace, finish) })
	})
}

func (rb *Rebalancer) handOffForeignKeys(hasSpace bool, done func()) {
	// A server whose store refuses its copies catches up only once it has deleted.
	isBlocked := !hasSpace && !rb.recovery.IsCaughtUp() && rb.DescribeWriteError() != ""
	isIdle := func() bool {
		return rb.Member.IsLeased() && (isBlocked || rb.recovery.IsCaughtUp()) && rb.Member.CanCopy()
	}
	if !isIdle() {
		done()
		return
	}
	rb.handoff.recentKeys = rb.Member.GetKeys()
	generation, keptKeys := rb.Member.GetGeneration(), rb.Member.GetCoveredKeys().Union(rb.Member.GetRetainedKeys())
	rb.transferForeignKeys(rb.Member.GetKeys(), !hasSpace, isBlocked, func(transferred keyspace.Set, hasRecords bool) {
		// The server may have acknowledged writes to recentKeys since the comparison.
		transferred = transferred.Subtract(rb.handoff.recentKeys)
		if rb.handoff.retryCount++; hasRecords { // the next attempt finds out whether any are left
			rb.handoff.timer.Schedule(rb.getHandoffDelay())
		} else {
			rb.handoff.retryCount = 0
			rb.forgetProgress()
		}
		if rb.Member.GetGeneration() != generation || !isIdle() {
			transferred = keyspace.Set{}
		}
		if !hasSpace {
			keptKeys = keyspace.Set{}
		}
		rb.dropKeys(transferred.Intersect(keptKeys), transferred.Subtract(keptKeys), done)
	})
}

func (rb *Rebalancer) getHandoffDelay() time.Duration {
	network := rb.Router.Network
	return flow.GetBackoff(network.MembershipLease, network.MembershipLease+network.RepairInterval/2, rb.handoff.retryCount)
}

// PostponeHandoff runs after a view change. Successors need time to catch up, so
// a handoff waits until the view has been unchanged for at least a lease.
func (rb *Rebalancer) PostponeHandoff() {
	rb.advanceProgress()
	rb.handoff.recentKeys = rb.handoff.recentKeys.Union(rb.Member.GetKeys())
	rb.handoff.timer.Stop()
	rb.handoff.timer.Schedule(rb.getHandoffDelay())
}

// transferForeignKeys pushes the records outside ownKeys, and reports the keys
// that the server may delete. With isBlocked it waits for no more successors than
// a graceful stop does, since the others may be waiting for this server.
func (rb *Rebalancer) transferForeignKeys(ownKeys keyspace.Set, isUrgent, isBlocked bool, done func(transferred keyspace.Set, hasRecords bool)) {
	var total keyspace.Set
	hasRecords, formerKeys, strayQuorum := false, rb.Member.GetCoveredKeys(), rb.Router.Network.GetQuorums().GetStrayQuorum()
	transfers := []*transfer{
		// The server is a source of its former keys until all successors have caught
		// up. They have copied its records, so comparing with a few is enough.
		{remaining: formerKeys, visitedKeys: rb.GetHiddenKeys(), sampleCount: quorum.MinHolderCount, probesFirst: true, isUrgent: isUrgent, getQuorum: func(*view.View) int { return quorum.MinHolderCount }},
		// It vouches for no other record. Those come from writers with a stale view or none.
		{remaining: keyspace.FullSet().Subtract(formerKeys), sampleCount: strayQuorum, getQuorum: func(*view.View) int { return strayQuorum }},
	}
	if former := transfers[0]; isBlocked {
		former.probesFirst, former.sampleCount = false, keyspace.ReplicaCount
		former.getQuorum = func(*view.View) int { return min(rb.GetUrgentCount()+1, keyspace.ReplicaCount) }
	}
	host.ForEach(len(transfers), len(transfers), func(index int, finish func()) {
		t := transfers[index]
		t.rebalancer, t.remaining = rb, t.remaining.Subtract(ownKeys)
		t.done = func(transferred keyspace.Set) {
			total, hasRecords = total.Union(transferred), hasRecords || t.hasRecords
			finish()
		}
		t.visitNextRegion()
	}, func() { done(total, hasRecords) })
}

// ScheduleHandoff starts the next handoff within delay.
func (rb *Rebalancer) ScheduleHandoff(delay time.Duration) { rb.handoff.timer.Schedule(delay) }
