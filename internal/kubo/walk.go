package kubo

import (
	"cmp"
	"context"
	"net/url"

	"github.com/ipfs/go-cid"
)

// walker lists the blocks under some roots that Kubo can read. Kubo's own listings end at the first
// block that it cannot, and `ipfs files cp /ipfs/CID` or a moved file of the filestore leaves such blocks.
type walker struct {
	rpc    *rpcClient
	handle func(multihash []byte) error
	// incomplete has the blocks whose listing has failed.
	incomplete map[cid.Cid]bool
	// readErr is Kubo's first error for a block that it has, but cannot read.
	readErr error
}

// newDAGListing returns the readable blocks under the CIDs of a command.
func (c *rpcClient) newDAGListing(command string, query url.Values) listing {
	return func(ctx context.Context, handle func([]byte) error) error {
		var roots []cid.Cid
		if err := c.streamCIDs(ctx, command, query, func(root cid.Cid) error {
			roots = append(roots, root)
			return nil
		}); err != nil {
			return err
		}
		w := walker{rpc: c, handle: handle, incomplete: map[cid.Cid]bool{}}
		for _, root := range roots {
			if err := w.walkDAG(ctx, root); err != nil {
				return err
			}
		}
		return w.readErr
	}
}

// walkDAG needs one call for a complete DAG, and otherwise one more for each link of root. It may repeat blocks.
func (w *walker) walkDAG(ctx context.Context, root cid.Cid) error {
	if w.incomplete[root] {
		return nil
	}
	handleCID, hasChild := adaptHandler(w.handle), false
	err := w.rpc.streamCIDs(ctx, "refs", url.Values{"arg": {root.String()}, "recursive": {"true"}, "unique": {"true"}}, func(id cid.Cid) error {
		hasChild = true
		return handleCID(id)
	})
	if err == nil {
		return handleCID(root)
	}
	var node rpcValue
	if w.incomplete[root] = true; isReported(err) && root.Type() == cid.DagProtobuf {
		node, err = w.rpc.fetchValue(ctx, "dag/get", url.Values{"arg": {root.String()}})
	}
	if err != nil && !isReported(err) {
		return err
	}
	if !isBlockMissing(err) {
		w.readErr = cmp.Or(w.readErr, err)
	}
	if err != nil && !hasChild {
		return nil
	}
	for _, link := range node.Links {
		if err := w.walkDAG(ctx, link.Hash); err != nil {
			return err
		}
	}
	return handleCID(root)
}
