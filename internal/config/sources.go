package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wayfern/wayfern/internal/identity"
)

// temporaryKeyPrefix starts the name of a key that is being written.
const temporaryKeyPrefix = KeyFileName + ".new-"

// Sources says where the configuration of a process is. The paths of a container are outside its data directory.
type Sources struct {
	Directory string
	// KeyPath, if not empty, replaces KeyFileName. The key is never copied.
	KeyPath string
	// NetworkPath, if not empty, replaces NetworkFileName, and makes PeerFileName optional.
	NetworkPath string
}

// GetKeyPath returns the path of the key.
func (s Sources) GetKeyPath() string {
	return cmp.Or(s.KeyPath, filepath.Join(s.Directory, KeyFileName))
}

// GetNetworkPath returns the path of the network file.
func (s Sources) GetNetworkPath() string {
	return cmp.Or(s.NetworkPath, filepath.Join(s.Directory, NetworkFileName))
}

// Load reads the configuration files. It makes them durable, since they may
// just have been copied or edited, and the saved data is useless without them.
func (s Sources) Load(overrides ...Override) (key identity.Key, network *Network, settings Peer, err error) {
	if key, err = LoadKey(s.GetKeyPath()); errors.Is(err, fs.ErrNotExist) && s.KeyPath == "" {
		err = fmt.Errorf("data directory %s is not initialized; run the init command: %w", s.Directory, err)
	}
	if err != nil {
		return key, nil, settings, err
	}
	if network, settings, err = s.LoadWithoutKey(overrides...); err == nil {
		for _, path := range []string{s.Directory, s.GetKeyPath(), s.GetNetworkPath(), filepath.Join(s.Directory, PeerFileName)} {
			_ = syncFile(path) // they may be on a read-only file system
		}
	}
	return key, network, settings, err
}

// LoadWithoutKey changes nothing on disk.
func (s Sources) LoadWithoutKey(overrides ...Override) (network *Network, settings Peer, err error) {
	if network, err = LoadNetwork(s.GetNetworkPath()); errors.Is(err, fs.ErrNotExist) && s.NetworkPath == "" {
		err = fmt.Errorf("copy the network file into data directory %s: %w", s.Directory, err)
	}
	if err != nil {
		return nil, settings, err
	}
	if settings, err = LoadPeer(filepath.Join(s.Directory, PeerFileName), overrides...); errors.Is(err, fs.ErrNotExist) && s.NetworkPath != "" {
		settings = NewPeer(RoleServer)
		if err = settings.ApplyOverrides(overrides); err == nil {
			err = settings.Validate()
		}
	}
	return network, settings, err
}

// CreateKeyUnlessPresent gives the existing directory a random key. A crash leaves
// a whole key or none, and of concurrent calls all end with the same one.
func CreateKeyUnlessPresent(directory string) error {
	path := filepath.Join(directory, KeyFileName)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		temporaryPath := filepath.Join(directory, temporaryKeyPrefix+rand.Text())
		createErr := SaveKey(temporaryPath, identity.GenerateKey())
		if createErr == nil {
			createErr = os.Link(temporaryPath, path)
		}
		if _, err := os.Lstat(path); err != nil { // otherwise a concurrent call has created it
			return errors.Join(createErr, os.RemoveAll(temporaryPath))
		}
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryKeyPrefix) {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // a concurrent call may have been first
		}
	}
	return errors.Join(err, syncFile(path))
}
