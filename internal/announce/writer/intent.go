package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/confirm"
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
	// intentKeysPerRecord is how many filter entries a server syncs in the time that it stores one record.
	intentKeysPerRecord = 8
	// intentOverhead is the encoding of an Intent without fingerprints and views.
	intentOverhead = 24
)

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
	// FailureCount is the earlier attempts for these keys. Each halves the pages, which a slow link may need.
	FailureCount int
	// IsFromHolder exempts the requests from the policy check. A holder's keys are known to the other replicas.
	IsFromHolder bool

	// Deadlines has the result for each fingerprint, in Unix milliseconds, or 0 if no quorum has acknowledged it.
	Deadlines []int64
	// HasAcknowledgement means that some replica has acknowledged a request. Otherwise View may be stale.
	HasAcknowledgement bool
	// informed has the replicas that know a deadline for one of the keys, in the order of their replies.
	informed []identity.Endpoint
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
	in.sendPages(func(p *intentPage, finish func()) {
		if hasFailed && p.isSuperseded() {
			in.Router.AfterFunc(0, finish)
			return
		}
		p.start(false, func() {
			hasFailed = hasFailed || slices.Contains(p.deadlines, 0)
			finish()
		})
	}, done)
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
		p.credential = credential
		p.start(true, finish)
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
	return min(max(requestSize/wire.MaxIntentKeySize>>min(in.FailureCount, 4), MaxUrgentCount), wire.MaxIntentCount)
}

// intentCell is the keys of a page that have one replica set.
type intentCell struct {
	indexes []int
	tally   confirm.IntentTally
}

// intentPage sends one request to each replica of some keys.
type intentPage struct {
	round
	intent       *Intent
	fingerprints []keyfilter.Fingerprint
	deadlines    []int64
	credential   *view.View
	// firstSendTime is 0 before the first request.
	firstSendTime time.Duration
	// pendingCount is the cells without a deadline.
	pendingCount int
}

// divide returns the cells of each member of the view.
func (p *intentPage) divide() (shares [][]*intentCell) {
	shares = make([][]*intentCell, len(p.view.Members))
	var cells []*intentCell
	finder := view.NewCellFinder(p.view)
	for index, fingerprint := range p.fingerprints {
		number := finder.Find(new(fingerprint.GetFirstPosition()))
		if number == len(cells) {
			cells = append(cells, &intentCell{tally: p.getRule().NewIntentTally(p.router.Network.MembershipLease)})
			for _, member := range finder.Cells[number].Replicas {
				shares[member] = append(shares[member], cells[number])
			}
		}
		cells[number].indexes = append(cells[number].indexes, index)
	}
	p.pendingCount = len(cells)
	return shares
}

// start runs done in a later callback. Unless isConfirmed, that is at the latest when the last cell has its deadline.
func (p *intentPage) start(isConfirmed bool, done func()) {
	shares, runningCount := p.divide(), 0
	finish := func() {
		p.isStopped = true
		done()
	}
	// Providers that start together must not all begin with the same server.
	first := p.router.Random().IntN(len(shares) + 1)
	for rank := range shares {
		member := (first + rank) % len(shares)
		if len(shares[member]) == 0 {
			continue
		}
		runningCount++
		p.send(p.view.Members[member].Endpoint, shares[member], isConfirmed, func() {
			if runningCount--; runningCount == 0 || !isConfirmed && (p.pendingCount == 0 || p.isSuperseded()) {
				finish()
			}
		})
	}
	if runningCount == 0 {
		p.router.AfterFunc(0, finish)
	}
}

// send runs done after it has counted the result, unless the page has stopped.
func (p *intentPage) send(server identity.Endpoint, share []*intentCell, isConfirmed bool, done func()) {
	message := wire.Intent{Credential: p.credential, Expiry: p.intent.expiry, IsConfirmed: isConfirmed, Purpose: p.intent.Purpose}
	for _, c := range share {
		for _, index := range c.indexes {
			message.Fingerprints = append(message.Fingerprints, p.fingerprints[index])
		}
	}
	slices.Sort(message.Fingerprints)
	var sendTime time.Duration
	e, r := p.newExchange(server), &request{}
	r.size, r.recordCount = intentOverhead+wire.MaxIntentKeySize*len(message.Fingerprints), len(message.Fingerprints)/intentKeysPerRecord
	r.isThrottled, r.isPolicyExempt = len(p.intent.Fingerprints) > MaxUrgentCount, p.intent.IsFromHolder
	if r.isThrottled {
		message.ResentSize = &p.throttle.loss.resentSize
	}
	r.newMessage = func(context wire.Context) wire.Message {
		sendTime = p.router.Uptime()
		p.firstSendTime = cmp.Or(p.firstSendTime, sendTime)
		sent := message
		sent.Context = context
		sent.IsAnonymous = !p.intent.IsFromHolder && len(p.intent.Fingerprints) <= wire.MaxAnonymousIntentCount && r.busyCount+p.intent.FailureCount == 0
		return &sent
	}
	r.done = func(_ []wire.CellDigest, err error) {
		if err != nil {
			e.receipt = wire.Receipt{}
		}
		if e.hasDeadline && !slices.Contains(p.intent.informed, server) {
			p.intent.informed = append(p.intent.informed, server)
		}
		if !isConfirmed {
			p.addReceipt(share, e.receipt, sendTime-p.firstSendTime)
		}
		done()
	}
	e.send(r)
}

func (p *intentPage) addReceipt(share []*intentCell, receipt wire.Receipt, sendDelay time.Duration) {
	p.intent.HasAcknowledgement = p.intent.HasAcknowledgement || receipt.IsAcknowledged
	for _, c := range share {
		if c.tally.IsConfirmed() {
			continue
		}
		if c.tally.Add(receipt.IsAcknowledged, receipt.IsSettled, sendDelay); c.tally.IsConfirmed() {
			for _, index := range c.indexes {
				p.deadlines[index] = p.intent.expiry
			}
			p.pendingCount--
		}
	}
}
