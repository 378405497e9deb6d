// Package upstream asks other Delegated Routing V1 endpoints on behalf of a gateway. They see
// every CID, peer id and IPNS name, and nothing of the gateway's callers. See journal/upstream-routers.md.
package upstream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxRequestCount keeps a router that hangs from occupying all lookups of the gateway.
	maxRequestCount = 1024
	// lateRouterTimeout is how long a reply that has something waits for the remaining routers.
	lateRouterTimeout = 2 * time.Second
	// ShortLifetime is the cache lifetime that the specification suggests for an empty reply.
	ShortLifetime = 15 * time.Second
	maxLifetime   = 48 * time.Hour
	// pingTimeout is the silence after which an HTTP/2 connection gets a ping, and the time for its reply.
	pingTimeout = 5 * time.Second
	// warningDuration is how long a router's last failure stays in the status.
	warningDuration = 10 * time.Minute
)

// The kinds of requests, as paths name them.
const (
	ProvidersKind = "providers"
	PeersKind     = "peers"
	ipnsKind      = "ipns"
)

var (
	// ErrNotServed means that no router serves this kind of request.
	ErrNotServed = errors.New("no upstream router serves this request")
	// errReached is a router that has answered with ErrLoop.
	errReached = fmt.Errorf("%w: another path of the lookup has reached it", ErrNotServed)
	errBusy    = fmt.Errorf("%d requests to it are running, which is the limit", maxRequestCount)
	errLate    = errors.New("it was still answering after the other sources")
)

// Routers is the upstream endpoints of one gateway. It is safe for concurrent use.
type Routers struct {
	routers  []*router
	timeout  time.Duration
	loops    *loopDetector
	requests *prometheus.CounterVec
	// lifetimeContext ends the probes at Close.
	lifetimeContext context.Context
	cancel          context.CancelFunc
}

type router struct {
	// number is the position in the configuration, from 1. Callers get only that.
	number       int
	baseURL      *url.URL
	client       *http.Client
	requestCount atomic.Int64
	// failure is nil if the last request succeeded.
	failure atomic.Pointer[failure]
	// mutex guards keyCounts, the running requests for each key, and probes, the latest one of each kind.
	mutex     sync.Mutex
	keyCounts map[string]int
	probes    map[string]*probe
}

type failure struct {
	err  error
	time time.Time
}

// NewRouters returns routers that each get timeout for a request.
func NewRouters(baseURLs []*url.URL, timeout time.Duration, registry prometheus.Registerer) *Routers {
	r := &Routers{timeout: timeout, loops: newLoopDetector()}
	r.lifetimeContext, r.cancel = context.WithCancel(context.Background())
	r.requests = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "wayfern_upstream_requests_total", Help: "Requests to upstream routers, by host and result."}, []string{"host", "result"})
	for index, baseURL := range baseURLs {
		r.routers = append(r.routers, &router{number: index + 1, baseURL: baseURL, client: newClient(timeout), keyCounts: map[string]int{}, probes: map[string]*probe{}})
		r.requests.WithLabelValues(baseURL.Host, "failed")
	}
	registry.MustRegister(r.requests)
	return r
}

func newClient(timeout time.Duration) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 64 << 10,
			// A dial and its handshake outlast the request that started them.
			DialContext: (&net.Dialer{Timeout: timeout}).DialContext, TLSHandshakeTimeout: timeout,
			// All requests share one HTTP/2 connection, and their timeouts do not close it.
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		},
		// A redirect would show the request to a host that the operator has not chosen.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Close cancels the requests that no caller has started.
func (r *Routers) Close() { r.cancel() }

// GetWarning names each router whose last request has failed recently, or returns "". r may be nil.
func (r *Routers) GetWarning() string {
	var warnings []string
	for index := 0; r != nil && index < len(r.routers); index++ {
		router := r.routers[index]
		if last := router.failure.Load(); last != nil && time.Since(last.time) < warningDuration {
			warnings = append(warnings, fmt.Sprintf("upstream router %d (%s) failed, so absent content gets 503: %v", router.number, router.baseURL.Host, last.err))
		}
	}
	return strings.Join(warnings, "; ")
}

// request is what each router gets.
type request struct {
	method string
	kind   string
	// key is a multihash, and keyText its form in the path.
	key     []byte
	keyText string
	query   url.Values
	header  http.Header
	body    []byte
}

// newGetRequest has a peer id or a name in its canonical form, and a content key as a raw CID.
func newGetRequest(kind string, key []byte) request {
	q := request{method: http.MethodGet, kind: kind, key: key, query: url.Values{}, header: http.Header{"Accept": {ndjsonType + ", application/json"}, "User-Agent": {"wayfern"}}}
	switch kind {
	case ProvidersKind:
		q.keyText = cid.NewCidV1(cid.Raw, key).String()
	case PeersKind:
		q.keyText = cid.NewCidV1(cid.Libp2pKey, key).String()
	default:
		q.keyText = cid.NewCidV1(cid.Libp2pKey, key).Encode(multibase.MustNewEncoder(multibase.Base36))
		q.header.Set("Accept", IPNSType)
	}
	return q
}

// Summary is how the routers have answered one request.
type Summary struct {
	// Err names a router that has failed or not finished. An empty result then proves nothing.
	Err error
	// Lifetime is how long the answers may be cached.
	Lifetime time.Duration
	// servedCount is the routers that have answered completely.
	servedCount int
	// isForwarded means that another gateway has sent the request, and hasLoop that a router's error was errReached.
	isForwarded, hasLoop bool
}

