package wayfern

import (
	"context"
	"errors"
	"iter"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
)

// StreamedResult is the end of the lookup of one id of a [Peer.FindStream].
type StreamedResult struct {
	// Index counts the earlier ids of the stream.
	Index int
	CID   cid.Cid
	FindResult
}

// FindStream is Find for any number of ids, in bounded memory. It asks each server for many
// ids at once, which costs a fraction of separate calls. options may be nil, and has no OnProvider.
//
// onResult runs once for each id, in no particular order. It runs on other goroutines, never
// concurrently and never after FindStream has returned, and may block.
//
// An error from ids, or an invalid id, ends the input. The earlier ids get their
// results, and then the error is returned.
func (p *Peer) FindStream(ctx context.Context, ids iter.Seq2[cid.Cid, error], options *FindOptions, onResult func(StreamedResult)) error {
	if options == nil {
		options = &FindOptions{}
	}
	if options.OnProvider != nil {
		return errors.New("wayfern: FindOptions.OnProvider is set, expected nil in FindStream")
	}
	return p.node.FindStream(ctx, ids, lookup.Options{Timeout: options.Timeout, Limit: options.Limit}, func(result node.StreamedResult) {
		onResult(StreamedResult{result.Index, result.CID, newFindResult(result.Result)})
	})
}
