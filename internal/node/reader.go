package node

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

// maxQueuedLookupCount bounds the lookups that enter a loop per pass through its
// queue, and so the delay of the replies in that queue. Unbounded, that delay
// starts hedges and retries, which lengthen it further. See journal/gateway.md.
const maxQueuedLookupCount = 8

// reader runs lookups on one event loop.
type reader struct {
	process *process
	// find runs on the loop.
	find func(multihash []byte, options lookup.Options, done func(lookup.Result)) (cancel func())
	// slots has an element for each lookup that is in the loop's queue.
	slots chan struct{}
	// ballast is never accessed. See ballastSize.
	ballast []byte
}

func newReader(p *process, find func([]byte, lookup.Options, func(lookup.Result)) func()) *reader {
	return &reader{process: p, find: find, slots: make(chan struct{}, maxQueuedLookupCount)}
}

// runLookup counts the wait for a slot toward options.Timeout, and gives up after
// half of it, so that the lookups which do start have time to finish.
func (r *reader) runLookup(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error) {
	select {
	case r.slots <- struct{}{}:
	default:
		timeout, startTime := cmp.Or(options.Timeout, lookup.DefaultTimeout), time.Now()
		select {
		case r.slots <- struct{}{}:
			options.Timeout = max(timeout-time.Since(startTime).Truncate(time.Millisecond), timeout/2)
		case <-time.After(timeout / 2):
			return lookup.Result{Outcome: lookup.Unavailable, Reason: fmt.Sprintf("this peer is overloaded, and could not start the lookup within %s", timeout/2)}, nil
		case <-r.process.loop.Done():
			return lookup.Result{}, ErrClosed
		case <-ctx.Done():
			return lookup.Result{}, ctx.Err()
		}
	}
	var isReleased atomic.Bool
	releaseSlot := func() {
		if !isReleased.Swap(true) {
			<-r.slots
		}
	}
	defer releaseSlot()
	return await(ctx, r.process, func(done func(lookup.Result, error)) func() {
		releaseSlot()
		return r.find(multihash, options, func(result lookup.Result) { done(result, nil) })
	})
}
