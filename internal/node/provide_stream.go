package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/contentid"
)

// What a stream has delivered is announced once it delivers fewer than
// minStreamCount ids within streamDelay. Until then ids only go to the catalog.
const (
	streamDelay    = 500 * time.Millisecond
	minStreamCount = 1024
)

// ProvideStream adds any number of multihashes to the catalog and announces them,
// in bounded memory. It iterates on the caller's goroutine. onProgress, which may
// be nil, runs on another one and misses states while it blocks.
//
// An error or an invalid multihash ends the input. The earlier ones are announced,
// and then the error is returned. Accepted ids stay provided after any error.
func (n *Node) ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error) {
	return n.provideStream(ctx, Group{node: n}, multihashes, timeout, onProgress)
}

func (n *Node) provideStream(ctx context.Context, group Group, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error) {
	if err := checkTimeout(timeout); err != nil {
		return announce.Progress{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	items, updates := make(chan struct{}, announce.MaxCallSize), make(chan announce.Progress, 1)
	buffer := &inputBuffer{groupName: group.name}
	defer n.inputs.register(buffer)()
	var workers sync.WaitGroup
	var progress announce.Progress
	var announceErr error
	ended := make(chan struct{})
	workers.Go(func() {
		defer close(ended)
		defer cancel()
		progress, announceErr = n.announceStream(ctx, buffer, items, timeout, updates)
	})
	workers.Go(func() {
		for onProgress != nil {
			select {
			case update := <-updates:
				onProgress(update)
			case <-ended:
				if failed := progress; announceErr != nil {
					failed.HasFailed = true
					onProgress(failed)
				}
				return
			}
		}
	})
	inputErr := sendMultihashes(ctx, multihashes, buffer, items)
	workers.Wait()
	n.metrics.stored.Add(float64(progress.StoredCount))
	n.metrics.unconfirmed.Add(float64(progress.UnconfirmedCount))
	return progress, cmp.Or(announceErr, inputErr)
}

// sendMultihashes sends one element to items for each multihash that it adds to buffer.
func sendMultihashes(ctx context.Context, multihashes iter.Seq2[[]byte, error], buffer *inputBuffer, items chan<- struct{}) error {
	defer close(items)
	index := 0
	for multihash, err := range multihashes {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := contentid.ValidateMultihash(multihash); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		buffer.push(bytes.Clone(multihash))
		select {
		case items <- struct{}{}:
			index++
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// announceStream keeps the latest progress in updates. After an error it returns
// that, with every accepted id that is not known to be stored as unconfirmed.
func (n *Node) announceStream(ctx context.Context, buffer *inputBuffer, items <-chan struct{}, timeout time.Duration, updates chan announce.Progress) (progress announce.Progress, err error) {
	var latest atomic.Pointer[announce.Progress]
	defer func() {
		if update := latest.Load(); err != nil && update != nil {
			progress = *update
			progress.UnconfirmedCount = progress.AcceptedCount - progress.StoredCount
		}
	}()
	bulk, err := evaluate(ctx, &n.process, func() (*announce.Bulk, error) {
		return n.peer.GetProvider().NewBulk(timeout, func(update announce.Progress) {
			latest.Store(&update)
			select {
			case <-updates:
			default:
			}
			updates <- update // only the loop sends
		}), nil
	})
	if err != nil {
		return progress, err
	}
	defer n.loop.Post(bulk.Close)
	if buffer.groupName != "" {
		bulk.Editor = n.catalog.GetGroup(buffer.groupName)
	}
	for hasAdded, isOpen := false, true; isOpen; {
		var batch []struct{}
		if batch, isOpen = contentid.ReceiveBatch(ctx, items, announce.MaxCallSize, streamDelay); len(batch) > 0 {
			hasAdded = true
			// Neither a cancellation nor Close stops the catalog's write, so its ids must be counted.
			n.additions.RLock()
			_, err = await(context.WithoutCancel(ctx), &n.process, func(done func(struct{}, error)) func() {
				bulk.Add(omitDiscarded(buffer.peek(len(batch))), func(err error) { done(struct{}{}, err) })
				return nil
			})
			n.additions.RUnlock()
			if err == nil { // otherwise the loop may have yet to peek
				buffer.advance(len(batch))
			}
		}
		if err = cmp.Or(err, ctx.Err(), n.checkOpen()); err != nil {
			return progress, err
		}
		if hasAdded && (len(batch) < minStreamCount || !isOpen) {
			flushed, err := await(ctx, &n.process, func(done func(announce.Progress, error)) func() {
				bulk.Flush(done)
				return nil
			})
			if err != nil {
				return progress, err
			}
			progress, hasAdded = flushed, false
		}
	}
	return progress, nil
}

// Renew announces the whole catalog now, without pacing. Cancelling ctx ends only the wait.
func (n *Node) Renew(ctx context.Context) (announce.Progress, error) {
	return await(ctx, &n.process, func(done func(announce.Progress, error)) func() {
		n.peer.GetProvider().Renew(0, func(progress announce.Progress) { done(progress, nil) })
		return nil
	})
}
