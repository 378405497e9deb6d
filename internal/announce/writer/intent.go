package writer

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// intentPageConcurrency keeps the links busy while a page waits for its quorum.
	intentPageConcurrency = 8
	// maxHalvingCount bounds the requests that smaller pages add.
	maxHalvingCount = 4
)

// IntentHistory is what an Intent learns from the earlier attempts for its keys. The zero value has none.
type IntentHistory struct {
	failureCount int
	// lateCount is the failures whose requests took longer to leave than a quorum allows. Each halves the pages.
	lateCount int
}

// Intent gets deadlines for keys of one region. It makes one attempt.
type Intent struct {
	Router   *routing.Router
	Throttle *Throttle
	View     *view.View
	// Fingerprints ascends, and lies in the region of View.
	Fingerprints []keyfilter.Fingerprint
	Purpose      wire.Purpose
	// IsEnabled is as in Write. BusyTimeout ends the wait for a busy server.
	IsEnabled   func() bool
	BusyTimeout time.Duration
	// IsUrgent asks all replicas at once, in the first packet. It allows wire.MaxAnonymousIntentCount keys.
	IsUrgent bool
	// History includes this attempt once it has ended.
	History IntentHistory
	// getAdmission, if not nil, returns the rank of the Stores that follow.
	getAdmission func() *wire.Admission
	// IsFromHolder exempts the requests from the policy check. A holder's keys are known to the other replicas.
	IsFromHolder bool

	// Deadlines has the result for each fingerprint, in Unix milliseconds, or 0 if no quorum has acknowledged it.
	Deadlines []int64
	// HasAcknowledgement means that some replica has acknowledged a request. Otherwise View may be stale.
	HasAcknowledgement bool
	// informed has the replicas that know a deadline for one of the keys, in the order of their replies.
	informed []identity.Endpoint
	// grants has each replica that has answered a request for one, and whether it has granted any.
	grants map[identity.PeerID]bool
	// hasLateRequest means that an acknowledgement did not count for the time of its request.
	hasLateRequest bool
	// refusal is the latest one of any replica.
	refusal error
	// expiry is the same for all pages, which keeps the encodings of Stores and filters short.
	expiry int64
	// running has the pages that have started, of which some may have ended.
	running []*intentPage
}

// Stop follows Start. It drops the requests that wait and the replies to the others, so no further page starts.
func (in *Intent) Stop() {
	for _, p := range in.running {
		p.isStopped = true
	}
}

// Start sets Deadlines. done runs in a later callback, once every key has its deadline, or every request has ended.
func (in *Intent) Start(done func()) {
	networkTime, _ := in.Router.GetNetworkTime()
	in.expiry, in.Deadlines = in.Router.Network.GetIntentExpiry(networkTime), make([]int64, len(in.Fingerprints))
	hasFailed := false
	in.grants = map[identity.PeerID]bool{}
	in.sendPages(func(p *intentPage, finish func()) {
		if hasFailed && p.isSuperseded() {
			in.Router.AfterFunc(0, finish)
			return
		}
		p.start(func() {
			hasFailed = hasFailed || slices.Contains(p.deadlines, 0)
			finish()
		})
	}, func() {
		if hasFailed {
			in.History.failureCount++
		}
		if hasFailed && in.hasLateRequest {
			in.History.lateCount++
		}
		done()
	})
}

func (in *Intent) recordReply(server identity.Endpoint, request *wire.Intent, reply *wire.IntentReply) {
	if reply == nil {
		return
	}
	if reply.HasDeadline && !slices.Contains(in.informed, server) {
		in.informed = append(in.informed, server)
	}
	if request.NeedsGrant {
		in.grants[server.ID] = in.grants[server.ID] || reply.IsGranted
		in.Throttle.denials.addReply(!in.grants[server.ID], in.Router.Uptime())
	}
}

// SendConfirmation follows Start. It tells the replicas the deadlines, and runs done once each
// has answered or failed. credential is as in wire.Intent.
func (in *Intent) SendConfirmation(credential *view.View, done func()) {
	confirmed := *in
	confirmed.Fingerprints = nil
	for index, deadline := range in.Deadlines {
		if deadline != 0 {
			confirmed.Fingerprints = append(confirmed.Fingerprints, in.Fingerprints[index])
		}
	}
	confirmed.sendPages(func(p *intentPage, finish func()) {
		p.isConfirmed, p.credential = true, credential
		p.start(finish)
	}, done)
}

func (in *Intent) sendPages(send func(p *intentPage, finish func()), done func()) {
	pageSize := in.getPageSize()
	host.ForEach((len(in.Fingerprints)+pageSize-1)/pageSize, intentPageConcurrency, func(number int, finish func()) {
		first, end := number*pageSize, min((number+1)*pageSize, len(in.Fingerprints))
		p := &intentPage{intent: in, fingerprints: in.Fingerprints[first:end], deadlines: in.Deadlines[first:end]}
		p.round = round{position: p.fingerprints[0].GetFirstPosition(), view: in.View, onReply: func() {}}
		p.sender = sender{
			router: in.Router, throttle: in.Throttle, keyspace: in.View.Keyspace, isEnabled: in.IsEnabled, onRefusal: func(err error) { in.refusal = err },
			operationTime: in.Router.Uptime(), busyTimeout: min(in.BusyTimeout, in.Router.Network.MembershipLease),
		}
		in.running = append(in.running, p)
		send(p, finish)
	}, done)
}

// getPageSize returns a number of keys whose requests leave within a quarter of the time that confirm.IntentTally allows.
func (in *Intent) getPageSize() int {
	requestSize := in.Throttle.GetStoreSize()
	if rate := in.Throttle.getMaxRate(); rate > 0 {
		requestSize = min(requestSize, int(float64(rate)*in.Router.Network.MembershipLease.Seconds())/4/keyspace.ReplicaCount)
	}
	return min(max(requestSize/wire.MaxIntentKeySize>>min(in.History.lateCount, maxHalvingCount), MaxUrgentCount), wire.MaxIntentCount)
}
