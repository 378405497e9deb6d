package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxRelayedCount keeps a batch within a few dozen datagrams.
	maxRelayedCount = 256
	// A batch leaves at most 200 times per RenewInterval, and an unanswered renewal
	// is forwarded again 10 times as rarely.
	batchesPerInterval = 200
	retriesPerInterval = 20
)

// relayedRenewal is a server's request on its way from a follower to the leader.
// The server times its lease from before the batch, so relaying changes no rule.
type relayedRenewal struct {
	id      identity.PeerID
	request wire.Renew
	// isReachable means that the server has answered the follower's dialBack.
	isReachable bool

	// The follower keeps the other fields to itself.
	deadline time.Duration
	reply    func(wire.Message)
}

func (r *relayedRenewal) Code(c *codec.Codec) {
	r.id.Code(c)
	r.request.CodeFields(c)
	c.Flags(&r.isReachable)
}

type relayRequest []*relayedRenewal

func (r *relayRequest) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*relayedRenewal)(r), maxRelayedCount)
}

// relayReply has a decision for each renewal.
type relayReply []decision

func (r *relayReply) Code(c *codec.Codec) { codec.Slice(c, (*[]decision)(r), maxRelayedCount) }

// relay is a follower's part in the renewals of its shard: it holds the servers'
// sessions, dials new ones back, certifies their views, and leaves the leader only the decisions.
type relay struct {
	queued []*relayedRenewal
	timer  *host.Timer
	// electionEnd is when an election that began after the last answered batch should have ended.
	electionEnd time.Duration
}

func (c *Coordinator) relayRenewal(r *relayedRenewal) {
	endpoint := getListedEndpoint(r.id, &r.request)
	switch server := c.roster.GetMembership(r.request.Disk.Keyspace).FindServer(r.id); {
	case c.host.Uptime() >= r.deadline:
		r.reply(c.newRelayTimeout())
	case !r.isReachable && (r.request.NeedsDialBack || !isListedAs(server, endpoint, &r.request)):
		c.checkProcess(endpoint, &r.request, r.reply, func(isReachable bool) {
			if r.isReachable = isReachable; isReachable {
				c.queueRenewal(r)
			} else { // this follower may be the one that is cut off
				r.reply(c.newRedirect())
			}
		})
	default:
		c.queueRenewal(r)
	}
}

// newRelayTimeout answers a renewal that no leader has decided. While an election
// may still be running, the server should ask here again: all servers would
// otherwise make first contact with other coordinators at once.
func (c *Coordinator) newRelayTimeout() wire.Message {
	if c.host.Uptime() < c.relay.electionEnd {
		return &wire.Redirect{LeaderIndex: c.index}
	}
	return wire.NewFailure(wire.FailureBusy, "coordinator %d got no decision from a leader in time", c.index)
}

func (c *Coordinator) queueRenewal(r *relayedRenewal) {
	c.relay.queued = append(c.relay.queued, r)
	c.relay.timer.Schedule(c.network.RenewInterval / batchesPerInterval)
}

// forwardRenewals keeps the renewals through an election, so that their servers
// do not all make first contact with other coordinators.
func (c *Coordinator) forwardRenewals() {
	queued := c.relay.queued
	c.relay.queued = nil
	for batch := range slices.Chunk(queued, maxRelayedCount) {
		payload, done := codec.Encode(new(relayRequest(batch))), func(payload []byte, _ error) { c.deliverReplies(batch, payload) }
		switch index, hasLeader := c.node.FindLeader(); {
		case !hasLeader:
			done(nil, nil)
		case index == c.index:
			c.handleRelay(payload, func(reply wire.Message) {
				answered, _ := reply.(*wire.Consensus)
				done(cmp.Or(answered, &wire.Consensus{}).Payload, nil)
			})
		default:
			c.callService(index, serviceRelay, payload, c.network.RenewInterval/2, done)
		}
	}
}

// deliverReplies relays again the renewals that payload, which may be nil, does not answer.
func (c *Coordinator) deliverReplies(batch []*relayedRenewal, payload []byte) {
	var replies relayReply
	if codec.Decode(payload, &replies) != nil || len(replies) != len(batch) {
		replies = make(relayReply, len(batch))
	} else {
		c.relay.electionEnd = c.host.Uptime() + c.network.RenewInterval*7/6
	}
	var unanswered []*relayedRenewal
	for index, r := range batch {
		if decided := &replies[index]; decided.grant != nil || decided.failure != nil {
			c.sendDecision(decided, r.reply)
		} else {
			unanswered = append(unanswered, r)
		}
	}
	if len(unanswered) > 0 {
		c.host.AfterFunc(c.network.RenewInterval/retriesPerInterval, func() {
			for _, r := range unanswered {
				c.relayRenewal(r)
			}
		})
	}
}

// handleRelay serves a batch as the leader. It replies without deciding the
// renewals that wait for an epoch, so that they delay no other.
func (c *Coordinator) handleRelay(payload []byte, reply func(wire.Message)) {
	var batch relayRequest
	if err := codec.Decode(payload, &batch); err != nil {
		reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		return
	}
	c.runOnLeader(nil, reply, func(l *leader) {
		replies := make(relayReply, len(batch))
		for index, r := range batch {
			if replies[index].failure = checkRenew(&r.request); replies[index].failure != nil {
				continue
			}
			l.renew(r.id, &r.request, r.isReachable, func(message wire.Message) { // a later call has no effect
				switch message := message.(type) {
				case *decision:
					replies[index] = *message
				case *wire.Failure:
					replies[index].failure = message
				}
			})
		}
		reply(&wire.Consensus{Payload: codec.Encode(&replies)})
	})
}
