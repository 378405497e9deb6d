package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// The entries of a data directory, beside the files of package config.
const (
	lockName    = "lock"
	ownerName   = "owner.state"
	storeName   = "store"
	catalogName = "catalog"
	stateName   = "peer.state"
	raftName    = "raft"
	// revisionsName is a coordinator's.
	revisionsName = "revisions.state"
)

// ErrDirectoryInUse marks a data directory that another process has open.
var ErrDirectoryInUse = errors.New("in use by another process")

func getStoreDirectory(dataDirectory string, version keyspace.Version) string {
	return filepath.Join(dataDirectory, storeName, fmt.Sprintf("v%d", version))
}

// IsDirectoryUsed reports whether a process has started in a data directory.
func IsDirectoryUsed(directory string) (bool, error) {
	_, err := os.Stat(filepath.Join(directory, ownerName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// claimDirectory creates and locks a data directory, and checks that its data
// belongs to this peer and network.
func claimDirectory(directory string, id identity.PeerID, network identity.NetworkID) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("data directory %s is %w", directory, ErrDirectoryInUse)
	}
	if err := checkOwner(directory, fmt.Sprintf("peer %s of network %s", id, network)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkOwner refuses a replaced key or network file: the stored claims, votes
// and coverage hold only for the peer and network that wrote them.
func checkOwner(directory, owner string) error {
	previous, err := claimOwnerFile(disk.NewStateFile(filepath.Join(directory, ownerName)), owner)
	if err == nil && previous != "" && previous != owner {
		err = fmt.Errorf("data directory %s has the data of %s, not %s; restore its key and network file, or delete everything in it but %s, %s, %s and a provider's %s",
			directory, previous, owner, config.KeyFileName, config.NetworkFileName, config.PeerFileName, catalogName)
	}
	return err
}

// claimOwnerFile returns the owner that file names. If it names none, it saves owner.
func claimOwnerFile(file store.State, owner string) (previous string, err error) {
	saved, err := file.LoadState()
	if err == nil && saved == nil {
		err = file.SaveState([]byte(owner))
	}
	return string(saved), err
}
