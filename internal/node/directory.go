package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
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
)

// ErrDirectoryInUse marks a data directory that another process has open.
var ErrDirectoryInUse = errors.New("in use by another process")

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
	file := disk.NewStateFile(filepath.Join(directory, ownerName))
	saved, err := file.LoadState()
	switch {
	case err != nil:
		return err
	case saved == nil:
		return file.SaveState([]byte(owner))
	case string(saved) != owner:
		return fmt.Errorf("data directory %s has the data of %s, not %s; restore its key and network file, or delete everything in it but %s, %s and %s",
			directory, saved, owner, config.KeyFileName, config.NetworkFileName, config.PeerFileName)
	}
	return nil
}
