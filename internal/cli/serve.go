package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/heap"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/kubo"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/statuspage"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/internal/upstream"
)

const (
	// requestDrainTimeout lets a lookup or an announce with its default timeout finish at a stop.
	requestDrainTimeout = announce.DefaultTimeout + time.Second
	// drainTimeout bounds the wait for the last HTTP responses of a stopped process.
	drainTimeout = time.Second
)

// provideCallStateName is the file of httpapi.Config.ProvideCallState.
const provideCallStateName = "provide-call.state"

// daemon is a process that runs until it is stopped.
type daemon struct {
	directory
	program Program
	api     httpapi.Config
	// stopRequested is closed when the API has handled a stop request.
	stopRequested <-chan struct{}
	// storeDamaged is nil on a coordinator.
	storeDamaged <-chan struct{}
}

func newServeCommand(program Program) *cobra.Command {
	command := &cobra.Command{
		Use:   "serve --data-dir D",
		Short: "Run a server, a client or a coordinator",
		Long: `Run a server, a client or a coordinator.

A flag overrides the environment variable WAYFERN_KEY, which overrides the key in config.toml.
With --network-file, the data directory may be empty, and gets a random key unless --key-file is set.`,
		Args: cobra.NoArgs,
	}
	flags := addDirectoryFlags(command).addSourceFlags(command)
	foundUntil := command.Flags().String("found-until", "", "with --network-file, let a coordinator with an empty directory found the network until this RFC 3339 `time` (or "+foundUntilVariable+")")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.prepareVolume(*foundUntil); err != nil {
			return err
		}
		loaded, err := flags.loadDirectory(command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer logHangups(loaded.logger)()
		stopContext, stop := context.WithCancel(context.Background())
		defer stop()
		d := &daemon{directory: loaded, program: program, stopRequested: stopContext.Done()}
		d.api = httpapi.Config{Role: d.settings.Role, Version: program.Software.Version(), NetworkID: d.network.ID, Stop: stop, Logger: d.logger}
		d.api.IsTokenRequired, d.api.DescriptorLimit = d.settings.IsAPITokenRequired, disk.GetDescriptorLimit()
		if d.api.Token, err = config.LoadOrCreateToken(d.path); err != nil {
			return err
		}
		if d.settings.Role == config.RoleCoordinator {
			return d.runCoordinator(command.Context())
		}
		for {
			// The socket of a service manager is closed by now, so that restarts the process.
			if err := d.runPeer(command.Context()); !errors.Is(err, errStoreDamaged) || hasInheritedSocket() {
				return err
			}
		}
	}
	return command
}

