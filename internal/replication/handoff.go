package replication

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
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
	// extraDelay grows while attempts leave records behind.
	extraDelay time.Duration
	// recentKeys is where the server has been a replica since the latest attempt started.
	recentKeys keyspace.Set
}

// transfer is one pass over the regions of some keys.
type transfer struct {
	holder *Holder
	// remaining is the keys not yet visited. Only regions with stored records
	// or with keys of goal are visited.
	remaining keyspace.Set
	goal      keyspace.Set
	// getQuorum returns the replicas that must be caught up and have the records.
	getQuorum func(*view.View) int
	// sampleCount is the random replicas with which each key is compared first.
	sampleCount int
	// probesFirst asks all replicas whether they have caught up, and compares only
	// the keys for which the quorum has, and only with the sample. Without it, the
	// other replicas are compared too if the sample lacked a record or failed.
	probesFirst bool
	// hasRecords means that some region was visited.
	hasRecords  bool
	transferred keyspace.Set
	done        func(transferred keyspace.Set)
}

func (t *transfer) visitNextRegion() {
	h := t.holder
	position, exists := keyspace.Position{}, false
	if goal := t.goal.Intersect(t.remaining); !goal.IsEmpty() {
		position, exists = goal.First(), true
	}
	local := selection{h.Records, t.remaining, h.Router.GetRetentionCutoff()}
	h.Router.Offload(func() {
		if !exists {
			// A failed scan only postpones the handoff; repair reports the error.
			_ = local.scan(record.Range{}, func(r *record.Record) bool {
				position, exists = r.Position, true
				return false
			})
		}
	}, func() {
		if !exists {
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
	isDone, goal, quorum := false, t.goal.Intersect(keys), t.getQuorum(v)
	check := func(isLast bool) {
		if isDone || !isLast && (goal.IsEmpty() || len(complete) < quorum) {
			return
		}
		transferred := keyspace.SelectAtLeast(quorum, complete).Intersect(keys)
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
			s.canPush, s.needsSource, s.isProbe, s.isSkippedIfEmpty = true, true, isProbe, goal.Intersect(shared).IsEmpty()
			s.start(func(result outcome) {
				source := result.source
				isComplete := source != nil && source.Incarnation == member.Incarnation && result.isAcknowledged
				if hasReply = hasReply || isComplete; isComplete {
					complete = append(complete, source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(shared))
					check(false)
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
		sample, rest := selectSample(h.listReplicas(v, keys), t.sampleCount)
		visitAll(sample, false, func() {
			if isSampleEqual || t.probesFirst {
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
	visitAll(h.listReplicas(v, keys), true, func() {
		keys = keyspace.SelectAtLeast(quorum, complete).Intersect(keys)
		complete, quorum = nil, t.sampleCount
		compare()
	})
}

// listReplicas returns the other members of v that hold some of keys, in random order.
func (h *Holder) listReplicas(v *view.View, keys keyspace.Set) (replicas []neighbor) {
	for _, index := range h.Router.Random().Perm(len(v.Members)) {
		member := &v.Members[index]
		if shared := v.GetKeys(member).Intersect(keys); !shared.IsEmpty() && member.Endpoint.ID != h.self {
			replicas = append(replicas, neighbor{member.Endpoint, shared})
		}
	}
	return replicas
}

// startHandoff deletes the records that a full replica set has taken over.
func (h *Holder) startHandoff() {
	isIdle := func() bool { return h.Member.IsLeased() && h.Member.IsCaughtUp() && h.Member.CanCopy() }
	if h.handoff.isRunning || !isIdle() || h.Records.GetCount() == 0 {
		return
	}
	h.handoff.isRunning, h.handoff.startTime, h.handoff.recentKeys = true, h.Router.Uptime(), h.Member.GetKeys()
	generation, network := h.Member.GetGeneration(), h.Router.Network
	h.transferForeignKeys(h.Member.GetKeys(), func(transferred keyspace.Set, hasRecords bool) {
		// The server may have acknowledged writes to recentKeys since the comparison.
		transferred = transferred.Subtract(h.handoff.recentKeys)
		if hasRecords { // the next attempt finds out whether any are left
			h.handoff.extraDelay = min(2*h.handoff.extraDelay+network.MembershipLease, network.RepairInterval/2)
			h.handoff.timer.Schedule(network.MembershipLease + h.handoff.extraDelay)
		} else {
			h.handoff.extraDelay = 0
		}
		if transferred.IsEmpty() || h.Member.GetGeneration() != generation || !isIdle() {
			h.handoff.isRunning = false
			return
		}
		h.Member.Drop(transferred, func() error { return h.Records.Delete(transferred) }, func(err error) {
			if h.handoff.isRunning = false; err != nil {
				h.Logger.Error("cannot delete records that were handed off", "keyspace", h.version, "error", err)
			}
			h.catchUp.timer.Schedule(0)
		})
	})
}

// postponeHandoff runs after a view change. Successors need time to catch up, so
// a handoff waits until the view has been unchanged for at least a lease.
func (h *Holder) postponeHandoff() {
	h.handoff.recentKeys = h.handoff.recentKeys.Union(h.Member.GetKeys())
	h.handoff.timer.Stop()
	h.handoff.timer.Schedule(h.Router.Network.MembershipLease + h.handoff.extraDelay)
}

// transferForeignKeys pushes the records outside ownKeys, and reports the keys
// that the server may delete.
func (h *Holder) transferForeignKeys(ownKeys keyspace.Set, done func(transferred keyspace.Set, hasRecords bool)) {
	var total keyspace.Set
	hasRecords, formerKeys, strayQuorum := false, h.Member.GetCoveredKeys(), h.Router.Network.GetQuorums().GetStrayQuorum()
	transfers := []*transfer{
		// The server is a source of its former keys until all successors have caught
		// up. They have copied its records, so comparing with a few is enough.
		{remaining: formerKeys, sampleCount: quorum.MinHolderCount, probesFirst: true, getQuorum: func(*view.View) int { return keyspace.ReplicaCount }},
		// It vouches for no other record. Those come from writers with a stale view or none.
		{remaining: keyspace.FullSet().Subtract(formerKeys), sampleCount: strayQuorum, getQuorum: func(*view.View) int { return strayQuorum }},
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

// Leave removes the server from the keyspace and waits until an absence quorum
// of its successors has caught up. If a permanent leave fails, the server is a
// member again.
func (h *Holder) Leave(isPermanent bool, timeout time.Duration, done func(error)) {
	// The credential is the last view that listed the server, even if it has left already.
	ownKeys := h.Member.GetKeysIn(h.Member.GetCredential())
	goal, isDone := ownKeys, false
	missingStep := "no coordinator confirmed the departure"
	var cancelTimeout func()
	finish := func(err error) {
		if isDone {
			return
		}
		isDone = true
		if cancelTimeout(); err != nil && isPermanent {
			h.Member.Rejoin()
		}
		done(err)
	}
	cancelTimeout = h.Router.AfterFunc(timeout, func() {
		finish(fmt.Errorf("keyspace %d: %s within %v", h.version, missingStep, timeout))
	})
	var startPass func()
	startPass = func() {
		if isDone {
			return
		}
		t := &transfer{holder: h, remaining: goal, goal: goal, sampleCount: keyspace.ReplicaCount}
		t.getQuorum = func(v *view.View) int {
			return min(v.GetReplicaCount(), h.Router.Network.GetQuorums().GetAbsenceQuorum(v.GetReplicaCount()))
		}
		t.done = func(transferred keyspace.Set) {
			if goal = goal.Subtract(transferred); !goal.IsEmpty() {
				h.Router.AfterFunc(2*h.Router.GetHedgeDelay(), startPass)
				return
			}
			// The records outside its keys get a short attempt, since their replicas are others.
			cancelTimeout()
			cancelTimeout = h.Router.AfterFunc(h.Router.Network.RequestTimeout/2, func() { finish(nil) })
			h.transferForeignKeys(ownKeys, func(keyspace.Set, bool) { finish(nil) })
		}
		t.visitNextRegion()
	}
	h.Member.Leave(isPermanent, func(err error) {
		if err != nil {
			finish(fmt.Errorf("leave keyspace %d: %w", h.version, err))
			return
		}
		missingStep = "the successors did not take over this server's records"
		startPass()
	})
}
