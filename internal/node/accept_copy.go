package node

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// AcceptCopy makes a copied data directory of peer id count as the original, so that the next
// start trusts it. The caller asserts that the original has not run since the copy was made.
// It fails with ErrDirectoryInUse.
func AcceptCopy(directory string, id identity.PeerID, network identity.NetworkID) error {
	lock, err := claimDirectory(directory, id, network)
	if err != nil {
		return err
	}
	errs := []error{coordinator.AcceptCopy(vfs.Default, filepath.Join(directory, raftName)), disk.AcceptCopy(vfs.Default, filepath.Join(directory, catalogName))}
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		errs = append(errs, disk.AcceptCopy(vfs.Default, getStoreDirectory(directory, version)))
	}
	return errors.Join(append(errs, lock.Close())...)
}
