package httpapi

import (
	"context"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/internal/upstream"
	"github.com/wayfern/wayfern/internal/wire"
)

// Process is what the API needs from a process of any role.
type Process interface {
	Endpoint() identity.Endpoint
	GetIncompatibility() error
	Registry() *prometheus.Registry
	GetNetworkStatus(ctx context.Context) (*wire.NetworkStatus, error)
	GetConfiguration(ctx context.Context) (*config.Network, error)
	ListServers(ctx context.Context, request *wire.GetServers) (*wire.Servers, error)
	ProbeCoordinators(ctx context.Context) ([]membership.CoordinatorHealth, error)
	ExecuteCommand(ctx context.Context, command policy.Command) error
	ListBlockers(ctx context.Context, authorization *policy.CensusAuthorization) (blockers.Report, error)
}

// Peer is a server or a client, as *node.Node implements it.
type Peer interface {
	Process
	GetStatus(ctx context.Context) (peer.Status, error)
	Find(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error)
	FindStream(ctx context.Context, ids iter.Seq2[cid.Cid, error], options lookup.Options, onResult func(node.StreamedResult)) error
	VerifyProvided(ctx context.Context, options node.VerifyOptions, onPage func(node.KeyspaceAudit, []*announce.AuditedID) error) ([]node.KeyspaceAudit, error)
	Provide(ctx context.Context, multihashes [][]byte, timeout time.Duration) ([]announce.Result, error)
	StartProvide(ctx context.Context, multihashes [][]byte) (wait func() ([]announce.Result, error), err error)
	ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error
	ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error)
	ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), options *node.ReplaceOptions) (announce.Progress, int, error)
	GetGroup(name string) (node.Group, error)
	ListGroups(ctx context.Context) iter.Seq2[[]store.GroupSize, error]
	WriteBackup(ctx context.Context, output io.Writer) (int, error)
	GetAddressWithdrawalCount() uint64
	HasContentAddress() bool
	ListProvided(ctx context.Context) iter.Seq2[[][]byte, error]
	Withdraw(ctx context.Context, multihashes [][]byte) (int, error)
	WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (int, error)
	Leave(ctx context.Context, timeout time.Duration) error
	PrepareDowngrade(ctx context.Context, timeout time.Duration) error
}

// Coordinator is a coordinator, as *node.Coordinator implements it.
type Coordinator interface {
	Process
	GetStatus(ctx context.Context) (coordinator.Status, error)
	FindRecentSurvey(ctx context.Context) (*survey.Result, error)
	PlanRebuild(ctx context.Context, request coordinator.RebuildRequest) (*coordinator.RebuildPlan, error)
	Rebuild(ctx context.Context, authorized *config.Revision) error
}

// Config describes the process that a server belongs to.
type Config struct {
	Role      config.Role
	Version   keyspace.Version
	NetworkID identity.NetworkID
	// Stop asks the process to exit. It must not block, and may be called twice.
	Stop   func()
	Logger *slog.Logger
	// Token admits any caller to the admin routes. An empty one admits nobody.
	Token string
	// IsTokenRequired disables the token of ServeLocalToken, so local programs need Token too.
	IsTokenRequired bool
	// DescriptorLimit is how many files the process may open, or 0 if that is unknown.
	DescriptorLimit uint64
	// SystemMetrics, which may be nil, is served beside the registry of the process.
	SystemMetrics prometheus.Gatherer
	// GetWarning, which may be nil, returns one more warning for a peer's status, or "".
	GetWarning func() string
	// Upstreams, which may be nil, adds other routers' records to those of /routing/v1, and serves IPNS.
	Upstreams *upstream.Routers
	// ProvideCallState keeps provide calls from being replayed after a restart. It may be nil.
	ProvideCallState store.State
	// SpoolDirectory gets the temporary files of long lists. If it is empty, the system's does.
	SpoolDirectory string
	// Public and Admin map more http.ServeMux patterns to their handlers. Every
	// caller may use the public ones, which must not change the process.
	Public, Admin map[string]http.Handler
}

// api holds the handlers. Exactly one of peer and coordinator is set.
type api struct {
	config      Config
	process     Process
	peer        Peer
	coordinator Coordinator
	// requestCounts is the number of running requests of each access class.
	requestCounts [accessClassCount]atomic.Int64
	// listCount is the number of running requests whose body is a list.
	listCount atomic.Int64
	// addressRecordVersion is 1 more than the peer's count of address withdrawals
	// before the last provide call that stored the address record, or 0.
	addressRecordVersion atomic.Uint64
	provideOrder         provideOrder
	// unverifiedCalls has an element for each provide call whose body is being read.
	unverifiedCalls               chan struct{}
	provideRefusals, ipnsRefusals refusalLog
	connections                   *connectionTable
	isDraining                    atomic.Bool
	// drained ends with Drain.
	drained     context.Context
	markDrained context.CancelFunc
	// adminLock has a reader for each running admin request.
	adminLock sync.RWMutex
	// drainedRequestCount is the running requests that Drain waits for.
	drainedRequestCount atomic.Int64
}

// HTTPServer is the server of one process.
type HTTPServer struct {
	*http.Server
	api *api
}

// NewPeerServer returns the HTTP server of a server or a client.
func NewPeerServer(p Peer, config Config) *HTTPServer {
	a := &api{config: config, process: p, peer: p, unverifiedCalls: make(chan struct{}, maxUnverifiedCallCount)}
	a.initRefusalLogs()
	if err := a.provideOrder.load(config.ProvideCallState); err != nil {
		config.Logger.Warn("ignoring the saved Timestamp of the latest provide call", "error", err)
	}
	return a.newServer()
}

// NewCoordinatorServer returns the HTTP server of a coordinator.
func NewCoordinatorServer(c Coordinator, config Config) *HTTPServer {
	return (&api{config: config, process: c, coordinator: c}).newServer()
}

func (a *api) newServer() *HTTPServer {
	a.drained, a.markDrained = context.WithCancel(context.Background())
	mux := a.newMux(a.getRoutes())
	mux.Handle(routingPath, a.newRoutingHandler())
	mux.Handle("/", newUnknownPathHandler(mux))
	a.connections = newConnectionTable(a.config.DescriptorLimit)
	onConnState := func(conn net.Conn, state http.ConnState) {
		trackActiveState(conn, state)
		a.connections.recordState(conn, state)
	}
	return &HTTPServer{api: a, Server: &http.Server{
		Handler:           a.trackForDrain(mux),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ConnState:         onConnState,
		ErrorLog:          slog.NewLogLogger(a.config.Logger.Handler(), slog.LevelWarn),
	}}
}
