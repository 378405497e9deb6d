package worker

import (
	"cmp"
	"context"
	"errors"
	"net/netip"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

var errNoProof = errors.New("the reply has neither the key nor a proof of its absence")

// serverReader sends the reads of a reader that knows the server's view.
type serverReader struct {
	network    identity.NetworkID
	server     identity.Endpoint
	address    netip.Addr
	isPlainKey bool
	// first has the server's first reply in each keyspace.
	first [keyspace.MaxVersion + 1]*wire.QueryReply
}

func (r *serverReader) openLoop() (*eventloop.Loop, error) {
	return eventloop.Open(eventloop.Config{Key: identity.GenerateKey(), Network: r.network, Listen: netip.AddrPortFrom(r.address, 0)})
}

func (r *serverReader) send(ctx context.Context, loop *eventloop.Loop, query *wire.Query) (*wire.QueryReply, error) {
	type result struct {
		reply *wire.QueryReply
		err   error
	}
	received, err := eventloop.Await(ctx, loop, func(done func(result)) func() {
		return host.Call(loop, r.server, query, QueryTimeout, func(reply *wire.QueryReply, err error) { done(result{reply, err}) })
	})
	return received.reply, cmp.Or(err, received.err)
}

// read asks v1 and v2 in turn for a prefix, or v1 for a plain key.
func (r *serverReader) read(ctx context.Context, loop *eventloop.Loop, content world.Content) (providers []identity.PeerID, err error) {
	version, multihash := world.OldVersion+keyspace.Version(content%2), world.NewMultihash(content)
	read := &wire.Read{ReaderVersion: world.NewVersion}
	if r.isPlainKey {
		version, read = world.OldVersion, &wire.Read{ReaderVersion: world.OldVersion, Multihash: multihash}
	}
	scheme, first := world.GetScheme(version), r.first[version]
	position := scheme.Locate(multihash)
	reply, err := r.send(ctx, loop, &wire.Query{
		Context: wire.Context{Keyspace: version, ViewEpoch: first.Context.ViewEpoch, PolicySequence: first.Context.PolicySequence, Update: wire.Update{Sequence: first.Context.Update.Sequence}},
		Prefix:  keyspace.NewPrefix(position, first.PrefixLength), NeedsView: true, Read: read,
	})
	if err != nil {
		return nil, err
	}
	for _, group := range reply.Groups {
		var page record.Page
		if data, isMatch := scheme.Open(r.network, position, group); isMatch && codec.Decode(data, &page) == nil {
			for _, claim := range page.Claims {
				providers = append(providers, claim.Provider)
			}
		}
	}
	if len(providers) == 0 && (reply.IsTruncated || !reply.Authoritative.Contains(position)) {
		return nil, errNoProof
	}
	return providers, nil
}

func (s *Service) newReader(i *instance, load *QueryLoad) (Reader, error) {
	r := &serverReader{network: s.setup.Network.ID, server: load.Server, address: i.loop.Address().Addr(), isPlainKey: load.IsPlainKey}
	loop, err := r.openLoop()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(i.context, func() { _ = loop.Close() }) // nothing is left to flush
	for _, version := range []keyspace.Version{world.OldVersion, world.NewVersion} {
		if r.first[version], err = r.send(i.context, loop, &wire.Query{Context: wire.Context{Keyspace: version}, NeedsView: true, Read: &wire.Read{ReaderVersion: world.NewVersion}, Prefix: keyspace.NewPrefix(keyspace.Position{}, keyspace.BitCount/2)}); err != nil {
			return nil, err
		}
	}
	if !load.IsFirstContact {
		return func(ctx context.Context, content world.Content) ([]identity.PeerID, error) {
			return r.read(ctx, loop, content)
		}, nil
	}
	return func(ctx context.Context, content world.Content) ([]identity.PeerID, error) {
		loop, err := r.openLoop()
		if err != nil {
			return nil, err
		}
		defer loop.Close()
		return r.read(ctx, loop, content)
	}, nil
}

// SendQueries runs a load from plain sockets, so it needs Setup.IsUnshaped.
func (s *Service) SendQueries(request Request[QueryLoad], counts *QueryCounts) error {
	return s.runOnInstance(request.Run, func(i *instance) (err error) {
		*counts, err = i.readers.Run(i.context, &request.Argument, func(load *QueryLoad) (Reader, error) { return s.newReader(i, load) })
		return err
	})
}
