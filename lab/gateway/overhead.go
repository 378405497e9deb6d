package main

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
)

// timedPeer measures what HTTP adds to each lookup: the wait of the HTTP client
// minus that of the handler's own call of the Go API. The difference of two
// separate p99 values would be mostly noise.
type timedPeer struct {
	*node.Node
	// waits maps a multihash to the wait of its latest lookup.
	waits sync.Map

	mutex                  sync.Mutex
	addedTimes, emptyTimes []time.Duration
}

// Find implements httpapi.Peer.
func (p *timedPeer) Find(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error) {
	startTime := time.Now()
	markAnswer := sync.OnceFunc(func() { p.waits.Store(string(multihash), time.Since(startTime)) })
	defer markAnswer()
	if onProvider := options.OnProvider; onProvider != nil {
		options.OnProvider = func(provider lookup.Provider) {
			markAnswer()
			onProvider(provider)
		}
	}
	return p.Node.Find(ctx, multihash, options)
}

// wrapFinder records the added time of find, which must call this peer over HTTP.
func (p *timedPeer) wrapFinder(find finder) finder {
	return func(ctx context.Context, id cid.Cid) ([]string, time.Time, error) {
		startTime := time.Now()
		providers, answerTime, err := find(ctx, id)
		if wait, isKnown := p.waits.LoadAndDelete(string(id.Hash())); isKnown && err == nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.addedTimes = append(p.addedTimes, answerTime.Sub(startTime)-wait.(time.Duration))
		}
		return providers, answerTime, err
	}
}

// newControlFinder times a request to url, whose handler does nothing, before a Go
// lookup. That is the part of the added time that any HTTP API has on this machine.
func (p *timedPeer) newControlFinder(transport http.RoundTripper, url string) finder {
	find := newGoFinder(p.Node, false)
	return func(ctx context.Context, id cid.Cid) ([]string, time.Time, error) {
		startTime := time.Now()
		body, err := openBody(ctx, transport, url, "*/*")
		if err == nil {
			err = body.Close()
		}
		if err != nil {
			return nil, time.Time{}, err
		}
		elapsed := time.Since(startTime)
		p.mutex.Lock()
		p.emptyTimes = append(p.emptyTimes, elapsed)
		p.mutex.Unlock()
		return find(ctx, id)
	}
}
