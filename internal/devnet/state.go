package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// The software versions of the two binaries.
const (
	OldVersion = keyspace.BaseVersion
	NewVersion = keyspace.BaseVersion + 1
)

// peerState is what the state file records about a peer or coordinator.
type peerState struct {
	Name    string           `json:"name"`
	Role    config.Role      `json:"role"`
	Version keyspace.Version `json:"version"`
	ID      identity.PeerID  `json:"peer_id"`
	// Port is both the UDP port of the protocol and the TCP port of the API.
	Port uint16 `json:"port"`
}

func (p peerState) getAddress() netip.AddrPort { return getLoopbackAddress(p.Port) }
func (p peerState) getAPIURL() string          { return "http://" + p.getAddress().String() }

// state is the content of the state file. It is replaced atomically, so it can
// be read without the directory's lock.
type state struct {
	Peers []peerState `json:"peers"`
}

// errNoDevnet means that a directory has no state file.
var errNoDevnet = errors.New(`no development network (create one with "devnet up")`)

func (d *Devnet) newMissingError() error {
	return usageError{fmt.Errorf("directory %s has %w", d.directory, errNoDevnet)}
}

func (d *Devnet) loadState() (*state, error) {
	data, err := os.ReadFile(d.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, d.newMissingError()
	} else if err != nil {
		return nil, err
	}
	current := &state{}
	if err := json.Unmarshal(data, current); err != nil {
		return nil, fmt.Errorf("parse %s: %w", d.getStatePath(), err)
	}
	for _, peer := range current.Peers {
		if !filepath.IsLocal(peer.Name) || binaryNames[peer.Version] == "" || peer.Port == 0 {
			return nil, fmt.Errorf("%s has an invalid peer: name %q, version %d, port %d",
				d.getStatePath(), peer.Name, peer.Version, peer.Port)
		}
	}
	return current, nil
}

// saveState must be called with the directory locked.
func (d *Devnet) saveState(current *state) error {
	data, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(d.getStatePath(), append(data, '\n'))
}

// runLocked calls operation with the current state, while no other command can
// change that state or start or stop a peer.
func (d *Devnet) runLocked(ctx context.Context, operation func(*state) error) error {
	lock, err := lockPath(ctx, d.directory, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return d.newMissingError()
	} else if err != nil {
		return err
	}
	defer lock.Close()
	current, err := d.loadState()
	if err != nil {
		return err
	}
	return operation(current)
}

// selectByName returns the named peers, each once.
func (s *state) selectByName(names []string) ([]peerState, error) {
	for _, name := range names {
		if !slices.ContainsFunc(s.Peers, func(peer peerState) bool { return peer.Name == name }) {
			return nil, newUsageError(`no peer is named %q ("devnet status" lists the names)`, name)
		}
	}
	return filterPeers(s.Peers, func(peer peerState) bool { return slices.Contains(names, peer.Name) }), nil
}

func filterPeers(peers []peerState, isIncluded func(peerState) bool) []peerState {
	return slices.DeleteFunc(slices.Clone(peers), func(peer peerState) bool { return !isIncluded(peer) })
}

func filterByRole(peers []peerState, roles ...config.Role) []peerState {
	return filterPeers(peers, func(peer peerState) bool { return slices.Contains(roles, peer.Role) })
}

func excludePeers(peers, excluded []peerState) []peerState {
	return filterPeers(peers, func(peer peerState) bool { return !slices.Contains(excluded, peer) })
}

func getNames(peers []peerState) []string {
	names := make([]string, len(peers))
	for index, peer := range peers {
		names[index] = peer.Name
	}
	return names
}

// replaceFile writes data to path so that readers see the old or the new content.
func replaceFile(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
