// Package bridge lets an upgraded server read and write the new keyspace on
// behalf of old peers, which cannot compute its keys.
package bridge

import (
	"fmt"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxReadCount and maxWriteCount bound the work that old peers can start
	// here. A refused caller asks the next closest bridge.
	maxReadCount  = 256
	maxWriteCount = 64
)

type bridge struct {
	peer                  *peer.Peer
	readCount, writeCount int
}

// New returns a server's handler of delegated requests.
func New(p *peer.Peer) host.Handler { return &bridge{peer: p} }

func (b *bridge) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	switch request := request.(type) {
	case *wire.DelegatedRead:
		if finish := b.admit(&request.Context, &b.readCount, maxReadCount, send); finish != nil {
			b.read(request, finish)
		}
	case *wire.DelegatedWrite:
		if finish := b.admit(&request.Context, &b.writeCount, maxWriteCount, send); finish != nil {
			b.write(caller, request, finish)
		}
	default:
		send(wire.NewFailure(wire.FailureUnsupported, "this server does not serve %T", request))
	}
}

// admit refuses the request, or counts it until the returned function replies.
func (b *bridge) admit(context *wire.Context, count *int, limit int, send func(wire.Message)) func(wire.Message) {
	b.peer.Router.Directory.Absorb(context)
	holder := b.peer.GetHolder(context.Keyspace)
	if holder == nil || context.Keyspace == keyspace.BaseVersion || holder.Member.HasLeft() {
		send(wire.NewFailure(wire.FailureUnsupported, "this server is no bridge to keyspace %d", context.Keyspace))
		return nil
	}
	return replication.Admit(count, 1, limit, send)
}

func (b *bridge) read(request *wire.DelegatedRead, send func(wire.Message)) {
	router := b.peer.Router
	if _, err := multihash.Decode(request.Read.Multihash); err != nil {
		send(wire.NewFailure(wire.FailureInvalid, "a delegated read needs a valid multihash"))
		return
	}
	isRefused := func() bool { return request.Read.ReaderVersion < router.Directory.GetPolicy().MinReadVersion }
	finish := func(page *record.Page, isExhaustive bool) {
		// The context names the newest policy of any holder that counted.
		reply := &wire.DelegatedReadReply{Context: router.Directory.NewContext(request.Context.Keyspace, nil, &request.Context)}
		if !isRefused() {
			reply.Page, reply.IsExhaustive = *page, isExhaustive
		}
		send(reply)
	}
	if isRefused() {
		finish(nil, false)
		return
	}
	b.peer.Finder.FindIn(request.Context.Keyspace, request.Read.Multihash, router.Network.RequestTimeout, finish)
}

// write converts records without the provider: the claim's one signature covers
// a tag that anyone with the multihash can compute.
func (b *bridge) write(caller host.Caller, request *wire.DelegatedWrite, send func(wire.Message)) {
	batch := request.Batch
	for _, more := range request.More {
		batch = record.Batch{Entries: slices.Concat(batch.Entries, more.Entries), Leases: slices.Concat(batch.Leases, more.Leases)}
	}
	if !replication.IsProviderOf(caller.ID, batch.Leases) {
		send(wire.NewFailure(wire.FailureForbidden, "only the provider may delegate a write"))
		return
	}
	router, holder := b.peer.Router, b.peer.GetHolder(request.Context.Keyspace)
	validator := replication.NewValidator(router, b.peer.GetHolder(keyspace.BaseVersion).Scheme)
	var records []record.Record
	var err error
	router.Offload(func() {
		records, err = validator.Validate(batch)
		isSeen := map[record.ID]bool{}
		for i, r := range records {
			if isSeen[r.ID()] {
				err = fmt.Errorf("claim %d occurs more than once in the batch", r.Entry.Claim.Serial)
			}
			isSeen[r.ID()] = true
			records[i] = record.NewRecord(holder.Scheme, validator.Network, r.Entry.Key, r.Entry.Claim, r.Lease)
		}
	}, func() {
		if err != nil {
			send(wire.NewFailure(wire.FailureInvalid, "%v", err))
			return
		}
		write := &announce.Write{
			Router:        router,
			Keyspace:      request.Context.Keyspace,
			Records:       records,
			Timeout:       router.Network.RequestTimeout,
			GetCredential: holder.GetCredential,
			IsWritten:     request.IsWritten,
		}
		reply := &wire.DelegatedWriteReply{}
		reply.Placements = write.Start(func() {
			reply.Context = router.Directory.NewContext(request.Context.Keyspace, nil, &request.Context)
			send(reply)
		})
	})
}
