package replication

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// Leave removes the server from the keyspace and waits until so many replicas have
// its records that no copy is urgent. A permanent leave waits for an absence quorum;
// if it fails, the server is a member again.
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
		t := &transfer{holder: h, remaining: goal, goal: goal, sampleCount: h.getUrgentCount() + 1 + quorum.SpareCount, isUrgent: isPermanent}
		if isPermanent {
			t.sampleCount = keyspace.ReplicaCount
		}
		t.getQuorum = func(v *view.View) int {
			count := min(v.GetReplicaCount(), h.Router.Network.GetQuorums().GetAbsenceQuorum(v.GetReplicaCount()))
			if isPermanent {
				return count
			}
			return min(count, h.getUrgentCount()+1)
		}
		t.done = func(transferred keyspace.Set) {
			if goal = goal.Subtract(transferred); !goal.IsEmpty() {
				h.Router.AfterFunc(2*h.Router.GetHedgeDelay(), startPass)
				return
			}
			// The records outside its keys get a short attempt, since their replicas are others.
			cancelTimeout()
			cancelTimeout = h.Router.AfterFunc(h.Router.Network.RequestTimeout/2, func() { finish(nil) })
			h.transferForeignKeys(ownKeys, isPermanent, func(keyspace.Set, bool) { finish(nil) })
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

// pushOwnKeys follows the loss of the lease to a full disk. No reader asks this server
// any more, but it can still pass on the records that few other replicas have.
func (h *Holder) pushOwnKeys() {
	t := &transfer{holder: h, remaining: h.Member.GetKeysIn(h.Member.GetCredential()), sampleCount: quorum.MinHolderCount}
	t.getQuorum, t.done = func(*view.View) int { return t.sampleCount }, func(keyspace.Set) {}
	t.visitNextRegion()
}
