package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// damagedSuffix follows the name of a directory that OpenOrReplace has replaced.
const damagedSuffix = ".damaged"

// ErrDamaged marks a database whose files are corrupt or lack a durable update.
// Opening it fails, and leaves the files as they are.
var ErrDamaged = errors.New("the files are damaged")

// errTruncated is an ErrDamaged for a database that is intact as of an earlier update.
var errTruncated = fmt.Errorf("%w: the latest durable updates are lost", ErrDamaged)

// classifyOpenError adds ErrDamaged to an error that the content of the files
// causes, as opposed to a lock, a permission or a lack of resources.
func classifyOpenError(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	// Pebble has no error values for a table of the wrong size or a missing manifest marker.
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") || strings.HasSuffix(err.Error(), "does not exist") {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// classifyBadBlock adds ErrDamaged to the error of a bad block.
func classifyBadBlock(fileSystem vfs.FS, err error) error {
	if !errors.Is(err, ErrDamaged) && isBadBlock(fileSystem, err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// OpenOrReplace is for a database that its replicas can restore. If open fails with
// ErrDamaged or at a bad block, it renames directory to NAME.damaged, in place of an
// earlier one, passes the cause to onDamage, and calls open again.
func OpenOrReplace[T any](fileSystem vfs.FS, directory string, onDamage func(error), open func() (T, error)) (T, error) {
	return openOrMove(fileSystem, directory, damagedSuffix, func(damage error) {
		onDamage(fmt.Errorf("%w; moved it to %s, which may be deleted", damage, directory+damagedSuffix))
	}, open)
}

// openOrMove is OpenOrReplace with the new name directory+suffix.
func openOrMove[T any](fileSystem vfs.FS, directory, suffix string, onDamage func(error), open func() (T, error)) (T, error) {
	opened, damage := open()
	if damage = classifyBadBlock(fileSystem, damage); !errors.Is(damage, ErrDamaged) {
		return opened, damage
	}
	if err := ReplaceDirectory(fileSystem, directory, directory+suffix); err != nil {
		return opened, errors.Join(damage, err)
	}
	onDamage(damage)
	return open()
}

func moveDamagedDirectory(fileSystem vfs.FS, directory string) error {
	return ReplaceDirectory(fileSystem, directory, directory+damagedSuffix)
}

// ReplaceDirectory deletes newPath, and durably renames oldPath to it.
func ReplaceDirectory(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.RemoveAll(newPath); err != nil {
		return err
	}
	return renameDirectory(fileSystem, oldPath, newPath)
}

func renameDirectory(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(fileSystem, fileSystem.PathDir(newPath))
}
