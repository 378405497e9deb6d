package coordinator

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/coordinator/consensus"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// restoredSuffix follows the name of a copied log that RecoverStorage has set aside. The
// log is kept because a majority of such copies may be all that is left of a network.
const restoredSuffix = ".restored"

// hasLog reports whether directory exists and has a snapshot or an entry. It ignores the marker.
func hasLog(fileSystem vfs.FS, directory string) (bool, error) {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	storage, err := openStorage(disk.OpenDatabase(fileSystem, directory, storageContent))
	if err != nil {
		return false, err
	}
	isPresent, err := consensus.HasLog(storage)
	return isPresent, errors.Join(err, storage.Close())
}

// setCopyAside removes directory. Its log, if it has one, replaces any that was set aside before.
func setCopyAside(fileSystem vfs.FS, directory string) error {
	isPresent, err := hasLog(fileSystem, directory)
	switch {
	case err != nil:
		return err
	case isPresent:
		return disk.ReplaceDirectory(fileSystem, directory, directory+restoredSuffix)
	}
	return fileSystem.RemoveAll(directory)
}

// AcceptCopy makes the closed log in directory count as the original. If a start has set
// the copy aside, and no leader has sent a log since, it puts the copy back first.
func AcceptCopy(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory + restoredSuffix); err == nil {
		isPresent, err := hasLog(fileSystem, directory)
		if err == nil && !isPresent {
			err = disk.ReplaceDirectory(fileSystem, directory+restoredSuffix, directory)
		}
		if err != nil {
			return err
		}
	}
	return disk.AcceptCopy(fileSystem, directory)
}
