package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/routing"
)

// MaxLimit is the highest lookup.Options.Limit.
const MaxLimit = 10_000

// Find looks up the providers of multihash, which must not change afterwards.
// None of the four outcomes is an error. Providers have only valid multiaddrs.
// options.OnProvider runs on the calling goroutine, and may block.
func (n *Node) Find(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error) {
	if err := cmp.Or(contentid.ValidateMultihash(multihash), checkLookupOptions(options)); err != nil {
		return lookup.Result{}, err
	}
	if options.OnProvider == nil {
		return n.runLookup(ctx, multihash, options)
	}
	return findWithCallback(ctx, multihash, options, n.runLookup)
}

// lookupFunc is Node.runLookup.
type lookupFunc func(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error)

// findWithCallback passes each provider to options.OnProvider once, and only before its expiry. If a
// record expires while that blocks, it repeats the lookup, since the record may have been renewed.
func findWithCallback(ctx context.Context, multihash []byte, options lookup.Options, runLookup lookupFunc) (lookup.Result, error) {
	onProvider, isPassed := options.OnProvider, map[identity.PeerID]bool{}
	for {
		earlierCount := len(isPassed)
		options.OnProvider = func(provider lookup.Provider) {
			if !isPassed[provider.ID] && !isExpired(provider) && len(isPassed) < cmp.Or(options.Limit, lookup.DefaultLimit) {
				isPassed[provider.ID] = true
				onProvider(provider)
			}
		}
		result, err := streamLookup(ctx, multihash, options, runLookup)
		if err != nil || len(isPassed) == earlierCount || !hasExpiredProvider(result.Providers) {
			return result, err
		}
	}
}

func isExpired(provider lookup.Provider) bool { return !provider.Expiry.After(time.Now()) }

// streamLookup runs options.OnProvider on the calling goroutine.
func streamLookup(ctx context.Context, multihash []byte, options lookup.Options, runLookup lookupFunc) (lookup.Result, error) {
	onProvider := options.OnProvider
	// The buffer holds every provider, so a slow caller never blocks the loop.
	providers := make(chan *lookup.Provider, cmp.Or(options.Limit, lookup.DefaultLimit))
	options.OnProvider = func(provider lookup.Provider) {
		select {
		case providers <- &provider:
		default:
		}
	}
	var (
		result lookup.Result
		err    error
	)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		result, err = runLookup(ctx, multihash, options)
	}()
	for {
		select {
		case provider := <-providers:
			onProvider(dropInvalidAddresses(*provider))
		case <-finished:
			if len(providers) == 0 {
				return result, err
			}
		}
	}
}

func (n *Node) runLookup(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error) {
	start := time.Now()
	result, err := n.readers.runLookup(ctx, multihash, options)
	if err != nil {
		return result, err
	}
	n.metrics.observeLookup(result.Outcome, time.Since(start))
	if result.Outcome == lookup.Unavailable {
		if cause := n.GetIncompatibility(); cause != nil {
			result.Reason += "; " + cause.Error()
		}
	}
	providers := make([]lookup.Provider, len(result.Providers))
	for i, provider := range result.Providers {
		providers[i] = dropInvalidAddresses(provider)
	}
	result.Providers = providers
	return result, nil
}

func checkLookupOptions(options lookup.Options) error {
	if options.Timeout < 0 || options.Limit < 0 || options.Limit > MaxLimit {
		return fmt.Errorf("timeout is %s and limit is %d, expected neither negative and a limit of at most %d", options.Timeout, options.Limit, MaxLimit)
	}
	return nil
}

// dropInvalidAddresses is needed because a provider can sign any bytes. It does
// not modify the list, which belongs to a shared lease.
func dropInvalidAddresses(provider lookup.Provider) lookup.Provider {
	var valid [][]byte
	for _, encoded := range provider.Addresses {
		if _, err := multiaddr.NewMultiaddrBytes(encoded); err == nil {
			valid = append(valid, encoded)
		}
	}
	provider.Addresses = valid
	return provider
}

// FindClosest walks to target using routing tables alone.
func (n *Node) FindClosest(ctx context.Context, version keyspace.Version, target keyspace.Position) (routing.WalkResult, error) {
	if version < keyspace.BaseVersion || !n.versions.Contains(version) {
		return routing.WalkResult{}, fmt.Errorf("this software does not speak keyspace %d", version)
	}
	return await(ctx, &n.process, func(done func(routing.WalkResult, error)) func() {
		return n.peer.FindClosest(version, target, func(result routing.WalkResult) { done(result, nil) })
	})
}
