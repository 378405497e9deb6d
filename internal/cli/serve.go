package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/node"
)

// drainTimeout bounds the wait for the last HTTP responses of a stopped process.
const drainTimeout = time.Second

// daemon is the configuration of a process that runs until it is stopped.
type daemon struct {
	directory string
	key       identity.Key
	network   *config.Network
	settings  config.Peer
	logger    *slog.Logger
	api       httpapi.Config
	// stopRequested is closed when the API has handled a stop request.
	stopRequested <-chan struct{}
}

func newServeCommand(program Program) *cobra.Command {
	return newDaemonCommand(program, "serve", "Run a server or a client", func(ctx context.Context, d *daemon) error {
		if d.settings.Role == config.RoleCoordinator {
			return newExitError(ExitUsage, "%s belongs to a coordinator; run the coordinator command", d.directory)
		}
		n, err := node.Start(node.Config{
			Network: d.network, Settings: d.settings, Key: d.key, DataDirectory: d.directory, Software: program.Software, Logger: d.logger,
		})
		if errors.Is(err, config.ErrNoAddress) {
			return markInvalidInput(err)
		}
		if err != nil {
			return err
		}
		return d.serve(ctx, n, httpapi.NewPeerServer(n, d.api), func() {
			if err := n.Leave(context.WithoutCancel(ctx), httpapi.DefaultHandoffTimeout); err != nil {
				d.logger.Warn("stopping without a complete handoff", "error", err)
			}
		})
	})
}

func newCoordinatorCommand(program Program) *cobra.Command {
	return newDaemonCommand(program, "coordinator", "Run a coordinator", func(ctx context.Context, d *daemon) error {
		if d.settings.Role != config.RoleCoordinator {
			return newExitError(ExitUsage, "%s belongs to a %s; run the serve command", d.directory, d.settings.Role)
		}
		coordinatorConfig := node.CoordinatorConfig{Network: d.network, Settings: d.settings, Key: d.key, DataDirectory: d.directory, Logger: d.logger}
		if program.NewGovernor != nil {
			coordinatorConfig.Governor = program.NewGovernor(&d.network.Parameters)
		}
		c, err := node.StartCoordinator(coordinatorConfig)
		if err != nil {
			return err
		}
		return d.serve(ctx, c, httpapi.NewCoordinatorServer(c, d.api), func() {})
	})
}

func newDaemonCommand(program Program, name, summary string, run func(context.Context, *daemon) error) *cobra.Command {
	var d daemon
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   name + " --data-dir D",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if d.key, d.network, d.settings, err = config.LoadDirectory(d.directory); err != nil {
				return markInvalidInput(err)
			}
			d.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel}))
			stopContext, stop := context.WithCancel(context.Background())
			defer stop()
			d.stopRequested = stopContext.Done()
			d.api = httpapi.Config{Role: d.settings.Role, Version: program.Software.Version(), NetworkID: d.network.ID, Stop: stop, Logger: d.logger}
			return run(command.Context(), &d)
		},
	}
	addDataDirectoryFlag(command, &d.directory)
	command.Flags().TextVar(&logLevel, "log-level", logLevel, "lowest `level` to log: debug, info, warn or error")
	return command
}

type closableProcess interface {
	httpapi.Process
	Close() error
}

// serve runs server until a stop request or the end of ctx, and closes process.
// At the end of ctx it calls handOff first.
func (d *daemon) serve(ctx context.Context, process closableProcess, server *http.Server, handOff func()) error {
	listener, err := net.Listen("tcp", d.settings.API)
	if err != nil {
		return errors.Join(fmt.Errorf("open the HTTP API: %w", err), process.Close())
	}
	process.Registry().MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	d.logger.Info("started", "role", d.settings.Role, "version", d.api.Version, "endpoint", process.Endpoint(), "api", "http://"+listener.Addr().String())
	select {
	case <-ctx.Done():
		d.logger.Info("stopping; a second signal exits at once")
		handOff()
	case <-d.stopRequested:
	case err = <-serveErrors:
	}
	// Closing the process first ends the requests that wait for it.
	err = errors.Join(err, process.Close())
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drainContext) != nil {
		err = errors.Join(err, server.Close())
	}
	d.logger.Info("stopped")
	return err
}
