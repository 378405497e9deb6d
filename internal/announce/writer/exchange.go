package writer

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/announce/confirm"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// digestsPerRecord is how many records a server digests in the time that it stores one.
const digestsPerRecord = 100

// round is requests to the servers of one region, under one view.
type round struct {
	sender
	// position is a key of the region.
	position keyspace.Position
	// view is nil if no server has one. Nothing is confirmed then.
	view *view.View
	// onReply runs after each reply, and may set isStopped.
	onReply func()
	// onWithdrawals and onRemainingClaims, if not nil, get those fields of each reply, before its receipt counts.
	onWithdrawals     func(wire.Withdrawals)
	onRemainingClaims func(reply *wire.ExtendReply, isSearchPostponed bool)
}

// isSuperseded reports whether a newer view of the region is known.
func (r *round) isSuperseded() bool {
	newest := r.router.Directory.FindView(r.keyspace, r.position)
	return newest != nil && (r.view == nil || newest.Epoch > r.view.Epoch)
}

// revalidate follows a round. The members of a stale view may be gone, or in other
// regions, whose views do not replace it. A walk finds the present one.
func (r *round) revalidate(isAcknowledged bool) {
	if r.view != nil && !isAcknowledged && !r.isSuperseded() {
		r.router.CheckView(r.keyspace, r.position)
	}
}

// getRule returns the write quorum of the round's view.
func (r *round) getRule() confirm.Rule {
	rule := confirm.Rule{Quorums: r.router.Network.GetQuorums()}
	if r.view != nil {
		rule.MemberCount, rule.SuspectCount = len(r.view.Members), len(r.view.Suspects)
	}
	return rule
}

// newSuspectsError returns nil unless suspects raise the write quorum of a view that has enough members without them.
func (r *round) newSuspectsError() error {
	rule := r.getRule()
	if !rule.IsRaisedBySuspects() {
		return nil
	}
	return fmt.Errorf("it needs %d, because the quorum counts %d suspects of a split as well as the %d listed servers. Reconnect or restart the suspects, add servers, or have an operator run `wayfern membership declare-crashed`",
		rule.GetWriteQuorum(), rule.SuspectCount, rule.MemberCount)
}

// exchange is a round's requests to one server.
type exchange struct {
	*round
	server identity.Endpoint
	// receipt holds for every request so far.
	receipt wire.Receipt
	// received is the context of the last reply.
	received *wire.Context
	// pressure and shortIndexes are those of the last StoreReply.
	pressure     *wire.Pressure
	shortIndexes []int
	// hasShortDeadline is that of the last ExtendReply.
	hasShortDeadline bool
	// intentReply is the last one, or nil.
	intentReply *wire.IntentReply
	// hasRegionBounds means that the last Extend named the whole region instead of its records'
	// offsets, which the policy, or a newer one, may hide. The reply's digests may then count other records.
	hasRegionBounds bool
	// isSearchPostponed means that it has also left out its Search, only because the policy was unchecked.
	isSearchPostponed bool
}

func (r *round) newExchange(server identity.Endpoint) *exchange {
	return &exchange{round: r, server: server, receipt: wire.Receipt{IsAcknowledged: true, IsSettled: true}}
}

// request is one Store, Extend or Intent.
type request struct {
	outboundRequest
	newMessage func(wire.Context) wire.Message
	// done gets the cells of an ExtendReply. It does not run once the round has stopped.
	done          func([]wire.CellDigest, error)
	hasHandedOver bool
}

// extend sends leases, which cover about recordCount records of the server.
func (e *exchange) extend(message wire.Extend, recordCount int, done func([]wire.CellDigest, error)) {
	r := &request{done: done}
	r.recordCount, r.hasOnlyLeases = recordCount/digestsPerRecord+len(message.Leases), true
	for _, lease := range message.Leases {
		r.size += getLeaseSize(lease)
	}
	if message.Search != nil {
		r.hasPrefixes = len(message.Search.Prefixes) > 0
		r.size += codec.GetSize(message.Search)
	}
	r.newMessage = func(context wire.Context) wire.Message {
		sent := message
		sent.Context = context
		canDisclose := e.router.Policy.IsChecked() && e.router.Directory.GetPolicy().Required.Contains(keyspace.BaseVersion)
		if e.hasRegionBounds = e.keyspace == keyspace.BaseVersion && !canDisclose; e.hasRegionBounds {
			if sent.Bounds, sent.Search = (record.Range{}), nil; e.view != nil {
				sent.Bounds = record.NewPrefixRange(e.view.Prefix)
			}
		}
		e.isSearchPostponed = e.hasRegionBounds && r.hasPrefixes && e.isRequired()
		return &sent
	}
	e.send(r)
}

// getLeaseSize bounds the encoding of lease, unless its ranges are unusually far apart.
func getLeaseSize(lease *record.Lease) int {
	size := 128 + 3*len(lease.Serials)
	for _, address := range lease.Addresses {
		size += 2 + len(address)
	}
	return size
}

func isFailure(err error, reason wire.FailureCode) bool {
	failure, isFailure := errors.AsType[*wire.Failure](err)
	return isFailure && failure.Reason == reason
}

func (e *exchange) send(r *request) {
	r.server = e.server
	r.build = func() wire.Message {
		return r.newMessage(e.router.Directory.NewContext(e.keyspace, e.view, e.received))
	}
	r.onResult = func(reply wire.Message, err error) {
		if err != nil {
			r.done(nil, err)
		} else {
			e.handleReply(r, reply)
		}
	}
	e.sender.send(&r.outboundRequest)
}

func (e *exchange) handleReply(r *request, message wire.Message) {
	var receipt wire.Receipt
	var cells []wire.CellDigest
	var withdrawals wire.Withdrawals
	switch reply := message.(type) {
	case *wire.StoreReply:
		e.received, receipt, e.pressure, withdrawals = &reply.Context, reply.Receipt, reply.Pressure, reply.Withdrawals
		e.shortIndexes = reply.ShortIndexes
	case *wire.IntentReply:
		e.received, receipt, e.intentReply = &reply.Context, reply.Receipt, reply
	case *wire.ExtendReply:
		e.received, receipt, cells, withdrawals = &reply.Context, reply.Receipt, reply.Cells, reply.Withdrawals
		if e.hasShortDeadline = reply.HasShortDeadline; e.onRemainingClaims != nil {
			e.onRemainingClaims(reply, e.isSearchPostponed)
		}
	default:
		r.done(nil, fmt.Errorf("peer %s answered a write with %T", e.server.ID, message))
		return
	}
	if e.onWithdrawals != nil {
		e.onWithdrawals(withdrawals)
	}
	isCountable := e.router.Directory.Absorb(e.received) && e.received.Keyspace == e.keyspace
	if e.onReply(); e.isStopped {
		return
	}
	// The next context carries the view that the server lacked.
	if !receipt.IsAcknowledged && e.view != nil && e.received.ViewEpoch < e.view.Epoch && !r.hasHandedOver {
		r.hasHandedOver = true
		e.send(r)
		return
	}
	e.receipt.IsAcknowledged = e.receipt.IsAcknowledged && receipt.IsAcknowledged && isCountable
	e.receipt.IsSettled = e.receipt.IsSettled && receipt.IsSettled && e.receipt.IsAcknowledged
	r.done(cells, nil)
}
