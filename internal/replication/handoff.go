package replication

import (
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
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
}

// transfer is one pass over the regions of some keys.
type transfer struct {
	holder *Holder
	// remaining is the keys not yet visited. Only regions with stored records, or
	// with keys of goal or visitedKeys, are visited.
	remaining, goal, visitedKeys keyspace.Set
	// getQuorum returns the replicas that must be caught up and have the records.
	getQuorum func(*view.View) int
	// sampleCount is the random replicas with which each key is compared first.
	sampleCount int
	// probesFirst asks all replicas whether they have caught up, and compares only
	// the keys for which the quorum has, and only with the sample. Without it, the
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
	h := t.holder
	if t.goal.IsEmpty() && !t.isUrgent && h.Router.IsCongested() { // nothing waits for this transfer
		h.Router.AfterFunc(host.Jitter(h.Router, h.Router.Network.RequestTimeout), t.visitNextRegion)
		return
	}
	position, exists := keyspace.Position{}, false
	if goal := t.goal.Union(t.visitedKeys).Intersect(t.remaining); !goal.IsEmpty() {
		position, exists = goal.First(), true
	}
	local := h.newSelection(t.remaining, h.Router.GetRetentionCutoff())
	h.Router.Offload(func() {
		if !exists {
			// A failed scan only postpones the handoff; repair reports the error.
			_ = local.scan(record.Range{}, func(r *record.Record) bool {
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
		h.Router.Resolve(h.version, position, func(v *view.View, _ []identity.Endpoint) {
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
	h := t.holder
	var complete []keyspace.Set
	overlay := keyspace.NewOverlay(maxCombinedNodeCount)
	isDone, goal, quorum := false, t.goal.Intersect(keys), t.getQuorum(v)
	selectComplete := func() keyspace.Set {
		if selected := keyspace.SelectAtLeast(quorum, complete).Intersect(keys); isUsableResult(keys, selected) {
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
	visitAll := func(replicas []neighbor, isProbe bool, done func()) {
		host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
			member, shared := v.FindMember(replicas[index].endpoint.ID), replicas[index].keys
			s := h.newSession(wire.PurposeHandoff, member.Endpoint, v, shared)
			s.canPush, s.needsSource, s.isProbe, s.isSkippedIfEmpty = true, true, isProbe, t.goal.Union(t.visitedKeys).Intersect(shared).IsEmpty()
			if s.isUrgent, s.isObsolete = t.isUrgent, t.isObsolete; !goal.IsEmpty() {
				s.viewDelta = view.NewDelta(h.Member.GetCredential(), v) // which has just removed this server
			}
			s.start(func(result outcome) {
				source := result.source
				isComplete := source != nil && source.Incarnation == member.Incarnation && result.isAcknowledged
				if hasReply = hasReply || isComplete; isComplete {
					if covered := source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(result.comparedKeys); overlay.TryAdd(covered) {
						complete = append(complete, covered)
						check(false)
					}
				}
				isSkipped := result.err == nil && s.received == nil
				isSampleEqual = isSampleEqual && (isSkipped || isComplete && result.pushedCount == 0)
				finish()
			})
		}, done)
	}
	finish := func() {
		if !hasReply {
			h.Router.Revalidate(h.version, position, func(*view.View, []identity.Endpoint) {})
		}
		check(true)
	}
	compare := func() {
		replicas := h.listReplicas(v, keys)
		if !goal.IsEmpty() {
			replicas = putSuccessorsLast(replicas, h.Member.GetCredential())
		}
		sample, rest := selectSample(h.separateSparseKeys(replicas), t.sampleCount)
		visitAll(sample, false, func() {
			if isDone || goal.IsEmpty() && (isSampleEqual || t.probesFirst) {
				rest = nil
			}
			visitAll(rest, false, finish)
		})
	}
	if !t.probesFirst {
		compare()
		return
	}
	// A comparison lists every record here once the replicas have newer ones, so
	// it is worth its cost only if a deletion can follow.
	replicas, firstCount := h.listReplicas(v, keys), 0
	if v != h.Member.GetView() { // v may be outdated, and every reply would then carry its successor
		firstCount = min(1, len(replicas))
	}
	visitAll(replicas[:firstCount], true, func() {
		if cached := h.Router.Directory.FindView(h.version, position); cached != nil && cached.Epoch > v.Epoch {
			check(true)
			return
		}
		visitAll(replicas[firstCount:], true, func() {
			keys = selectComplete()
			complete, quorum = nil, t.sampleCount
			compare()
		})
	})
}

// startHandoff passes on the records that a full replica set has taken over, and
// deletes them if the store lacks space.
func (h *Holder) startHandoff() {
	if h.handoff.isRunning || !h.Member.CanCopy() || h.Records.GetCount() == 0 {
		return
	}
	h.handoff.isRunning, h.handoff.startTime = true, h.Router.Uptime()
	finish := func() { h.handoff.isRunning = false }
	h.checkSpace(func(hasSpace bool) {
		var evicted keyspace.Set
		if !hasSpace && h.Member.CanCopy() {
			evicted = h.getHiddenKeys().Intersect(h.Member.GetRetainedKeys())
		}
		h.dropKeys(keyspace.Set{}, evicted, func() { h.handOffForeignKeys(hasSpace, finish) })
	})
}

func (h *Holder) handOffForeignKeys(hasSpace bool, done func()) {
	// A server whose store refuses its copies catches up only once it has deleted.
	isBlocked := !hasSpace && !h.IsCaughtUp() && h.DescribeWriteError() != ""
	isIdle := func() bool { return h.Member.IsLeased() && (isBlocked || h.IsCaughtUp()) && h.Member.CanCopy() }
	if !isIdle() {
		done()
		return
	}
	h.handoff.recentKeys = h.Member.GetKeys()
	generation, keptKeys := h.Member.GetGeneration(), h.Member.GetCoveredKeys().Union(h.Member.GetRetainedKeys())
	h.transferForeignKeys(h.Member.GetKeys(), !hasSpace, isBlocked, func(transferred keyspace.Set, hasRecords bool) {
		// The server may have acknowledged writes to recentKeys since the comparison.
		transferred = transferred.Subtract(h.handoff.recentKeys)
		if h.handoff.retryCount++; hasRecords { // the next attempt finds out whether any are left
			h.handoff.timer.Schedule(h.getHandoffDelay())
		} else {
			h.handoff.retryCount = 0
		}
		if h.Member.GetGeneration() != generation || !isIdle() {
			transferred = keyspace.Set{}
		}
		if !hasSpace {
			keptKeys = keyspace.Set{}
		}
		h.dropKeys(transferred.Intersect(keptKeys), transferred.Subtract(keptKeys), done)
	})
}

func (h *Holder) getHandoffDelay() time.Duration {
	network := h.Router.Network
	return flow.GetBackoff(network.MembershipLease, network.MembershipLease+network.RepairInterval/2, h.handoff.retryCount)
}

// postponeHandoff runs after a view change. Successors need time to catch up, so
// a handoff waits until the view has been unchanged for at least a lease.
func (h *Holder) postponeHandoff() {
	h.handoff.recentKeys = h.handoff.recentKeys.Union(h.Member.GetKeys())
	h.handoff.timer.Stop()
	h.handoff.timer.Schedule(h.getHandoffDelay())
}

// transferForeignKeys pushes the records outside ownKeys, and reports the keys
// that the server may delete. With isBlocked it waits for no more successors than
// a graceful stop does, since the others may be waiting for this server.
func (h *Holder) transferForeignKeys(ownKeys keyspace.Set, isUrgent, isBlocked bool, done func(transferred keyspace.Set, hasRecords bool)) {
	var total keyspace.Set
	hasRecords, formerKeys, strayQuorum := false, h.Member.GetCoveredKeys(), h.Router.Network.GetQuorums().GetStrayQuorum()
	transfers := []*transfer{
		// The server is a source of its former keys until all successors have caught
		// up. They have copied its records, so comparing with a few is enough.
		{remaining: formerKeys, visitedKeys: h.getHiddenKeys(), sampleCount: quorum.MinHolderCount, probesFirst: true, isUrgent: isUrgent, getQuorum: func(*view.View) int { return keyspace.ReplicaCount }},
		// It vouches for no other record. Those come from writers with a stale view or none.
		{remaining: keyspace.FullSet().Subtract(formerKeys), sampleCount: strayQuorum, getQuorum: func(*view.View) int { return strayQuorum }},
	}
	if former := transfers[0]; isBlocked {
		former.probesFirst, former.sampleCount = false, keyspace.ReplicaCount
		former.getQuorum = func(*view.View) int { return min(h.getUrgentCount()+1, keyspace.ReplicaCount) }
	}
	host.ForEach(len(transfers), len(transfers), func(index int, finish func()) {
		t := transfers[index]
		t.holder, t.remaining = h, t.remaining.Subtract(ownKeys)
		t.done = func(transferred keyspace.Set) {
			total, hasRecords = total.Union(transferred), hasRecords || t.hasRecords
			finish()
		}
		t.visitNextRegion()
	}, func() { done(total, hasRecords) })
}
