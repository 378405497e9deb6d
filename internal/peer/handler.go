package peer

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/wire"
)

// HandleRequest implements host.Handler.
func (p *Peer) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	if p.holders[keyspace.BaseVersion] == nil {
		send(wire.NewFailure(wire.FailureUnsupported, "this peer is a client"))
		return
	}
	if p.relays.ServeRequest(caller, request, send) {
		return
	}
	if p.showsReachability(caller) {
		p.coordinators.RecordRequest()
	}
	switch request := request.(type) {
	case *wire.Query:
		p.Router.RecordInboundDelay(caller.QueueDelay)
		p.budget.AddReadDelay(caller.QueueDelay)
		p.coordinators.RecordReadDelay(caller.QueueDelay)
		p.handleQuery(caller, request, send)
	case *wire.Store:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.CheckCredential(caller.ID, request.Credential, send, func() {
				holder.RunWhenIndexed(caller, send, func() { holder.Store(caller, request, send) })
			})
		}
	case *wire.Reserve:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			send(holder.Reserve(caller, request))
		}
	case *wire.Intent:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.CheckCredential(caller.ID, request.Credential, send, func() { holder.Intent(caller, request, send) })
		}
	case *wire.Extend:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.RunWhenIndexed(caller, send, func() { holder.Extend(caller, request, send) })
		}
	case *wire.Reconcile:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.CheckCredential(caller.ID, request.Credential, send, func() {
				holder.RunWhenIndexed(caller, send, func() { holder.Reconcile(caller, request, send) })
			})
		}
	case *wire.PullFilter:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.CheckCredential(caller.ID, request.Credential, send, func() { holder.AnswerFilterPull(caller, request, send) })
		}
	case *wire.Audit:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.RunWhenIndexed(caller, send, func() { holder.Audit(caller.ID, request, send) })
		}
	case *wire.WithdrawalCheck:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			holder.CheckWithdrawals(request, send)
		}
	case *wire.Spread:
		if holder := p.acceptContext(&wire.Context{Keyspace: request.Keyspace}, send); holder != nil {
			holder.Spread(caller.ID, request, send)
		}
	case *wire.Heartbeat:
		if holder := p.acceptContext(&request.Context, send); holder != nil {
			p.counter.Record(p.Router.Uptime(), caller.ID, getCensusAddress(caller), request.Version, request.LookupCount)
			context := holder.NewReplyContext(&request.Context, keyspace.NewPrefix(caller.ID.Position(), keyspace.BitCount))
			reply := &wire.HeartbeatReply{Context: context, Timestamp: p.Router.Policy.AnswerRequest(request.TimestampRequest)}
			if request.Profile != nil {
				p.counter.RecordProfile(caller.ID, *request.Profile)
				reply.UpgradeNotice = p.Router.Directory.UpgradeNotice
			}
			send(reply)
		}
	case *wire.GetOldPeers:
		send(p.listOldPeers(caller, request))
	default:
		if p.delegate == nil {
			send(wire.NewFailure(wire.FailureUnsupported, "this server does not serve %T", request))
			return
		}
		p.delegate.HandleRequest(caller, request, send)
	}
}

// getCensusAddress puts all relayed callers in one subnet, since a relay can attest any address.
func getCensusAddress(caller host.Caller) netip.Addr {
	if caller.IsRelayed {
		return netip.IPv6Unspecified()
	}
	return caller.Address.Addr()
}

// showsReachability reports whether a request of caller shows that others can reach this server.
// One from its own host, such as from an added event loop, does so only in a network on loopback.
func (p *Peer) showsReachability(caller host.Caller) bool {
	own, ip := p.config.Address, caller.Address.Addr()
	return !caller.IsRelayed && caller.Address != own && (own.Addr().IsLoopback() || ip != own.Addr() && !ip.IsLoopback())
}

// acceptContext returns the holder of a request's keyspace, or refuses the request.
func (p *Peer) acceptContext(context *wire.Context, send func(wire.Message)) *replication.Holder {
	p.Router.Directory.Absorb(context)
	holder := p.holders[context.Keyspace]
	if holder == nil {
		send(wire.NewFailure(wire.FailureUnsupported, "this server does not speak keyspace %d", context.Keyspace))
	}
	return holder
}

// handleQuery also serves keyspaces that the server does not speak, with contacts only.
func (p *Peer) handleQuery(caller host.Caller, query *wire.Query, send func(wire.Message)) {
	if query.Process != nil && *query.Process != p.coordinators.GetProcess() {
		send(wire.NewFailure(wire.FailureRefused, "another process with this key asked for the dial-back"))
		return
	}
	router, version := p.Router, query.Context.Keyspace
	router.Directory.Absorb(&query.Context)
	reply := &wire.QueryReply{
		Context:   router.Directory.NewContext(version, nil, &query.Context),
		IsLeased:  p.holders[keyspace.BaseVersion].Member.IsLeased(),
		IsRefused: query.Read != nil && query.Read.ReaderVersion < router.Directory.GetPolicy().MinReadVersion,
	}
	router.AnswerQuery(caller.Address, query, reply)
	if holder := p.holders[version]; holder != nil {
		if query.IsHealthQuery() && holder.IsFull() {
			reply.FullStore = &wire.FullStore{}
		}
		holder.AnswerAll(query, reply, send)
	} else {
		send(reply)
	}
}
