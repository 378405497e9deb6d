package cli

import (
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node"
)

// newSystemMetrics returns the metrics that read files, and that the status page therefore does not sample.
func (d *daemon) newSystemMetrics() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), node.NewDiskCollector(d.path),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wayfern_build_info", Help: "Always 1.",
			ConstLabels: prometheus.Labels{"version": getBuildVersion(), "protocol": fmt.Sprint(d.api.Version), "role": string(d.settings.Role)},
		}, func() float64 { return 1 }))
	return registry
}

// startMetricsListener does nothing unless metrics_listen is set.
func (d *daemon) startMetricsListener(api *httpapi.HTTPServer) (stop func(), err error) {
	if d.settings.MetricsListen == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", d.settings.MetricsListen)
	if err != nil {
		return nil, fmt.Errorf("open metrics_listen: %w", err)
	}
	server := api.NewMetricsServer()
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			d.logger.Error("the metrics listener has failed", "error", err)
		}
	}()
	d.logger.Info("serving metrics", "address", listener.Addr())
	return func() { _ = server.Close() }, nil // a scrape that is cut off is repeated
}
