package config

import (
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

// LoadDirectory is Sources.Load for a data directory that has all its files.
func LoadDirectory(directory string, overrides ...Override) (identity.Key, *Network, Peer, error) {
	return Sources{Directory: directory}.Load(overrides...)
}
