package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// bootstrapCount is the number of servers that the network file names.
const bootstrapCount = 4

// appendPeers adds count peers without identities or ports.
func (s *state) appendPeers(role config.Role, version keyspace.Version, count int) {
	firstIndex := len(filterByRole(s.Peers, role))
	for index := range count {
		s.Peers = append(s.Peers, peerState{Name: fmt.Sprintf("%s-%d", role, firstIndex+index), Role: role, Version: version})
	}
}

// appendMixedPeers adds count peers, of which the first upgradedShare are new.
func (s *state) appendMixedPeers(role config.Role, upgradedShare float64, count int) {
	upgradedCount := roundShare(upgradedShare, count)
	s.appendPeers(role, NewVersion, upgradedCount)
	s.appendPeers(role, OldVersion, count-upgradedCount)
}

// createNetwork writes the files of a new network. The directory must be locked.
func (d *Devnet) createNetwork(ctx context.Context, options Options) (*state, error) {
	current := &state{}
	current.appendPeers(config.RoleCoordinator, NewVersion, options.CoordinatorCount)
	current.appendMixedPeers(config.RoleServer, options.UpgradedServerShare, options.ServerCount)
	current.appendMixedPeers(config.RoleClient, options.UpgradedClientShare, options.ClientCount)
	return current, d.createPeers(ctx, current, current.Peers, func() (*config.Network, error) {
		return d.writeNetworkFiles(current, options.getParameters())
	})
}

// writeNetworkFiles writes the operator key and the network file of current's peers.
func (d *Devnet) writeNetworkFiles(current *state, parameters config.Parameters) (*config.Network, error) {
	operatorKey, err := config.LoadKey(d.GetOperatorKeyPath())
	if errors.Is(err, fs.ErrNotExist) {
		operatorKey = identity.GenerateKey()
		err = config.SaveKey(d.GetOperatorKeyPath(), operatorKey)
	}
	if err != nil {
		return nil, err
	}
	network := &config.Network{
		ID:         identity.NewNetworkID(),
		Operators:  []identity.PeerID{operatorKey.ID()},
		Parameters: parameters,
	}
	for _, peer := range current.Peers {
		endpoint := identity.Endpoint{ID: peer.ID, Address: peer.getAddress()}
		if peer.Role == config.RoleCoordinator {
			network.Coordinators = append(network.Coordinators, endpoint)
		} else if peer.Role == config.RoleServer && len(network.Bootstrap) < bootstrapCount {
			network.Bootstrap = append(network.Bootstrap, endpoint)
		}
	}
	return network, config.SaveNetwork(d.getNetworkPath(), network)
}

// createPeers gives identities, ports and data directories to added, which is a
// subslice of current.Peers, and saves current. It calls getNetwork once the
// identities and ports are set. After an error no data directory is left.
func (d *Devnet) createPeers(ctx context.Context, current *state, added []peerState, getNetwork func() (*config.Network, error)) error {
	if err := d.prepareDirectories(added); err != nil {
		return err
	}
	err := d.allocatePorts(ctx, len(added), func(ports []uint16) error {
		keys := map[string]identity.Key{}
		for index := range added {
			key := identity.GenerateKey()
			keys[added[index].Name], added[index].ID, added[index].Port = key, key.ID(), ports[index]
		}
		network, err := getNetwork()
		if err != nil {
			return err
		}
		if _, err := runForEach(added, func(peer peerState) error {
			settings := config.NewPeer(peer.Role)
			settings.Listen, settings.API = peer.getAddress(), peer.getAddress().String()
			err := config.InitDirectory(d.getDataDirectory(peer), keys[peer.Name], network, settings)
			if err == nil && peer.Role == config.RoleCoordinator {
				err = config.AllowFounding(d.getDataDirectory(peer))
			}
			return err
		}); err != nil {
			return err
		}
		return d.saveState(current)
	})
	if err != nil {
		for _, peer := range added {
			err = errors.Join(err, os.RemoveAll(d.getDataDirectory(peer)))
		}
	}
	return err
}

// prepareDirectories checks that the binaries of peers exist and that their data
// directories do not, and creates the directories of their logs and pid files.
func (d *Devnet) prepareDirectories(peers []peerState) error {
	for _, peer := range peers {
		if _, err := findBinary(peer.Version); err != nil {
			return err
		}
		if _, err := os.Lstat(d.getDataDirectory(peer)); err == nil {
			return fmt.Errorf("%s exists but is not listed in %s; remove it or use another directory",
				d.getDataDirectory(peer), d.getStatePath())
		}
		for _, path := range []string{d.getLogPath(peer), string(d.getPIDFile(peer))} {
			if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
				return err
			}
		}
	}
	return nil
}

// Add creates and starts more peers on the binary of version, waits until they
// are ready, and returns their names.
func (d *Devnet) Add(ctx context.Context, serverCount, clientCount int, version keyspace.Version) (names []string, err error) {
	if err := errors.Join(
		validateCount("--servers", serverCount, 0, maxPeerCount),
		validateCount("--clients", clientCount, 0, maxPeerCount),
		validateCount("--version", int(version), int(OldVersion), int(NewVersion)),
	); err != nil {
		return nil, usageError{err}
	}
	if serverCount+clientCount == 0 {
		return nil, newUsageError("--servers or --clients must be at least 1")
	}
	err = d.runLocked(ctx, func(current *state) error {
		previousCount := len(current.Peers)
		current.appendPeers(config.RoleServer, version, serverCount)
		current.appendPeers(config.RoleClient, version, clientCount)
		added := current.Peers[previousCount:]
		if err := d.createPeers(ctx, current, added, d.loadNetwork); err != nil {
			return err
		}
		names = getNames(added)
		return d.startAndWait(ctx, current, added)
	})
	return names, err
}

func (d *Devnet) loadNetwork() (*config.Network, error) {
	return config.LoadNetwork(d.getNetworkPath())
}
