package httpapi

import (
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// maxMetricsConnectionCount suits a few scrapers and probes. Beyond it the longest idle connection is closed.
	maxMetricsConnectionCount = 32
	// maxScrapeCount bounds the CPU time that callers without a token can take from the process.
	maxScrapeCount = 8
)

// getMonitoringRoutes returns the routes that both servers have.
func (a *api) getMonitoringRoutes() []route {
	gatherers := prometheus.Gatherers{a.process.Registry()}
	if a.config.SystemMetrics != nil {
		gatherers = append(gatherers, a.config.SystemMetrics)
	}
	return []route{
		{"GET /metrics", accessMonitor, promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})},
		{"GET /healthz", accessMonitor, jsonHandler(a.checkHealth)},
		{"GET /readyz", accessMonitor, jsonHandler(a.checkReadiness)},
	}
}

// NewMetricsServer returns a server of only /metrics, /healthz and /readyz, for a network that must not reach
// the API. It has connections of its own, so a busy API does not fail a probe.
func (s *HTTPServer) NewMetricsServer() *http.Server {
	mux := http.NewServeMux()
	for _, route := range s.api.getMonitoringRoutes() {
		mux.Handle(route.pattern, route.handler)
	}
	// As for the API, an unknown path is no 404, which a routing client would read as a lack of providers.
	mux.Handle("/", newErrorHandler(http.StatusBadRequest, "this is the metrics listener, expected GET /metrics, /healthz or /readyz"))
	connections := newConnectionTable(2 * maxMetricsConnectionCount)
	connections.maxRemoteCount = connections.maxCount + 1 // no share is kept for local callers
	return &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ConnState:         connections.recordState,
		ErrorLog:          slog.NewLogLogger(s.api.config.Logger.Handler(), slog.LevelWarn),
	}
}
