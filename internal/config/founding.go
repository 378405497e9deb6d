package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// FoundingFileName is an empty file that lets a coordinator take part in founding a network.
// Without it, a key from a backup would look like that of a new network.
const FoundingFileName = "founding.allowed"

// AllowFounding creates FoundingFileName in the data directory of a key that has just been generated.
func AllowFounding(directory string) error {
	path := filepath.Join(directory, FoundingFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return syncFile(path)
}

// IsFoundingAllowed reports whether directory has FoundingFileName.
func IsFoundingAllowed(directory string) (bool, error) {
	_, err := os.Stat(filepath.Join(directory, FoundingFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ForbidFounding removes FoundingFileName durably.
func ForbidFounding(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, FoundingFileName)); err != nil {
		return err
	}
	return syncFile(directory)
}