// logHangups keeps SIGHUP, which a closed terminal or a log rotation sends, from ending the process.
func logHangups(logger *slog.Logger) (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			logger.Warn("ignoring SIGHUP; restart the process to apply a changed configuration")
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

// errStoreDamaged ends a run of a peer, whose next start repairs the store.
var errStoreDamaged = errors.New("a record store is damaged")

func (d *daemon) runPeer(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer workqueue.TunePeerProcess()()
	if d.settings.Role == config.RoleServer {
		heap.Limit(ctx)
		heap.ReleaseStartupMemory(ctx)
	} else {
		heap.RelaxUnderLoad(ctx)
	}
	kuboURL, err := d.settings.ParseKuboAPI()
	upstreamURLs, upstreamErr := d.settings.ParseUpstreamRouters()
	if err = errors.Join(err, upstreamErr); err != nil {
		return markInvalidInput(err)
	}
	n, err := node.Start(node.Config{
		Network: d.network, Settings: d.settings, Key: d.key, DataDirectory: d.path, Software: d.program.Software, Logger: d.logger,
	})
	if errors.Is(err, config.ErrNoAddress) {
		return markInvalidInput(err)
	}
	if err != nil {
		return err
	}
	var connector *kubo.Connector
	if kuboURL != nil {
		connector = kubo.NewConnector(n, kuboURL, d.logger)
		d.api.GetWarning = connector.GetWarning
	}
	if len(upstreamURLs) > 0 {
		d.api.Upstreams = upstream.NewRouters(upstreamURLs, time.Duration(d.settings.UpstreamTimeout), n.Registry())
		defer d.api.Upstreams.Close()
	}
	d.storeDamaged = n.Damaged()
	d.api.SpoolDirectory = d.path
	d.api.ProvideCallState = disk.NewStateFile(filepath.Join(d.path, provideCallStateName))
	connectorContext, stopConnector := context.WithCancel(ctx)
	defer stopConnector()
	newServer := func(api httpapi.Config) *httpapi.HTTPServer {
		server := httpapi.NewPeerServer(n, api)
		if connector != nil {
			go connector.Run(connectorContext, server)
		}
		return server
	}
	return d.serve(ctx, n, newServer, func() {
		if err := n.Leave(context.WithoutCancel(ctx), time.Duration(d.settings.HandoffTimeout)); err != nil {
			d.logger.Warn("stopping without a complete handoff", "error", err)
		}
	})
}

func (d *daemon) runCoordinator(ctx context.Context) error {
	heap.Relax()
	coordinatorConfig := node.CoordinatorConfig{Network: d.network, Settings: d.settings, Key: d.key, DataDirectory: d.path, Logger: d.logger}
	coordinatorConfig.NewGovernor, coordinatorConfig.GovernorCollector = d.program.NewGovernor, d.program.GovernorCollector
	c, err := node.StartCoordinator(coordinatorConfig)
	if err != nil {
		return err
	}
	return d.serve(ctx, c, func(api httpapi.Config) *httpapi.HTTPServer { return httpapi.NewCoordinatorServer(c, api) }, func() {})
}

type closableProcess interface {
	httpapi.Process
	SurveyKeyspaces(context.Context) (survey.Result, error)
	GetActivityMetrics() prometheus.Gatherer
	Close() error
}

// serve runs the API until a stop request or the end of ctx, and closes process.
// At the end of ctx it calls handOff first.
func (d *daemon) serve(ctx context.Context, process closableProcess, newServer func(httpapi.Config) *httpapi.HTTPServer, handOff func()) error {
	listener, err := openAPIListener(d.settings.API)
	if err != nil {
		return errors.Join(fmt.Errorf("open the HTTP API: %w", err), process.Close())
	}
	if stopTokenSocket, err := httpapi.ServeLocalToken(listener.Addr(), d.api); err != nil {
		d.logger.Warn("cannot open the socket for local commands, so they need --api-token-file; a systemd unit must allow AF_UNIX", "error", err)
	} else {
		defer stopTokenSocket()
	}
	d.api.SystemMetrics = d.newSystemMetrics()
	recorder := statuspage.NewRecorder(process.GetActivityMetrics())
	monitorContext, stopMonitors := context.WithCancel(ctx)
	defer stopMonitors()
	go recorder.Run(monitorContext)
	go httpapi.LogHealth(monitorContext, process, d.api, d.network.MembershipLease)
	d.api.Public = statuspage.NewRoutes(statuspage.Config{SurveyKeyspaces: process.SurveyKeyspaces, Recorder: recorder, Panel: d.program.StatusPanel})
	server := newServer(d.api)
	stopMetrics, err := d.startMetricsListener(server)
	if err != nil {
		return errors.Join(err, listener.Close(), process.Close())
	}
	defer stopMetrics()
	serveErrors := make(chan error, 1)
	listener = httpapi.NewLingeringListener(listener, drainTimeout)
	go func() {
		defer close(serveErrors)
		serveErrors <- server.Serve(listener)
	}()
	d.logger.Info("started", "role", d.settings.Role, "version", d.api.Version, "endpoint", process.Endpoint(), "api", "http://"+listener.Addr().String())
	select {
	case <-ctx.Done():
		d.logger.Info("stopping; a second signal exits at once")
		handOff()
	case <-d.stopRequested:
	case <-d.storeDamaged:
		d.logger.Error("a record store is damaged; restarting to repair it")
		err = errStoreDamaged
	case err = <-serveErrors:
	}
	_, _ = listener.Close(), <-serveErrors // Serve returns after its last accepted connection is registered
	requestContext, cancelRequests := context.WithTimeout(context.WithoutCancel(ctx), requestDrainTimeout)
	defer cancelRequests()
	server.Drain(requestContext)
	// Closing the process first ends the requests that still wait for it.
	err = errors.Join(err, process.Close())
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drainContext) != nil {
		err = errors.Join(err, server.Close())
	}
	d.logger.Info("stopped")
	return err
}
