package httpapi

import (
	"math"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	readHeaderTimeout = 10 * time.Second
	// readTimeout bounds the arrival of a whole request. A handler that streams
	// its request body must extend the deadline.
	readTimeout = time.Minute
	// writeTimeout bounds a write to a caller that does not read.
	writeTimeout  = 30 * time.Second
	idleTimeout   = 2 * time.Minute
	maxHeaderSize = 16 << 10
)

// maxRequestCounts is the limit on running requests. Each access class has its
// own, so that a flood of lookups blocks neither health checks nor an operator.
var maxRequestCounts = [accessClassCount]int64{
	accessAdmin:   4096,
	accessMonitor: 256,
	// 10,000 lookups/s that take 0.8 s on average.
	accessLookup: 8192,
	// Provide calls wait instead; see maxUnverifiedCallCount.
	accessSigned: math.MaxInt64,
}

// maxListCount is the limit on running admin requests whose body is a list. Each can buffer about 4 MB of ids.
const maxListCount = 256

// limitLists refuses a request at once if maxListCount lists are running.
func (a *api) limitLists(next http.HandlerFunc) http.Handler {
	return limitConcurrency(&a.listCount, maxListCount, next)
}

// limitRequests refuses a request at once if its access class is at its limit.
func (a *api) limitRequests(access accessClass, next http.Handler) http.Handler {
	return limitConcurrency(&a.requestCounts[access], maxRequestCounts[access], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if access == accessMonitor {
			extendWriteDeadline(w)
		}
		next.ServeHTTP(w, r)
	}))
}

// limitConcurrency keeps the number of running requests in count, and refuses those beyond limit.
func limitConcurrency(count *atomic.Int64, limit int64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer count.Add(-1)
		if count.Add(1) > limit {
			w.Header().Set("Retry-After", "1")
			if r.ContentLength < 0 { // net/http would first wait for the end of the body, which may be an open pipe
				w.Header().Set("Connection", "close")
			}
			writeError(w, newError(http.StatusTooManyRequests, "%d requests of this kind are running, which is the limit; retry later", limit))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// extendWriteDeadline allows writeTimeout for the following writes.
func extendWriteDeadline(w http.ResponseWriter) {
	// This fails only if the connection is closed, and then so does the write.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
}
