package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// CoordinatorConfig is what a Coordinator is made of.
type CoordinatorConfig struct {
	Network  *config.Network
	Settings config.Peer
	// Key must belong to a coordinator of Network.
	Key identity.Key
	// DataDirectory is created if needed.
	DataDirectory string
	// IsNewNetwork replaces config.FoundingFileName for a caller that has just created Network.
	IsNewNetwork bool
	// NewGovernor is nil in the old software, which never changes the policy.
	NewGovernor func(*config.Parameters) policy.Governor
	// GovernorCollector may be nil.
	GovernorCollector GovernorCollector
	// Logger may be nil.
	Logger *slog.Logger
	// Conn and OutboundConn are as in Config.
	Conn, OutboundConn net.PacketConn
	Hooks              Hooks
}

// Coordinator is a running coordinator.
type Coordinator struct {
	process
	// coordinator is used only on the loop.
	coordinator *coordinator.Coordinator
}

// StartCoordinator opens the data directory and the socket, and joins the other
// coordinators. It does not wait for a leader.
func StartCoordinator(c CoordinatorConfig) (*Coordinator, error) {
	started := &Coordinator{process: process{hooks: c.Hooks}}
	if err := started.start(c); err != nil {
		return nil, started.abortStart(err, c.Conn, c.OutboundConn)
	}
	return started, nil
}

func (s *Coordinator) start(c CoordinatorConfig) error {
	if err := validateConfig(c.Network, c.Settings, c.Key); err != nil {
		return err
	}
	index := slices.IndexFunc(c.Network.Coordinators, func(endpoint identity.Endpoint) bool { return endpoint.ID == c.Key.ID() })
	if index < 0 {
		return fmt.Errorf(`peer %s is not among the coordinators in the network file; a new one needs the file that "network show" prints after "network add-coordinators" or "network replace-coordinator"`, c.Key.ID())
	}
	if c.DataDirectory == "" {
		return errors.New("a coordinator needs a data directory")
	}
	if err := s.open(c.Network, c.Settings, c.DataDirectory, eventloop.Config{IsCoordinator: true, Key: c.Key, Conn: c.Conn, OutboundConn: c.OutboundConn, Calls: c.Hooks.Calls, Logger: c.Logger}); err != nil {
		return err
	}
	s.endpoint = s.getCoordinators()[index]
	if bound := s.loop.Address(); s.endpoint.Address.IsValid() && bound.Port() != s.endpoint.Address.Port() && !c.Settings.Advertise.IsValid() {
		s.logger.Warn("listen has another port than this coordinator has in the network file", "listen", bound, "expected", s.endpoint.Address)
	}
	hasLostHistory, revisions := false, disk.NewStateFileOn(c.Hooks.getFileSystem(), filepath.Join(c.DataDirectory, revisionsName))
	storage, err := coordinator.RecoverStorage(c.Hooks.getFileSystem(), filepath.Join(c.DataDirectory, raftName), coordinator.CountCoordinators(c.Network, revisions), func(damage error) {
		hasLostHistory = true
		s.logger.Error("the Raft log is damaged or restored; returning as a new incarnation that catches up before it votes", "error", damage)
	})
	if err != nil {
		return fmt.Errorf("open the Raft log: %w", err)
	}
	s.resources = append(s.resources, storage)
	hasFoundingFile, err := config.IsFoundingAllowed(c.DataDirectory)
	if err != nil {
		return err
	}
	onRevision := func() { // only a founded network has revisions
		if s.applyRevision(); hasFoundingFile {
			s.forbidFounding(c.DataDirectory)
		}
	}
	s.coordinator, err = evaluate(context.Background(), &s.process, func() (*coordinator.Coordinator, error) {
		coordinatorConfig := coordinator.Config{Network: s.live, OnRevision: onRevision, Key: c.Key, Storage: storage, HasLostHistory: hasLostHistory, Logger: s.logger}
		coordinatorConfig.State = revisions
		coordinatorConfig.IsFoundingForbidden = !hasFoundingFile && !c.IsNewNetwork
		if c.NewGovernor != nil {
			coordinatorConfig.Governor = c.NewGovernor(&s.live.Parameters)
		}
		started, err := coordinator.New(s.host, coordinatorConfig)
		if err == nil {
			s.relays.Topology = started.GetTopology()
		}
		s.coordinators = membership.NewClient(&localCoordinatorHost{s.relays, c.Key.ID(), started}, &s.live.Coordinators)
		return started, err
	})
	if err != nil {
		return err
	}
	s.configuration = s.coordinator.GetConfiguration()
	s.registry.MustRegister(coordinatorCollector{s, c.GovernorCollector})
	s.loop.SetHandler(s.coordinator)
	return nil
}

func (s *Coordinator) forbidFounding(directory string) {
	s.host.Offload(func() {
		if err := config.ForbidFounding(directory); err != nil {
			s.logger.Error("cannot remove "+config.FoundingFileName+"; delete it", "error", err)
		}
	}, func() {})
}

// GetStatus returns a snapshot.
func (s *Coordinator) GetStatus(ctx context.Context) (coordinator.Status, error) {
	return evaluate(ctx, &s.process, func() (coordinator.Status, error) { return s.coordinator.GetStatus(), nil })
}
