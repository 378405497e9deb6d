// Package bridge lets an upgraded server read the new keyspace, and convert claims
// for it, on behalf of old peers, which cannot compute its keys.
package bridge

import (
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxReadCount bounds the lookups that old peers can start here. A refused caller
// asks the next closest bridge.
const maxReadCount = 256

type bridge struct {
	peer      *peer.Peer
	readCount int
}

// New returns a server's handler of delegated requests.
func New(p *peer.Peer) host.Handler { return &bridge{peer: p} }

func (b *bridge) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	switch request := request.(type) {
	case *wire.DelegatedRead:
		if !b.acceptContext(&request.Context, send) {
			return
		}
		if finish := replica.Admit(&b.readCount, 1, maxReadCount, send); finish != nil {
			b.read(request, finish)
		}
	case *wire.Convert:
		if b.acceptContext(&request.Context, send) {
			b.convert(caller, request, send)
		}
	default:
		send(wire.NewFailure(wire.FailureUnsupported, "this server does not serve %T", request))
	}
}

// acceptContext refuses a request for a keyspace to which this server is no bridge.
func (b *bridge) acceptContext(context *wire.Context, send func(wire.Message)) bool {
	b.peer.Router.Directory.Absorb(context)
	holder := b.peer.GetHolder(context.Keyspace)
	if holder == nil || context.Keyspace == keyspace.BaseVersion || holder.Member.HasLeft() {
		send(wire.NewFailure(wire.FailureUnsupported, "this server is no bridge to keyspace %d", context.Keyspace))
		return false
	}
	return true
}

func (b *bridge) read(request *wire.DelegatedRead, send func(wire.Message)) {
	router := b.peer.Router
	if _, err := multihash.Decode(request.Read.Multihash); err != nil {
		send(wire.NewFailure(wire.FailureInvalid, "a delegated read needs a valid multihash"))
		return
	}
	isRefused := func() bool { return request.Read.ReaderVersion < router.Directory.GetPolicy().MinReadVersion }
	finish := func(result lookup.BridgedResult) {
		if result.Threshold > 0 {
			send(wire.NewOverloadFailure(result.Threshold))
			return
		}
		// The context names the newest policy of any holder that counted.
		reply := &wire.DelegatedReadReply{Context: router.Directory.NewContext(request.Context.Keyspace, nil, &request.Context)}
		if !isRefused() {
			reply.Page, reply.IsExhaustive, reply.Reason = *result.Page, result.IsExhaustive, result.Reason[:min(len(result.Reason), wire.MaxReasonLength)]
			if len(result.MorePages) > 0 {
				reply.MorePages = &result.MorePages
			}
		}
		send(reply)
	}
	if isRefused() {
		finish(lookup.BridgedResult{})
		return
	}
	b.peer.Finder.FindIn(request.Context.Keyspace, request, router.Network.RequestTimeout, finish)
}

// convert needs no signature, since a conversion follows from the multihash and
// the claim's id alone. It takes about a microsecond an entry.
func (b *bridge) convert(caller host.Caller, request *wire.Convert, send func(wire.Message)) {
	router, scheme := b.peer.Router, b.peer.GetHolder(request.Context.Keyspace).Scheme
	reply := &wire.ConvertReply{Context: router.Directory.NewContext(request.Context.Keyspace, nil, &request.Context)}
	for _, entry := range request.Entries {
		id := record.ClaimID{Provider: caller.ID, Serial: entry.Serial}
		reply.Conversions = append(reply.Conversions, record.NewConversion(scheme, router.Network.ID, entry.Multihash, id))
	}
	send(reply)
}
