package devnet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/keyspace"
)

var binaryNames = map[keyspace.Version]string{OldVersion: "wayfern-v1", NewVersion: "wayfern"}

// GetBinaryName returns the file name of the binary of version.
func GetBinaryName(version keyspace.Version) string { return binaryNames[version] }

// findBinary returns the absolute path of the binary of version: beside the
// running executable, or else on PATH.
func findBinary(version keyspace.Version) (string, error) {
	name := binaryNames[version]
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), name)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf(`%s is neither beside this executable nor on PATH (build both binaries with "make build"): %w`, name, err)
	}
	return filepath.Abs(path)
}
