package writer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/confirm"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// intentOverhead is the encoding of an Intent without fingerprints and views.
	intentOverhead = 24
	// intentSlack is the replicas beyond its quorum that an intent asks at first, unless it is urgent.
	intentSlack = 2
	// spareDelayDivisor gives the time without a reply after which it asks the others, as a part of the request timeout.
	// That exceeds a handshake and a request to any server, which the round trips to the peer's near contacts do not predict.
	spareDelayDivisor = 3
	// slackDelayDivisor gives the delay of retransmissions before that, as a part of the request timeout.
	slackDelayDivisor = 12
	// maxTimeoutFactor is for an intent that is not urgent, or has failed twice. A quorum needs all
	// its replies in one attempt, so a timeout under load would discard the others' work.
	maxTimeoutFactor = 3
)

// intentCell is the keys of a page that have one replica set.
type intentCell struct {
	indexes []int
	tally   confirm.IntentTally
	// askedCount is its replicas that are no spares.
	askedCount int
}

// intentShare is the cells of one replica.
type intentShare struct {
	server identity.Endpoint
	cells  []*intentCell
}

// intentPage sends one request to each replica of some keys.
type intentPage struct {
	round
	intent       *Intent
	fingerprints []keyfilter.Fingerprint
	deadlines    []int64
	// isConfirmed and credential are as in wire.Intent.
	isConfirmed bool
	credential  *view.View
	// spares are asked once the others have ended or are overdue.
	spares     []intentShare
	spareTimer *host.Timer
	// firstSendTime is 0 before the first request.
	firstSendTime time.Duration
	// pendingCount is the cells without a deadline, runningCount the requests that
	// have not ended, and unbuiltCount those of them that have not been sent.
	pendingCount, runningCount, unbuiltCount int
	done                                     func()
}

// divide returns the replicas of the page's keys.
func (p *intentPage) divide() []intentShare {
	shares := make([]intentShare, len(p.view.Members))
	var cells []*intentCell
	finder := view.NewCellFinder(p.view)
	for index, fingerprint := range p.fingerprints {
		number := finder.Find(new(fingerprint.GetFirstPosition()))
		if number == len(cells) {
			replicas := finder.Cells[number].Replicas
			cells = append(cells, &intentCell{tally: p.getRule().NewIntentTally(p.router.Network.MembershipLease), askedCount: len(replicas)})
			for _, member := range replicas {
				shares[member] = intentShare{p.view.Members[member].Endpoint, append(shares[member].cells, cells[number])}
			}
		}
		cells[number].indexes = append(cells[number].indexes, index)
	}
	p.pendingCount = len(cells)
	return slices.DeleteFunc(shares, func(share intentShare) bool { return len(share.cells) == 0 })
}

// takeSpares removes from shares the dead and distant replicas that no quorum should need.
// Those get their entries with the deadline, in a Store or a confirmation.
func (p *intentPage) takeSpares(shares []intentShare) (asked []intentShare) {
	getDelay := func(share intentShare) time.Duration {
		if p.router.IsDead(p.keyspace, share.server) {
			return math.MaxInt64
		}
		roundTrip, _ := p.router.EstimateRoundTrip(share.server)
		return roundTrip
	}
	slices.SortStableFunc(shares, func(a, b intentShare) int { return cmp.Compare(getDelay(b), getDelay(a)) })
	minCount := p.router.Network.GetQuorums().GetIntentQuorum(p.view.GetReplicaCount()) + intentSlack
	for _, share := range shares {
		if slices.ContainsFunc(share.cells, func(c *intentCell) bool { return c.askedCount <= minCount }) {
			asked = append(asked, share)
			continue
		}
		p.spares = append(p.spares, share)
		for _, c := range share.cells {
			c.askedCount--
		}
	}
	return asked
}

// start runs done in a later callback. Unless isConfirmed, that is at the latest when the last cell has its deadline.
func (p *intentPage) start(done func()) {
	p.done, p.spareTimer = done, host.NewTimer(p.router, p.sendSpares)
	shares := p.divide()
	// Providers that start together must not all begin with, or spare, the same server.
	p.router.Random().Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	if !p.isConfirmed && !p.intent.IsUrgent && p.intent.History.failureCount == 0 {
		shares = p.takeSpares(shares)
	}
	if p.sendShares(shares); len(shares) == 0 {
		p.router.AfterFunc(0, p.finish)
	}
}

