package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockPath opens a file or directory with flag and waits for an exclusive
// flock on it. The lock ends when every copy of the descriptor is closed.
func lockPath(ctx context.Context, path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := pollUntil(ctx, func() (bool, error) { return tryLock(file, syscall.LOCK_EX) }); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// tryLock takes a flock in mode LOCK_EX or LOCK_SH, unless that would block.
func tryLock(file *os.File, mode int) (isLocked bool, err error) {
	err = syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}
