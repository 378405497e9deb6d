package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderSize     = 16 << 10
)

// Process is what the API needs from a process of any role.
type Process interface {
	Endpoint() identity.Endpoint
	Registry() *prometheus.Registry
	GetNetworkStatus(ctx context.Context) (*wire.NetworkStatus, error)
	ExecuteCommand(ctx context.Context, command policy.Command) error
}

// Peer is a server or a client, as *node.Node implements it.
type Peer interface {
	Process
	GetStatus(ctx context.Context) (peer.Status, error)
	Find(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error)
	Provide(ctx context.Context, multihashes [][]byte, timeout time.Duration) ([]announce.Result, error)
	Withdraw(ctx context.Context, multihashes [][]byte) (int, error)
	Leave(ctx context.Context, timeout time.Duration) error
	PrepareDowngrade(ctx context.Context, timeout time.Duration) error
}

// Coordinator is a coordinator, as *node.Coordinator implements it.
type Coordinator interface {
	Process
	GetStatus(ctx context.Context) (coordinator.Status, error)
}

// Config describes the process that a server belongs to.
type Config struct {
	Role      config.Role
	Version   keyspace.Version
	NetworkID identity.NetworkID
	// Stop asks the process to exit. It must not block, and may be called twice.
	Stop   func()
	Logger *slog.Logger
}

// api holds the handlers. Exactly one of peer and coordinator is set.
type api struct {
	config      Config
	process     Process
	peer        Peer
	coordinator Coordinator
}

// NewPeerServer returns the HTTP server of a server or a client.
func NewPeerServer(p Peer, config Config) *http.Server {
	return (&api{config: config, process: p, peer: p}).newServer()
}

// NewCoordinatorServer returns the HTTP server of a coordinator.
func NewCoordinatorServer(c Coordinator, config Config) *http.Server {
	return (&api{config: config, process: c, coordinator: c}).newServer()
}

func (a *api) newServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(a.process.Registry(), promhttp.HandlerOpts{}))
	mux.Handle("GET "+statusPath, jsonHandler(a.getStatus))
	mux.Handle("GET "+networkPath, jsonHandler(a.getNetworkStatus))
	mux.Handle("GET "+findPath+"{cid...}", a.requirePeer(jsonHandler(a.find)))
	mux.Handle("POST "+commandPath, requireLocal(jsonHandler(a.executeCommand)))
	mux.Handle("POST "+stopPath, requireLocal(jsonHandler(a.stop)))
	mux.Handle("POST "+providePath, requireLocal(a.requirePeer(jsonHandler(a.provide))))
	mux.Handle("POST "+withdrawPath, requireLocal(a.requirePeer(jsonHandler(a.withdraw))))
	mux.Handle("POST "+prepareDowngradePath, requireLocal(a.requirePeer(jsonHandler(a.prepareDowngrade))))
	mux.Handle("/routing/v1/", a.newRoutingHandler())
	return &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(a.config.Logger.Handler(), slog.LevelWarn),
	}
}

func (a *api) requirePeer(next http.Handler) http.Handler {
	if a.peer != nil {
		return next
	}
	return newErrorHandler(http.StatusNotImplemented, "a coordinator does not serve this request; use the API of a server or client")
}
