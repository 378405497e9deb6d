package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// findStreamDelay is how long the ids of a slow input wait for others.
	findStreamDelay = 50 * time.Millisecond
	// singleLookupConcurrency bounds the lookups of one stream for the ids that a bulk lookup has left open.
	singleLookupConcurrency = 256
	// An event loop judges about 25,000 ids a second, so a large batch is divided among several.
	minBulkPartSize, maxBulkPartCount = 2048, 8
	// A stream buffers up to three batches, about 40 MB at lookup.MaxBulkSize. One that starts
	// beside maxLargeStreamCount such streams has batches of smallBatchSize, and smallLookupConcurrency.
	maxLargeStreamCount, smallBatchSize, smallLookupConcurrency = 8, 1024, 32
)

// StreamedResult is the end of the lookup of one id of a stream.
type StreamedResult struct {
	// Index counts the earlier ids of the stream.
	Index int
	CID   cid.Cid
	lookup.Result
}

// findStream is one call of FindStream.
type findStream struct {
	node    *Node
	options lookup.Options
	// resultMutex makes the calls of onResult take turns.
	resultMutex sync.Mutex
	onResult    func(StreamedResult)
}

// FindStream looks up any number of ids, in bounded memory. It iterates on the caller's goroutine. onResult runs once for each id, in
// no particular order, on other goroutines but never concurrently, and may block. options.Timeout applies to each id that needs a
// lookup of its own. An error or an invalid id ends the input; the earlier ids get their results, and then the error is returned.
func (n *Node) FindStream(ctx context.Context, ids iter.Seq2[cid.Cid, error], options lookup.Options, onResult func(StreamedResult)) error {
	if err := checkLookupOptions(options); err != nil {
		return err
	}
	s := &findStream{node: n, options: lookup.Options{Timeout: options.Timeout, Limit: options.Limit}, onResult: onResult}
	batchSize, concurrency := lookup.MaxBulkSize, singleLookupConcurrency
	if n.largeStreamCount.Add(1) > maxLargeStreamCount {
		n.largeStreamCount.Add(-1)
		batchSize, concurrency = smallBatchSize, smallLookupConcurrency
	} else {
		defer n.largeStreamCount.Add(-1)
	}
	queued, open := make(chan *StreamedResult, batchSize), make(chan *StreamedResult, batchSize)
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error {
		defer close(open)
		for isOpen := true; isOpen; {
			var batch []*StreamedResult
			batch, isOpen = contentid.ReceiveBatch(ctx, queued, batchSize, findStreamDelay)
			if err := s.findBulk(ctx, batch, open); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	workers.Go(func() error { return s.findSingly(ctx, open, concurrency) })
	inputErr := queueIDs(ctx, ids, queued)
	return cmp.Or(workers.Wait(), inputErr)
}

func queueIDs(ctx context.Context, ids iter.Seq2[cid.Cid, error], queued chan<- *StreamedResult) error {
	defer close(queued)
	index := 0
	for id, err := range ids {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := contentid.ValidateMultihash(id.Hash()); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		select {
		case queued <- &StreamedResult{Index: index, CID: id}:
			index++
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// findBulk passes to open the ids of batch that need a lookup of their own.
func (s *findStream) findBulk(ctx context.Context, batch []*StreamedResult, open chan<- *StreamedResult) error {
	if len(batch) == 0 {
		return nil
	}
	n := s.node
	// The buffer holds every id, so a slow caller never blocks a loop.
	ended := make(chan *StreamedResult, len(batch))
	readers := n.readers.awaitReaders(ctx, min(len(batch)/minBulkPartSize, maxBulkPartCount))
	parts, err := s.divideBatch(ctx, batch, len(readers))
	for index := 0; index < len(parts) && err == nil; index++ {
		var cancel func()
		if cancel, err = s.startBulk(ctx, readers[index], parts[index], ended); err == nil {
			defer readers[index].process.loop.Post(cancel)
		}
	}
	if err != nil {
		return err
	}
	var resultCount uint64
	defer func() { n.loop.Post(func() { n.peer.CountLookups(resultCount) }) }()
	for range batch {
		var item *StreamedResult
		select {
		case item = <-ended:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.loop.Done():
			return ErrClosed
		}
		if item.Outcome != "" && !hasExpiredProvider(item.Providers) {
			resultCount++
			n.metrics.lookups.WithLabelValues(string(item.Outcome)).Inc()
			for index, provider := range item.Providers {
				item.Providers[index] = dropInvalidAddresses(provider)
			}
			if err := s.passResult(ctx, item); err != nil {
				return err
			}
			continue
		}
		select {
		case open <- item:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// divideBatch returns count ranges of the positions of batch.
func (s *findStream) divideBatch(ctx context.Context, batch []*StreamedResult, count int) ([][]*StreamedResult, error) {
	n, parts := s.node, make([][]*StreamedResult, count)
	scheme, err := evaluate(ctx, &n.process, func() (record.Scheme, error) {
		n.peer.Router.ExpediteJoin()
		return n.peer.Finder.GetBulkScheme(), nil
	})
	if err != nil || count == 1 {
		return [][]*StreamedResult{batch}, err
	}
	for _, item := range batch {
		index := int(scheme.Locate(item.CID.Hash())[0]) * count >> 8
		parts[index] = append(parts[index], item)
	}
	return parts, nil
}

// startBulk passes each item of part to ended, with its result or without one. cancel must run on the loop of r.
func (s *findStream) startBulk(ctx context.Context, r *reader, part []*StreamedResult, ended chan<- *StreamedResult) (cancel func(), err error) {
	multihashes := make([][]byte, len(part))
	for index, item := range part {
		multihashes[index] = item.CID.Hash()
	}
	return evaluate(context.WithoutCancel(ctx), r.process, func() (func(), error) {
		return r.finder.FindBulk(multihashes, s.options.Limit, func(index int, result *lookup.Result) {
			if result != nil {
				part[index].Result = *result
			}
			ended <- part[index]
		}), nil
	})
}

// hasExpiredProvider reports whether a result has waited too long for a slow caller.
func hasExpiredProvider(providers []lookup.Provider) bool {
	return slices.ContainsFunc(providers, isExpired)
}

func (s *findStream) findSingly(ctx context.Context, open <-chan *StreamedResult, concurrency int) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(concurrency)
	for item := range open {
		lookups.Go(func() error {
			if err := s.findOne(ctx, item); err != nil {
				return err
			}
			return s.passResult(ctx, item)
		})
		if ctx.Err() != nil {
			break
		}
	}
	return lookups.Wait()
}

func (s *findStream) findOne(ctx context.Context, item *StreamedResult) (err error) {
	if item.Result, err = s.node.Find(ctx, item.CID.Hash(), s.options); errors.Is(err, flow.ErrQueueFull) {
		item.Result, err = lookup.Result{Outcome: lookup.Unavailable, Reason: err.Error()}, nil
	}
	return err
}

// passResult repeats the lookup if a record has expired during the wait for onResult.
// It keeps its turn meanwhile, or the next result could expire in the same way.
func (s *findStream) passResult(ctx context.Context, item *StreamedResult) error {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	if hasExpiredProvider(item.Providers) {
		if err := s.findOne(ctx, item); err != nil {
			return err
		}
	}
	s.onResult(*item)
	return nil
}