// Call is one request to all routers.
type Call struct {
	cancel context.CancelCauseFunc
	ended  chan struct{}
	// mutex guards summary.
	mutex   sync.Mutex
	summary Summary
}

// start sends q to every router. read gets each response with the status 200 or 404, concurrently.
func (r *Routers) start(ctx context.Context, incoming http.Header, q request, read func(*http.Response) error) (*Call, error) {
	hops, err := r.loops.admitRequest(incoming)
	if err != nil {
		return nil, err
	}
	if r.recordProbeReturn(q) {
		return nil, ErrLoop
	}
	q.header.Set(loopHeader, hops)
	c := &Call{ended: make(chan struct{}), summary: Summary{Lifetime: maxLifetime, isForwarded: len(r.loops.parseHops(incoming)) > 0}}
	ctx, c.cancel = context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	for _, router := range r.routers {
		workers.Go(func() {
			lifetime := ShortLifetime
			release, err := r.admitKey(ctx, router, q)
			if err == nil {
				lifetime, err = r.send(ctx, router, q, read)
				release()
			}
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
				r.startProbe(router, q.kind) // this request does not show whether the router would have answered
			}
			r.recordResult(router, err, ctx.Err() != nil)
			c.addResult(router, lifetime, err)
		})
	}
	go func() {
		workers.Wait()
		close(c.ended)
	}()
	return c, nil
}

func (r *Routers) send(ctx context.Context, router *router, q request, read func(*http.Response) error) (lifetime time.Duration, err error) {
	defer router.requestCount.Add(-1)
	if router.requestCount.Add(1) > maxRequestCount {
		return ShortLifetime, errBusy
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	target := router.baseURL.JoinPath("routing", "v1", q.kind, q.keyText)
	target.RawQuery = q.query.Encode()
	outgoing, err := http.NewRequestWithContext(ctx, q.method, target.String(), bytes.NewReader(q.body))
	if err != nil {
		return ShortLifetime, errors.New("the request is invalid")
	}
	outgoing.Header = q.header.Clone()
	response, err := router.client.Do(outgoing)
	if err != nil {
		return ShortLifetime, errors.Unwrap(err) // without the URL, which has the CID
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status == http.StatusLoopDetected: // another path of this lookup has that router's records
		return 0, errReached
	case q.kind != ProvidersKind && (status == http.StatusNotImplemented || status == http.StatusMethodNotAllowed):
		return maxLifetime, ErrNotServed
	case status != http.StatusOK && status != http.StatusNotFound:
		return ShortLifetime, fmt.Errorf("it answered with status %d", status)
	}
	if lifetime, err = parseLifetime(response.Header), read(response); err != nil {
		return min(lifetime, ShortLifetime), err
	}
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // the connection is reused only after the end of the body
	return lifetime, nil
}

// recordResult blames no router for a request that the gateway or its caller has ended.
func (r *Routers) recordResult(router *router, err error, isCanceled bool) {
	result := "answered"
	switch {
	case err == nil:
		router.failure.Store(nil)
	case errors.Is(err, ErrNotServed):
		result = "not_served"
	case isCanceled || errors.Is(err, errTruncated) || errors.Is(err, errNested):
		result = "cut_off"
	default:
		result = "failed"
		router.failure.Store(&failure{err, time.Now()})
		if errors.Is(err, context.DeadlineExceeded) { // the idle connections may be lost too, and HTTP/1.1 has no pings
			router.client.CloseIdleConnections()
		}
	}
	r.requests.WithLabelValues(router.baseURL.Host, result).Inc()
}

func (c *Call) addResult(router *router, lifetime time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.summary.Lifetime = min(c.summary.Lifetime, lifetime); {
	case err == nil:
		c.summary.servedCount++
	case errors.Is(err, errReached):
		c.summary.hasLoop = true
	case !errors.Is(err, ErrNotServed):
		// The cause may name internal hosts, so only the status has it.
		c.summary.Err = cmp.Or(c.summary.Err, fmt.Errorf("upstream router %d has failed or not finished", router.number))
	}
}

// Wait returns once every router has ended, which is soon after hasResult is closed. hasResult may be nil.
func (c *Call) Wait(hasResult <-chan struct{}) Summary {
	select {
	case <-c.ended:
	case <-hasResult:
		select {
		case <-c.ended:
		case <-time.After(lateRouterTimeout):
		}
	}
	c.cancel(errLate)
	<-c.ended
	return c.summary
}

// parseLifetime returns what remains of the time for which a shared cache may keep a response.
func parseLifetime(header http.Header) time.Duration {
	directives := map[string]string{}
	for _, directive := range strings.FieldsFunc(strings.ToLower(strings.Join(header.Values("Cache-Control"), ",")), isListSeparator) {
		name, value, _ := strings.Cut(directive, "=")
		if name == "no-store" || name == "no-cache" || name == "private" {
			return 0
		}
		directives[name] = strings.Trim(value, `"`)
	}
	lifetime := ShortLifetime
	if text := cmp.Or(directives["s-maxage"], directives["max-age"]); text != "" {
		lifetime = parseSeconds(text)
	}
	return max(lifetime-parseSeconds(header.Get("Age")), 0)
}

// parseSeconds returns 0 for a malformed number.
func parseSeconds(text string) time.Duration {
	seconds, _ := strconv.ParseUint(text, 10, 64) // the highest value after an overflow
	return time.Duration(min(seconds, uint64(maxLifetime/time.Second))) * time.Second
}
