package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/identity"
)

// The configuration files of a data directory.
const (
	KeyFileName     = "identity.key"
	NetworkFileName = "network.toml"
	PeerFileName    = "config.toml"
)

// InitDirectory creates a data directory with its configuration files. It
// changes nothing in a directory that has a key. network is nil if the network
// file does not exist yet, as when its coordinators are being created.
func InitDirectory(directory string, key identity.Key, network *Network, settings Peer) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	keyPath := filepath.Join(directory, KeyFileName)
	if _, err := os.Lstat(keyPath); err == nil {
		return fmt.Errorf("data directory %s is already initialized: %s: %w", directory, KeyFileName, fs.ErrExist)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := syncFile(directory); err != nil {
		return err
	}
	if network != nil {
		if err := SaveNetwork(filepath.Join(directory, NetworkFileName), network); err != nil {
			return err
		}
	}
	if err := SavePeer(filepath.Join(directory, PeerFileName), settings); err != nil {
		return err
	}
	// The key is last, so that an interrupted call can be repeated.
	return SaveKey(keyPath, key)
}

// LoadDirectory reads the configuration files of a data directory. It makes them durable,
// since they may just have been copied or edited, and the saved data is useless without them.
func LoadDirectory(directory string, overrides ...Override) (key identity.Key, network *Network, settings Peer, err error) {
	if key, err = LoadKey(filepath.Join(directory, KeyFileName)); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("data directory %s is not initialized; run the init command: %w", directory, err)
	}
	if err != nil {
		return key, nil, settings, err
	}
	if network, err = LoadNetwork(filepath.Join(directory, NetworkFileName)); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("copy the network file into data directory %s: %w", directory, err)
	}
	if err != nil {
		return key, nil, settings, err
	}
	for _, name := range []string{".", KeyFileName, NetworkFileName, PeerFileName} {
		_ = syncFile(filepath.Join(directory, name)) // they may be on a read-only file system
	}
	settings, err = LoadPeer(filepath.Join(directory, PeerFileName), overrides...)
	return key, network, settings, err
}
