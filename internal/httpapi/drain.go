package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"
)

const (
	// drainIdleTime is how long a busy caller has for the next request on its connection.
	// Closing that connection sooner would fail a request that is already being sent.
	drainIdleTime     = 250 * time.Millisecond
	drainPollInterval = 10 * time.Millisecond
)

// Drain returns once the accepted requests have finished, or at the end of ctx. The
// caller must have closed the listener. Drain does not wait for lists and profiles,
// whose callers decide how long they last, and it ends backups. Admin requests may be refused afterwards.
//
// http.Server.Shutdown is no substitute, since it drops the requests that it has not read.
func (s *HTTPServer) Drain(ctx context.Context) {
	defer s.api.markDrained()
	s.api.isDraining.Store(true)
	for s.api.connections.hasRecentIdleConnection(drainIdleTime) || s.api.drainedRequestCount.Load() > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(drainPollInterval):
		}
	}
	// The lock is never released, so no withdrawal follows the save. It fails while a list is running.
	if s.api.adminLock.TryLock() {
		if err := s.api.provideOrder.saveAtStop(); err != nil {
			s.api.config.Logger.Warn("the next start will refuse provide calls that have waited for it", "error", err)
		}
	}
}

// trackForDrain makes Drain wait for the requests of next, and sends their callers
// back to the listener, where an inherited socket queues them for the next process.
func (a *api) trackForDrain(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if a.isDraining.Load() {
			w.Header().Set("Connection", "close")
		}
		if !isOpenEnded(r.URL.Path) {
			a.drainedRequestCount.Add(1)
			defer a.drainedRequestCount.Add(-1)
		}
		next.ServeHTTP(w, r)
	})
}

func isOpenEnded(path string) bool {
	return slices.Contains([]string{provideListPath, providedPath, findListPath, verifyPath, groupPath, groupsPath, backupPath}, path) || isProfilePath(path)
}
