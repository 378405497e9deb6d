package node

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

// A list that may be cut off must lack no more of the provided ids than both of these.
const (
	MaxUnlistedPercent = 5
	MaxUnlistedCount   = 1000
)

// ErrEmptyList refuses to withdraw everything, since a failed pipeline gives an empty list too.
var ErrEmptyList = errors.New("the list has no CIDs, so nothing was withdrawn")

// ShortListError refuses a replacement with ReplaceOptions.MayBeCut.
type ShortListError struct {
	// ProvidedCount is the size of the replaced set before the list was read.
	UnlistedCount, ProvidedCount int
}

func (e *ShortListError) Error() string {
	return fmt.Sprintf("nothing was withdrawn, because the list lacks %d of the %d provided ids, and a pipe also ends early when its command fails", e.UnlistedCount, e.ProvidedCount)
}

// ReplaceOptions controls ReplaceProvided.
type ReplaceOptions struct {
	// MayBeCut is for a list whose end does not show that its source has succeeded.
	MayBeCut bool
	// OnWithdraw, which may be nil, gets the ids of each withdrawal before and after it.
	OnWithdraw func([][]byte)
}

// ReplaceProvided is ProvideStream, after which it withdraws every other id but those of named groups and the
// peer's own, whose record has its addresses. It withdraws nothing after an error, and needs 8 bytes of
// memory for each id. It first waits for any other replacement of the same set. options may be nil.
func (n *Node) ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), options *ReplaceOptions) (progress announce.Progress, withdrawnCount int, err error) {
	return Group{node: n}.ReplaceProvided(ctx, multihashes, timeout, onProgress, options)
}

// ReplaceProvided is Node.ReplaceProvided. It counts only the ids that are in no other group.
func (g Group) ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), options *ReplaceOptions) (progress announce.Progress, withdrawnCount int, err error) {
	if options == nil {
		options = &ReplaceOptions{}
	}
	unlock, err := g.lockReplacement(ctx, onProgress)
	if err != nil {
		return progress, 0, err
	}
	defer unlock()
	seed := maphash.MakeSeed()
	kept, providedCount := []uint64{maphash.Bytes(seed, g.node.endpoint.ID.Multihash())}, 0
	unlisted := g.listMembers(ctx, func(multihash []byte) bool {
		_, isKept := slices.BinarySearch(kept, maphash.Bytes(seed, multihash))
		return isKept
	})
	if options.MayBeCut {
		if _, providedCount, err = collectParts(unlisted, 0); err != nil {
			return progress, 0, err
		}
	}
	progress, err = g.ProvideStream(ctx, func(yield func([]byte, error) bool) {
		multihashes(func(multihash []byte, err error) bool {
			kept = append(kept, maphash.Bytes(seed, multihash))
			return yield(multihash, err)
		})
	}, timeout, onProgress)
	if err == nil && len(kept) == 1 {
		err = ErrEmptyList
	}
	if err != nil {
		return progress, 0, err
	}
	if slices.Sort(kept); options.MayBeCut {
		unlisted = limitUnlisted(unlisted, providedCount)
	}
	for part, err := range unlisted {
		count := 0
		if err == nil {
			count, err = g.withdrawObserved(ctx, options.OnWithdraw, part)
		}
		if withdrawnCount += count; err != nil {
			return progress, withdrawnCount, err
		}
	}
	return progress, withdrawnCount, nil
}

// collectParts returns the first maxCount multihashes of parts, and the number of all.
func collectParts(parts iter.Seq2[[][]byte, error], maxCount int) (first [][]byte, totalCount int, err error) {
	for part, err := range parts {
		if err != nil {
			return nil, 0, err
		}
		first, totalCount = append(first, part[:min(len(part), maxCount-len(first))]...), totalCount+len(part)
	}
	return first, totalCount, nil
}

// limitUnlisted yields all of unlisted as one part, or a *ShortListError.
func limitUnlisted(unlisted iter.Seq2[[][]byte, error], providedCount int) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		multihashes, unlistedCount, err := collectParts(unlisted, MaxUnlistedCount)
		if unlistedCount > MaxUnlistedCount || 100*unlistedCount > MaxUnlistedPercent*providedCount {
			// Other calls may have added ids while the list was read.
			err = &ShortListError{UnlistedCount: unlistedCount, ProvidedCount: max(providedCount, unlistedCount)}
		}
		yield(multihashes, err)
	}
}

func (g Group) withdrawObserved(ctx context.Context, onWithdraw func([][]byte), multihashes [][]byte) (int, error) {
	if onWithdraw != nil && len(multihashes) > 0 {
		onWithdraw(multihashes)
		defer onWithdraw(multihashes)
	}
	return g.Withdraw(ctx, multihashes)
}
