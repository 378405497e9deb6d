package upstream

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/multiformats/go-multihash"
)

// A probe is a request for a random key that no caller cancels. It shows two things that callers' requests
// cannot: that a router is silent, and that it asks this gateway in turn without loopHeader, as Kubo does.

const (
	// probeInterval is the least time between the starts of two probes of one kind at one router.
	probeInterval = 10 * time.Second
	// probeReturnTimeout is how long after its start a probe delays requests that may be part of a loop.
	probeReturnTimeout = 250 * time.Millisecond
	// maxNestedCount bounds the running requests for one key to a router that asks this gateway.
	maxNestedCount = 2
)

var errNested = errors.New("it asks this gateway in turn, and a request for this key is already running")

// probe is guarded by the mutex of its router.
type probe struct {
	key       []byte
	startTime time.Time
	// decided is closed once the probe has returned to this gateway, or has ended.
	decided              chan struct{}
	hasReturned, isEnded bool
	// isLooping is the result of the previous probe until this one is decided.
	isLooping bool
}

// startProbe returns the latest probe of a kind, which is new if one is due.
func (r *Routers) startProbe(router *router, kind string) *probe {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	previous := router.probes[kind]
	if previous != nil && (!previous.isEnded || time.Since(previous.startTime) < probeInterval) {
		return previous
	}
	key, _ := multihash.Sum([]byte(rand.Text()), multihash.SHA2_256, -1) // the function is built in
	p := &probe{key: key, startTime: time.Now(), decided: make(chan struct{}), isLooping: previous != nil && previous.isLooping}
	router.probes[kind] = p
	q := newGetRequest(kind, key)
	hops, _ := r.loops.admitRequest(nil) // a request without hops is always admitted
	q.header.Set(loopHeader, hops)
	go func() {
		_, err := r.send(r.lifetimeContext, router, q, func(response *http.Response) error {
			_, err := io.Copy(io.Discard, io.LimitReader(response.Body, maxListSize))
			return err
		})
		r.recordResult(router, err, r.lifetimeContext.Err() != nil)
		router.mutex.Lock()
		defer router.mutex.Unlock()
		if p.isEnded = true; !p.hasReturned {
			p.isLooping = p.isLooping && err != nil
			close(p.decided)
		}
	}()
	return p
}

// recordProbeReturn reports whether q is a probe of this gateway.
func (r *Routers) recordProbeReturn(q request) (isProbe bool) {
	for _, router := range r.routers {
		router.mutex.Lock()
		if p := router.probes[q.kind]; p != nil && bytes.Equal(p.key, q.key) {
			if !p.hasReturned && !p.isEnded {
				close(p.decided)
			}
			isProbe, p.hasReturned, p.isLooping = true, true, true
		}
		router.mutex.Unlock()
	}
	return isProbe
}

// admitKey counts q as running until release, unless it may continue a loop. A request that has come
// back through a router looks like that of another caller, so only routers that loop get a limit.
func (r *Routers) admitKey(ctx context.Context, router *router, q request) (release func(), err error) {
	key := q.kind + "/" + string(q.key) + string(q.body)
	router.mutex.Lock()
	router.keyCounts[key]++
	runningCount := router.keyCounts[key]
	router.mutex.Unlock()
	release = func() {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		if router.keyCounts[key]--; router.keyCounts[key] == 0 {
			delete(router.keyCounts, key)
		}
	}
	// No probe can be a PUT, and callers have no reason to send one record many times at once.
	if runningCount > maxNestedCount && (q.method == http.MethodPut || r.detectLoop(ctx, router, q.kind)) {
		release()
		return nil, errNested
	}
	return release, nil
}

// detectLoop reports whether router passes requests of a kind back to this gateway.
func (r *Routers) detectLoop(ctx context.Context, router *router, kind string) bool {
	p := r.startProbe(router, kind)
	select {
	case <-p.decided:
	case <-time.After(time.Until(p.startTime.Add(probeReturnTimeout))):
	case <-ctx.Done():
	}
	router.mutex.Lock()
	defer router.mutex.Unlock()
	return p.isLooping
}
