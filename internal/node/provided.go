package node

import (
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

// ErrEmptyList refuses to withdraw everything, since a failed pipeline gives an empty list too.
var ErrEmptyList = errors.New("the list has no CIDs, so nothing was withdrawn")

// replacementPollInterval is the time between the reports of a ReplaceProvided that waits.
const replacementPollInterval = 100 * time.Millisecond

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

// ReplaceProvided is ProvideStream, after which it withdraws every other id but those of named groups and the
// peer's own, whose record has its addresses. It withdraws nothing after an error, and
// needs 8 bytes of memory for each id. It first waits for any other ReplaceProvided.
// onWithdraw, which may be nil, gets the ids of each withdrawal before and after it.
func (n *Node) ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), onWithdraw func([][]byte)) (progress announce.Progress, withdrawnCount int, err error) {
	return n.replaceProvided(ctx, Group{node: n}, multihashes, timeout, onProgress, onWithdraw)
}

func (n *Node) replaceProvided(ctx context.Context, group Group, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), onWithdraw func([][]byte)) (progress announce.Progress, withdrawnCount int, err error) {
	if err := n.lockReplacement(ctx, onProgress); err != nil {
		return progress, 0, err
	}
	defer func() { <-n.replacement }()
	var kept []uint64
	seed := maphash.MakeSeed()
	progress, err = group.ProvideStream(ctx, func(yield func([]byte, error) bool) {
		multihashes(func(multihash []byte, err error) bool {
			kept = append(kept, maphash.Bytes(seed, multihash))
			return yield(multihash, err)
		})
	}, timeout, onProgress)
	if err == nil && len(kept) == 0 {
		err = ErrEmptyList
	}
	if err != nil {
		return progress, 0, err
	}
	kept = append(kept, maphash.Bytes(seed, n.endpoint.ID.Multihash()))
	slices.Sort(kept)
	parts := group.ListProvided(ctx)
	if group.name == "" {
		parts = n.listProvidedAndWaiting(ctx)
	}
	for part, err := range parts {
		if err != nil {
			return progress, withdrawnCount, err
		}
		count, err := group.withdrawObserved(ctx, onWithdraw, slices.DeleteFunc(part, func(multihash []byte) bool {
			_, isKept := slices.BinarySearch(kept, maphash.Bytes(seed, multihash))
			return isKept
		}))
		if withdrawnCount += count; err != nil {
			return progress, withdrawnCount, err
		}
	}
	return progress, withdrawnCount, nil
}

// lockReplacement reports empty progress while it waits. An HTTP handler that has not read
// its body learns only by writing that its caller is gone, and would apply the list later.
func (n *Node) lockReplacement(ctx context.Context, onProgress func(announce.Progress)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var reporter sync.WaitGroup
	ended := make(chan struct{})
	defer reporter.Wait()
	defer close(ended)
	reporter.Go(func() {
		for onProgress != nil {
			select {
			case <-ended:
				return
			case <-time.After(replacementPollInterval):
				onProgress(announce.Progress{})
			}
		}
	})
	// A single send keeps the caller's position in the channel's FIFO queue.
	select {
	case n.replacement <- struct{}{}:
		return nil
	case <-n.loop.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listProvidedAndWaiting is ListProvided, followed by the ids that earlier calls have yet to add.
func (n *Node) listProvidedAndWaiting(ctx context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		buffered := n.inputs.listAll() // first, since ids move from there to the queue and the catalog
		waiting, err := await(ctx, &n.process, func(done func([][]byte, error)) func() {
			n.peer.GetProvider().ListWaiting(done)
			return nil
		})
		if err == nil {
			for part, err := range n.ListProvided(ctx) {
				if !yield(part, err) || err != nil {
					return
				}
			}
		}
		yield(append(waiting, buffered...), err)
	}
}

func (g Group) withdrawObserved(ctx context.Context, onWithdraw func([][]byte), multihashes [][]byte) (int, error) {
	if onWithdraw != nil && len(multihashes) > 0 {
		onWithdraw(multihashes)
		defer onWithdraw(multihashes)
	}
	return g.Withdraw(ctx, multihashes)
}