func (p *intentPage) sendSpares() {
	var needed []intentShare
	for _, share := range p.spares {
		if slices.ContainsFunc(share.cells, func(c *intentCell) bool { return !c.tally.IsConfirmed() }) {
			needed = append(needed, share)
		}
	}
	p.spares = nil
	if p.sendShares(needed); p.runningCount == 0 {
		p.finish()
	}
}

// scheduleSpares follows the last request, and each later reply. While replies keep
// arriving, the others are distant or busy, and the spares would be no faster.
func (p *intentPage) scheduleSpares() {
	if p.spareTimer.Stop(); p.unbuiltCount == 0 && len(p.spares) > 0 {
		p.spareTimer.Schedule(p.router.Network.RequestTimeout / spareDelayDivisor)
	}
}

func (p *intentPage) sendShares(shares []intentShare) {
	p.runningCount, p.unbuiltCount = p.runningCount+len(shares), p.unbuiltCount+len(shares)
	for _, share := range shares {
		p.send(share)
	}
}

func (p *intentPage) finish() {
	p.isStopped = true
	p.spareTimer.Stop()
	p.done()
}

func (p *intentPage) send(share intentShare) {
	in := p.intent
	message := wire.Intent{Credential: p.credential, Expiry: in.expiry, IsConfirmed: p.isConfirmed, Purpose: in.Purpose}
	for _, c := range share.cells {
		for _, index := range c.indexes {
			message.Fingerprints = append(message.Fingerprints, p.fingerprints[index])
		}
	}
	slices.Sort(message.Fingerprints)
	e, r := p.newExchange(share.server), &request{}
	r.size, r.recordCount = intentOverhead+wire.MaxIntentKeySize*len(message.Fingerprints), len(message.Fingerprints)/wire.IntentKeysPerRecord
	r.isThrottled, r.isPolicyExempt = len(in.Fingerprints) > MaxUrgentCount, in.IsFromHolder
	if r.extraTimeout = (maxTimeoutFactor - 1) * p.router.Network.RequestTimeout; in.IsUrgent {
		r.extraTimeout = min(r.extraTimeout, time.Duration(in.History.failureCount)*p.router.Network.RequestTimeout)
	}
	if len(p.spares) > 0 { // a loss takes only a part of intentSlack
		r.minRetransmissionDelay = p.router.Network.RequestTimeout / slackDelayDivisor
	}
	if r.isThrottled {
		message.ResentSize = &p.throttle.loss.resentSize
	}
	message.NeedsGrant = !in.IsFromHolder && len(message.Fingerprints)*TypicalEntrySize > MaxUnthrottledSize
	var sendTime time.Duration
	r.newMessage = func(context wire.Context) wire.Message {
		if sendTime == 0 {
			p.unbuiltCount--
			p.scheduleSpares()
		}
		sendTime = p.router.Uptime()
		p.firstSendTime = cmp.Or(p.firstSendTime, sendTime)
		sent := message
		sent.Context, sent.IsAnonymous = context, in.IsUrgent && r.busyCount+in.History.failureCount == 0
		if sent.NeedsGrant && in.getAdmission != nil {
			sent.Admission = in.getAdmission()
		}
		return &sent
	}
	r.done = func(_ []wire.CellDigest, err error) {
		if err != nil {
			e.receipt = wire.Receipt{}
		} else {
			in.recordReply(share.server, &message, e.intentReply)
			p.scheduleSpares()
		}
		if !p.isConfirmed {
			p.addReceipt(share.cells, e.receipt, sendTime-p.firstSendTime)
		}
		p.finishRequest()
	}
	e.send(r)
}

func (p *intentPage) finishRequest() {
	switch p.runningCount--; {
	case !p.isConfirmed && (p.pendingCount == 0 || p.isSuperseded()) || p.runningCount+len(p.spares) == 0:
		p.finish()
	case p.runningCount == 0:
		p.sendSpares()
	}
}

func (p *intentPage) addReceipt(cells []*intentCell, receipt wire.Receipt, sendDelay time.Duration) {
	in := p.intent
	in.HasAcknowledgement = in.HasAcknowledgement || receipt.IsAcknowledged
	in.hasLateRequest = in.hasLateRequest || receipt.IsAcknowledged && sendDelay >= p.router.Network.MembershipLease
	for _, c := range cells {
		if c.tally.IsConfirmed() {
			continue
		}
		if c.tally.Add(receipt.IsAcknowledged, receipt.IsSettled, sendDelay); c.tally.IsConfirmed() {
			for _, index := range c.indexes {
				p.deadlines[index] = in.expiry
			}
			p.pendingCount--
		}
	}
}
