// Package node runs a peer or a coordinator on a real socket, disk and clock,
// behind blocking methods that are safe for concurrent use.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// ErrClosed is returned by calls that are made or unfinished after Close.
var ErrClosed = errors.New("the peer has stopped")

// process is what a Node and a Coordinator have in common.
type process struct {
	// network is the network file, and live what the latest revision makes of it.
	// live and host are used only on the loop.
	network, live *config.Network
	host          *membership.Resolver
	// configuration is nil on an added loop for lookups.
	configuration *membership.Configuration
	hooks         Hooks
	endpoint      identity.Endpoint
	logger        *slog.Logger
	loop          *eventloop.Loop
	// activityRegistry has some of the metrics of registry.
	registry, activityRegistry *prometheus.Registry
	calls                      *callstats.Table
	// getAddedStatistics, if set, returns the traffic of sockets other than the loop's.
	getAddedStatistics func() transport.Statistics
	// coordinators and relays carry an operator's calls, and are used only on the loop. relays has its own
	// budget, so those calls cannot cost a lease.
	coordinators *membership.Client
	relays       *relay.Host
	// resolveView, if set, fetches the view from which relays selects the relays to a server.
	resolveView func(server identity.PeerID, done func())
	surveys     surveyCache
	// resources are closed after the loop, in reverse order.
	resources []io.Closer
	closeOnce sync.Once
	closeErr  error
}

func validateConfig(network *config.Network, settings config.Peer, key identity.Key) error {
	if network == nil || key.Private() == nil {
		return errors.New("the fields Network and Key are required")
	}
	return errors.Join(network.Validate(), settings.Validate())
}

// open locks directory, unless it is empty, and starts the loop. The caller must
// call abortStart after an error.
func (p *process) open(network *config.Network, settings config.Peer, directory string, loopConfig eventloop.Config) (err error) {
	p.network, p.live, p.endpoint.ID = network, network.Clone(), loopConfig.Key.ID()
	p.logger = cmp.Or(loopConfig.Logger, slog.New(slog.DiscardHandler))
	if directory != "" {
		lock, err := claimDirectory(directory, p.endpoint.ID, network.ID)
		if err != nil {
			return err
		}
		p.resources = append(p.resources, lock)
	}
	p.calls = cmp.Or(loopConfig.Calls, &callstats.Table{})
	loopConfig.Network, loopConfig.Listen, loopConfig.Calls = network.ID, settings.Listen, p.calls
	loopConfig.RateLimits = getRateLimits(network)
	if p.loop, err = eventloop.Open(loopConfig); err != nil {
		return fmt.Errorf("open the UDP socket: %w", err)
	}
	p.registry, p.activityRegistry = prometheus.NewRegistry(), prometheus.NewRegistry()
	p.registry.MustRegister(transportCollector{p}, callCollector{p.calls}, laneCollector{p.loop})
	return p.startResolver(loopConfig.IsCoordinator)
}

// abortStart releases what a start that failed with err has opened or was given.
func (p *process) abortStart(err error, conns ...net.PacketConn) error {
	for _, conn := range conns {
		if p.loop == nil && conn != nil {
			err = errors.Join(err, conn.Close())
		}
	}
	return errors.Join(err, p.Close())
}

// Endpoint returns the peer id and the address where others reach the process.
func (p *process) Endpoint() identity.Endpoint { return p.endpoint }

// Registry returns the Prometheus metrics of this process alone.
func (p *process) Registry() *prometheus.Registry { return p.registry }

// GetActivityMetrics returns only those of lookups, announces and the provider's backlog, which are cheap to sample.
func (p *process) GetActivityMetrics() prometheus.Gatherer { return p.activityRegistry }

// GetNetworkStatus asks the leading coordinator for its summary.
func (p *process) GetNetworkStatus(ctx context.Context) (*wire.NetworkStatus, error) {
	return callCoordinator[*wire.NetworkStatus](ctx, p, &wire.GetStatus{})
}

// ExecuteCommand relays an operator's signed command, and returns once it is
// committed. A refusal is a *wire.Failure.
func (p *process) ExecuteCommand(ctx context.Context, command policy.Command) error {
	_, err := callCoordinator[*wire.Empty](ctx, p, &wire.Execute{Command: command})
	return err
}

// Close stops the process at once, as a crash would, and releases its socket
// and directory. It may be called more than once.
func (p *process) Close() error {
	p.closeOnce.Do(func() {
		if p.loop != nil {
			p.closeErr = p.loop.Close()
		}
		for _, resource := range slices.Backward(p.resources) {
			p.closeErr = errors.Join(p.closeErr, resource.Close())
		}
	})
	return p.closeErr
}

// checkOpen returns ErrClosed once Close has begun.
func (p *process) checkOpen() error {
	select {
	case <-p.loop.Done():
		return ErrClosed
	default:
		return nil
	}
}

// await runs start on the loop and waits for the result that it passes to done.
// cancel may be nil.
func await[T any](ctx context.Context, p *process, start func(done func(T, error)) (cancel func())) (T, error) {
	type result struct {
		value T
		err   error
	}
	r, err := eventloop.Await(ctx, p.loop, func(done func(result)) func() {
		return start(func(value T, err error) { done(result{value, err}) })
	})
	if errors.Is(err, eventloop.ErrClosed) {
		err = ErrClosed
	}
	return r.value, cmp.Or(err, r.err)
}

// evaluate returns the result of running function on the loop.
func evaluate[T any](ctx context.Context, p *process, function func() (T, error)) (T, error) {
	return await(ctx, p, func(done func(T, error)) func() {
		done(function())
		return nil
	})
}

func callCoordinator[R wire.Message](ctx context.Context, p *process, request wire.Message) (R, error) {
	return await(ctx, p, func(done func(R, error)) func() {
		membership.CallCoordinator(p.coordinators, request, p.live.RequestTimeout, done)
		return nil
	})
}

// GetIncompatibility is eventloop.Loop.GetIncompatibility.
func (p *process) GetIncompatibility() error { return p.loop.GetIncompatibility() }
