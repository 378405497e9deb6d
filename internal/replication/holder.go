// Package replication is a server's side of one keyspace: it serves reads and
// writes, and keeps its records in step with the other holders.
package replication

import (
	"log/slog"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Config is what a Holder is made of.
type Config struct {
	Router  *routing.Router
	Client  *membership.Client
	Member  *membership.Member
	Scheme  record.Scheme
	Records store.Records
	Logger  *slog.Logger
}

// Holder is a server's copies in one keyspace.
type Holder struct {
	Config
	version      keyspace.Version
	self         identity.PeerID
	history      history
	catchUp      catchUp
	repair       repair
	handoff      handoff
	verifier     verifier
	pullLog      pullLog
	downloads    downloads
	holds        holds
	planner      planner
	deferrals    deferrals
	retention    retention
	writeError   host.LastError
	spread       spread
	traffic      Traffic
	bulkWrites   bulkWrites
	keyEstimate  keyEstimate
	listingCheck listingCheck
	// unlistedPush is the push that has begun since the last grant, or nil.
	unlistedPush *unlistedPush
	dependencies dependencyUpkeep
	// departure is the latest one, or nil if there is none or it was reversed.
	departure *departure
	// credentialEpochs has an epoch in which a view was still in force, or 0 if it ended before the horizon.
	credentialEpochs map[view.ID]view.Epoch
	// summaryReads is for the sessions that this server starts.
	summaryReads flow.Window
	trimTimer    *host.Timer
	// The loads measure the requests that wait for the store.
	readLoad, writeLoad, renewalLoad, reconcileLoad int
	reservations                                    flow.Reservations[identity.PeerID]
}

// Requests beyond about half a second of work are refused at once. Otherwise they
// would all time out, be sent again, and keep catch-up waiting behind them.
const (
	maxReadLoad = 512
	// maxReconcileLoad leaves a host's workers free for the lease's own disk write.
	maxReconcileLoad = 24
	// maxWriteLoad is in records, and a request counts as requestLoad more.
	maxWriteLoad = 16 << 10
	requestLoad  = 32
)

// Admit adds cost to load until the returned function has sent the reply. Beyond
// maxLoad it refuses the request and returns nil.
func Admit(load *int, cost, maxLoad int, send func(wire.Message)) func(wire.Message) {
	if *load >= maxLoad {
		send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		return nil
	}
	*load += cost
	return func(reply wire.Message) {
		*load -= cost
		send(reply)
	}
}

// NewHolder returns a holder and schedules its upkeep.
func NewHolder(config Config) *Holder {
	h := &Holder{Config: config, version: config.Scheme.Version(), self: config.Router.GetSelf().Endpoint.ID}
	h.history.timer, h.history.removalTimer = host.NewTimer(h.Router, h.updateHistory), host.NewTimer(h.Router, h.refreshRemovals)
	h.catchUp.timer = host.NewTimer(h.Router, h.startCatchUp)
	h.pullLog = pullLog{startTime: h.Router.Uptime(), process: h.Member.GetGeneration(), restarts: map[identity.PeerID]restartBound{}}
	h.repair.startTime = h.Router.Uptime()
	h.repair.sessions = map[identity.PeerID]*session{}
	h.repair.timer = host.NewTimer(h.Router, h.startRepair)
	h.trimTimer = host.NewTimer(h.Router, h.trimSummaries)
	h.handoff.timer = host.NewTimer(h.Router, h.startHandoff)
	h.repair.timer.Schedule(host.Jitter(h.Router, h.Router.Network.MembershipLease*4/3)) // after the first lease, or its failure
	h.deferrals.timer = host.NewTimer(h.Router, h.updateDeferrals)
	h.downloads.window.SetLimit(maxDownloadLoad)
	h.verifier.timer, h.verifier.checkTimer = host.NewTimer(h.Router, h.startVerificationPass), host.NewTimer(h.Router, h.checkVerification)
	h.holds = holds{timer: host.NewTimer(h.Router, h.checkHolds), isPulling: map[identity.PeerID]bool{}}
	h.holds.expiry.scans = map[diskID]historyScan{}
	h.dependencies.timer = host.NewTimer(h.Router, h.checkDependencies)
	h.spread.view, h.deferrals.view = h.Member.GetView(), h.Member.GetView()
	h.retention.hiddenKeys = h.Member.GetRetainedKeys()
	h.Member.OnChange, h.Member.OnUnhealthy, h.Member.OnRenewal = h.handleViewChange, h.pushOwnKeys, h.handleRenewal
	h.Router.AfterFunc(0, h.checkListingAfterRestart)
	return h
}

func (h *Holder) handleViewChange() {
	v := h.Member.GetView()
	if v == nil {
		return
	}
	h.recordPreviousView()
	h.syncNeighbors()
	h.catchUp.retryCount = 0
	h.deferCopies(v)
	h.noteRemovals(v)
	h.updateVerification()
	h.scheduleHoldCheck()
	h.scheduleDependencyCheck()
	h.postponeHandoff()
}

func (h *Holder) syncNeighbors() {
	if v := h.Member.GetView(); v != nil {
		h.Router.SyncNeighbors(h.version, v.Prefix, v.GetEndpoints())
	}
}

// hasNewerView reports whether the server is leased in a view after that of a request's epoch.
func (h *Holder) hasNewerView(epoch view.Epoch) bool {
	return h.Member.IsLeased() && epoch != 0 && epoch < h.Member.GetView().Epoch
}

// NewValidator returns the checks for records of scheme that arrive now.
func NewValidator(router *routing.Router, scheme record.Scheme) record.Validator {
	return record.Validator{Scheme: scheme, Network: router.Network.ID, MaxExpiry: router.GetMaxExpiry()}
}

// NewReplyContext answers a request's context with the server's view, if its
// region overlaps prefix.
func (h *Holder) NewReplyContext(request *wire.Context, prefix keyspace.Prefix) wire.Context {
	v := h.Member.GetView()
	if v != nil && !v.Prefix.Overlaps(prefix) {
		v = nil
	}
	return h.Router.Directory.NewContext(h.version, v, request)
}

// GetCredential returns the view that proves this server's membership to the
// members of target, or nil if target, which may be nil, lists it.
func (h *Holder) GetCredential(target *view.View) *view.View {
	if target != nil && target.FindMember(h.self) != nil {
		return nil
	}
	return h.Member.GetCredential()
}
