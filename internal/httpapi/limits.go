package httpapi

import (
	"math"
	"net/http"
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

// limitRequests refuses a request at once if its access class is at its limit.
func (a *api) limitRequests(access accessClass, next http.Handler) http.Handler {
	count, limit := &a.requestCounts[access], maxRequestCounts[access]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer count.Add(-1)
		if count.Add(1) > limit {
			w.Header().Set("Retry-After", "1")
			writeError(w, newError(http.StatusTooManyRequests, "%d requests of this kind are running, which is the limit; retry later", limit))
			return
		}
		if access == accessMonitor {
			extendWriteDeadline(w)
		}
		next.ServeHTTP(w, r)
	})
}

// extendWriteDeadline allows writeTimeout for the following writes.
func extendWriteDeadline(w http.ResponseWriter) {
	// This fails only if the connection is closed, and then so does the write.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
}
