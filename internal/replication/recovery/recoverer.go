// Package recovery gains and regains the coverage with which a server proves absence. It
// copies the records of gaps, verifies the store after a restart or a shrink, and pulls
// from suspects and dependencies. Until then it tells readers whom else to ask.
package recovery

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// Recoverer makes the pulls of one keyspace, and records what they prove.
type Recoverer struct {
	*replica.Replica
	// OnCatchUpStep runs after each attempt to fill a gap, and when none is due.
	OnCatchUpStep func()
	// OnDeferralUpdate runs after each view change, and when a delay has ended.
	OnDeferralUpdate func()

	reconciler   *reconcile.Reconciler
	pulls        pullQueue
	history      history
	catchUp      catchUp
	deferrals    deferrals
	verifier     verifier
	pullLog      pullLog
	holds        holds
	dependencies dependencyUpkeep
}

// New returns the recoverer of local. The caller must set OnCatchUpStep and OnDeferralUpdate.
func New(local *replica.Replica, reconciler *reconcile.Reconciler) *Recoverer {
	rv := &Recoverer{Replica: local, reconciler: reconciler}
	rv.history.timer, rv.history.removalTimer = host.NewTimer(rv.Router, rv.updateHistory), host.NewTimer(rv.Router, rv.refreshRemovals)
	rv.pulls.timer = host.NewTimer(rv.Router, rv.startWaitingPulls)
	rv.catchUp.timer = host.NewTimer(rv.Router, rv.startCatchUp)
	rv.deferrals.timer, rv.deferrals.view = host.NewTimer(rv.Router, rv.updateDeferrals), rv.Member.GetView()
	rv.verifier.timer, rv.verifier.checkTimer = host.NewTimer(rv.Router, rv.startVerificationPass), host.NewTimer(rv.Router, rv.checkVerification)
	rv.pullLog = pullLog{startTime: rv.Router.Uptime(), process: rv.Member.GetGeneration(), restarts: map[identity.PeerID]restartBound{}}
	rv.holds = holds{timer: host.NewTimer(rv.Router, rv.checkHolds)}
	rv.holds.expiry.scans = map[diskID]historyScan{}
	rv.dependencies.timer = host.NewTimer(rv.Router, rv.checkDependencies)
	return rv
}
