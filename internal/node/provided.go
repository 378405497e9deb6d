package node

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce"
)

// ListProvided yields the catalog in parts, in no meaningful order. An error ends it.
func (n *Node) ListProvided(ctx context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for start := uint64(0); ; {
			partStart := start // after a cancellation, the event loop may still read it
			listing, err := await(ctx, &n.process, func(done func(announce.Listing, error)) func() {
				n.peer.GetProvider().List(partStart, done)
				return nil
			})
			if start = listing.Next; !yield(listing.Multihashes, err) || err != nil || start == 0 {
				return
			}
		}
	}
}

// listMembers yields the ids of the group once each, in parts, including those that earlier calls have yet to add.
// It omits those for which isOmitted is true, before it reads their groups.
func (g Group) listMembers(ctx context.Context, isOmitted func(multihash []byte) bool) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		queued, err := g.listQueued(ctx) // first, since ids move from there to the catalog
		if err != nil {
			yield(nil, err)
			return
		}
		saved := g.ListProvided(ctx)
		if g.name == "" {
			saved = g.node.ListProvided(ctx)
		}
		for part, err := range saved {
			if part = slices.DeleteFunc(part, isOmitted); err == nil && g.name == "" {
				err = g.node.readCatalog(ctx, func() (err error) {
					part, err = g.node.selectUngrouped(part)
					return err
				})
			}
			for _, multihash := range part {
				delete(queued, string(multihash))
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
		yield(slices.DeleteFunc(slices.Collect(maps.Values(queued)), isOmitted), nil)
	}
}

// listQueued returns the multihashes that running calls have received for the group, by their bytes.
func (g Group) listQueued(ctx context.Context) (queued map[string][]byte, err error) {
	buffered := g.node.inputs.listBuffered(g) // first, since ids move from there to the provider's queue
	var waiting [][]byte
	if g.name == "" {
		waiting, err = await(ctx, &g.node.process, func(done func([][]byte, error)) func() {
			g.node.peer.GetProvider().ListWaiting(done)
			return nil
		})
	}
	queued = map[string][]byte{}
	for _, multihash := range slices.Concat(buffered, waiting) {
		queued[string(multihash)] = multihash
	}
	return queued, err
}

// selectUngrouped omits the ids that only named groups have.
func (n *Node) selectUngrouped(multihashes [][]byte) (ungrouped [][]byte, err error) {
	if groups, err := n.catalog.ListGroupSizes("", 1); err != nil || len(groups) == 0 {
		return multihashes, err
	}
	groupNames, err := n.catalog.GetGroupNames(multihashes)
	for index, names := range groupNames {
		if slices.Contains(names, "") {
			ungrouped = append(ungrouped, multihashes[index])
		}
	}
	return ungrouped, err
}
