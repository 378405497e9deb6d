package wayfern

import (
	"context"
	"iter"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/store"
)

// ErrInvalidGroupName marks a name that is empty, over 255 bytes, or has control characters or surrounding spaces.
var ErrInvalidGroupName = node.ErrInvalidGroupName

// Group is a named set of a peer's provided ids, such as the blocks of one pin. An id stays provided
// while any group has it, or if it was also provided without a group. A group exists while it has ids.
// [Peer.Withdraw] takes an id out of all groups, and [Peer.ReplaceProvided] keeps those of named ones.
type Group struct{ group node.Group }

// GetGroup returns the group with name.
func (p *Peer) GetGroup(name string) (*Group, error) {
	group, err := p.node.GetGroup(name)
	if err != nil {
		return nil, err
	}
	return &Group{group}, nil
}

// GroupSize is the name of a group and the number of its ids.
type GroupSize struct {
	Name    string
	IDCount int
}

// ListGroups yields the groups in ascending order of name. An error ends the sequence.
func (p *Peer) ListGroups(ctx context.Context) iter.Seq2[GroupSize, error] {
	return flattenParts(p.node.ListGroups(ctx), func(size store.GroupSize) GroupSize { return GroupSize{size.Name, size.Count} })
}

// ProvideStream is [Peer.ProvideStream] that also adds ids to the group.
func (g *Group) ProvideStream(ctx context.Context, ids iter.Seq2[cid.Cid, error], onProgress func(ProvideProgress)) (ProvideProgress, error) {
	progress, err := g.group.ProvideStream(ctx, streamMultihashes(ids), 0, adaptProgress(onProgress))
	return newProvideProgress(progress), err
}

// ReplaceProvided is [Peer.ReplaceProvided] for the group. Of its other ids, it withdraws and counts those that no other group has.
func (g *Group) ReplaceProvided(ctx context.Context, ids iter.Seq2[cid.Cid, error], onProgress func(ProvideProgress)) (ProvideProgress, int, error) {
	progress, withdrawnCount, err := g.group.ReplaceProvided(ctx, streamMultihashes(ids), 0, adaptProgress(onProgress), nil)
	return newProvideProgress(progress), withdrawnCount, err
}

// ListProvided is [Peer.ListProvided] for the group.
func (g *Group) ListProvided(ctx context.Context) iter.Seq2[cid.Cid, error] {
	return flattenParts(g.group.ListProvided(ctx), newRawCID)
}

// Withdraw takes ids out of the group. It withdraws those that no other group has, as [Peer.Withdraw] does, and returns their number.
func (g *Group) Withdraw(ctx context.Context, ids ...cid.Cid) (int, error) {
	return g.group.Withdraw(ctx, getMultihashes(ids))
}

// WithdrawAtExpiry is Withdraw as in [Peer.WithdrawAtExpiry].
func (g *Group) WithdrawAtExpiry(ctx context.Context, ids ...cid.Cid) (int, error) {
	return g.group.WithdrawAtExpiry(ctx, getMultihashes(ids))
}

// WithdrawAll is Withdraw for every id of the group. After an error or a crash, the group has the rest, and the call can be repeated.
func (g *Group) WithdrawAll(ctx context.Context) (int, error) {
	return g.group.WithdrawAll(ctx, g.group.Withdraw)
}

// WithdrawAllAtExpiry is WithdrawAll as in [Peer.WithdrawAtExpiry].
func (g *Group) WithdrawAllAtExpiry(ctx context.Context) (int, error) {
	return g.group.WithdrawAll(ctx, g.group.WithdrawAtExpiry)
}

func newRawCID(multihash []byte) cid.Cid { return cid.NewCidV1(cid.Raw, multihash) }

// flattenParts yields the converted elements of each part.
func flattenParts[From, To any](parts iter.Seq2[[]From, error], convert func(From) To) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		for part, err := range parts {
			if err != nil {
				yield(*new(To), err)
				return
			}
			for _, element := range part {
				if !yield(convert(element), nil) {
					return
				}
			}
		}
	}
}
