package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/contentid"
)

// queuePollInterval is the time between the attempts of an admitted call to queue its next chunk.
const queuePollInterval = 20 * time.Millisecond

// Provide adds any number of multihashes to the catalog, announces them, and
// returns a result for each. They may repeat, and must not change afterwards. If
// one is invalid, none is added. timeout applies to each batch; 0 is the default.
//
// With an error, Provide returns the results of the leading multihashes that
// finished. Others may be in the catalog already, and then stay provided.
func (n *Node) Provide(ctx context.Context, multihashes [][]byte, timeout time.Duration) ([]announce.Result, error) {
	if err := cmp.Or(checkTimeout(timeout), validateMultihashes(multihashes)); err != nil {
		return nil, err
	}
	results := make([]announce.Result, 0, len(multihashes))
	buffer := &inputBuffer{multihashes: slices.Clone(multihashes)}
	if len(multihashes) > announce.MaxCallSize {
		defer n.inputs.register(buffer)()
	}
	for chunk := range slices.Chunk(multihashes, announce.MaxCallSize) {
		provideChunk := func() ([]announce.Result, error) {
			return await(ctx, &n.process, func(done func([]announce.Result, error)) func() {
				n.provideBuffered(buffer.peek(len(chunk)), timeout, done)
				return nil
			})
		}
		chunkResults, err := provideChunk()
		// ErrQueueFull says that nothing has changed, so only the first chunk may end with it.
		for len(results) > 0 && errors.Is(err, announce.ErrQueueFull) {
			time.Sleep(queuePollInterval)
			chunkResults, err = provideChunk()
		}
		if err != nil {
			return results, err
		}
		buffer.advance(len(chunk))
		n.metrics.observeAnnounces(chunkResults)
		results = append(results, chunkResults...)
	}
	return results, nil
}

// provideBuffered runs on the loop. A multihash that a withdrawal has discarded gets the zero Result.
func (n *Node) provideBuffered(multihashes [][]byte, timeout time.Duration, done func([]announce.Result, error)) {
	remaining := omitDiscarded(multihashes)
	n.peer.Provide(remaining, timeout, func(results []announce.Result, err error) {
		if err != nil || len(remaining) == len(multihashes) {
			done(results, err)
			return
		}
		allResults := make([]announce.Result, len(multihashes))
		for index, multihash := range multihashes {
			if multihash != nil {
				allResults[index], results = results[0], results[1:]
			}
		}
		done(allResults, nil)
	})
}

// StartProvide is Provide with the default timeout, in two steps. It queues all
// multihashes without waiting for the network, and any later Withdraw takes effect
// after them. wait returns their results.
func (n *Node) StartProvide(ctx context.Context, multihashes [][]byte) (wait func() ([]announce.Result, error), err error) {
	if err := validateMultihashes(multihashes); err != nil {
		return nil, err
	}
	// Only the loop accesses these variables until remainingCount is 0.
	var (
		results        = make([]announce.Result, len(multihashes))
		remainingCount = len(multihashes)
		firstErr       error
		onResult       = func() {}
	)
	// Without cancellation, this cannot return before the loop has queued the calls.
	_, err = evaluate(context.WithoutCancel(ctx), &n.process, func() (struct{}, error) {
		for start := 0; start < len(multihashes); start += announce.MaxCallSize {
			chunk := multihashes[start:min(start+announce.MaxCallSize, len(multihashes))]
			n.peer.Provide(chunk, 0, func(chunkResults []announce.Result, err error) {
				copy(results[start:], chunkResults)
				remainingCount, firstErr = remainingCount-len(chunk), cmp.Or(firstErr, err)
				onResult()
			})
		}
		return struct{}{}, nil
	})
	if err != nil {
		return nil, err
	}
	return func() ([]announce.Result, error) {
		completeResults, err := await(ctx, &n.process, func(done func([]announce.Result, error)) func() {
			onResult = func() {
				if remainingCount == 0 {
					done(results, firstErr)
				}
			}
			onResult()
			return nil
		})
		if err != nil {
			return nil, err
		}
		n.metrics.observeAnnounces(completeResults)
		return completeResults, nil
	}, nil
}

func validateMultihashes(multihashes [][]byte) error {
	for index, multihash := range multihashes {
		if err := contentid.ValidateMultihash(multihash); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
	}
	return nil
}

func checkTimeout(timeout time.Duration) error {
	if timeout < 0 {
		return fmt.Errorf("timeout is %s, expected 0 or more", timeout)
	}
	return nil
}
