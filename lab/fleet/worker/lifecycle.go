package worker

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/lab/fleet/crashfs"
	"github.com/wayfern/wayfern/lab/fleet/link"
	"github.com/wayfern/wayfern/lab/world"
)

// snapshotSuffix follows the path of a node's data directory.
const snapshotSuffix = ".snapshot"

func (s *Service) getDataDirectory(node world.NodeID) string {
	return filepath.Join(s.setup.Directory, fmt.Sprintf("node-%d", node))
}

// PrepareDisk returns the data directory of a node, in the state that spec names.
func (s *Service) PrepareDisk(spec world.NodeSpec) (string, error) {
	directory := s.getDataDirectory(spec.ID)
	switch spec.Disk {
	case world.DiskKept:
		return directory, nil
	case world.DiskWiped:
		return directory, os.RemoveAll(directory)
	case world.DiskSnapshot:
		return directory, crashfs.New().Copy(directory+snapshotSuffix, directory, false)
	}
	return "", fmt.Errorf("disk mode %q is unknown", spec.Disk)
}

// Listen binds the socket of a node, under the worker's link model.
func (s *Service) Listen(start Start) (*link.Conn, error) {
	return s.network.Listen(start.Spec.ID, start.Address)
}

// ListenStandard is Listen for a node of another system.
func (s *Service) ListenStandard(start Start) (*link.StandardConn, error) {
	return s.network.ListenStandard(start.Spec.ID, start.Address)
}

// SelectSocket returns the socket that a node uses: conn, or the plain one beneath it.
func (s *Service) SelectSocket(conn interface {
	Select(isUnshaped bool) net.PacketConn
}) net.PacketConn {
	return conn.Select(s.setup.IsUnshaped)
}

// Start starts a node that is not running.
func (s *Service) Start(request Request[Start], started *world.Started) error {
	id := request.Run.Node
	if s.findInstance(id) != nil {
		return fmt.Errorf("node %d is already running", id)
	}
	if _, err := s.PrepareDisk(request.Argument.Spec); err != nil {
		return fmt.Errorf("prepare the disk of node %d: %w", id, err)
	}
	if !s.setup.IsCoordinator {
		s.tuneOnce.Do(func() { s.stopTuning = workqueue.TunePeerProcess() })
	}
	i, err := s.startInstance(request.Run, request.Argument)
	if err != nil {
		return fmt.Errorf("start node %d: %w", id, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.instances[id], started.ProviderAddresses = i, i.providerAddresses
	return nil
}

// Stop follows world.World.Stop.
func (s *Service) Stop(request Request[world.StopMode], _ *None) error {
	i, mode := s.findInstance(request.Run.Node), request.Argument
	if i == nil || i.run != request.Run {
		return world.ErrStopped
	}
	var err error
	switch {
	case mode == world.StopCrash, mode == world.StopPowerLoss:
	case mode != world.StopGraceful && mode != world.StopForDowngrade:
		return fmt.Errorf("stop mode %q is unknown", mode)
	case i.peer == nil:
	case mode == world.StopGraceful:
		err = i.peer.Leave(i.context, world.HandoffTimeout)
	default:
		if err = i.peer.PrepareDowngrade(i.context, world.HandoffTimeout); err != nil && i.context.Err() == nil {
			return err
		}
	}
	// Do also makes a handoff that a crash has interrupted wait for that crash.
	stopErr := world.ErrStopped
	i.stopOnce.Do(func() {
		stopErr = errors.Join(err, i.crash(mode == world.StopPowerLoss))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.instances, request.Run.Node)
	})
	return stopErr
}

// SaveSnapshot copies the disk of a node, running or not.
func (s *Service) SaveSnapshot(node world.NodeID, _ *None) error {
	fileSystem, directory := crashfs.New(), s.getDataDirectory(node)
	if i := s.findInstance(node); i != nil {
		fileSystem = i.fileSystem
	}
	return fileSystem.Copy(directory, directory+snapshotSuffix, false)
}

// SetConditions replaces the faults of a node.
func (s *Service) SetConditions(request Request[world.Conditions], _ *None) error {
	return s.runOnInstance(request.Run, func(i *instance) error { return i.setConditions(request.Argument) })
}
