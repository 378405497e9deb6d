// Package devnet runs a development network: one detached process for each
// peer and coordinator, on loopback, with all state in one directory.
//
// Both binaries link this package, so it must not import code of version 2.
package devnet

import (
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// DefaultReadyTimeout is the default of Devnet.ReadyTimeout.
const DefaultReadyTimeout = 2 * time.Minute

// Devnet is a handle on the directory of a development network. Any number of
// handles, in any number of processes, may use one directory at the same time.
type Devnet struct {
	// ReadyTimeout bounds each wait for started peers to become ready.
	ReadyTimeout time.Duration

	directory string
	progress  io.Writer
}

// New returns a handle on directory, which need not exist before Up. Progress
// messages and warnings are written to progress.
func New(directory string, progress io.Writer) (*Devnet, error) {
	if directory == "" {
		return nil, newUsageError("--dir is required")
	}
	absolutePath, err := filepath.Abs(directory)
	if err != nil {
		return nil, fmt.Errorf("resolve directory %q: %w", directory, err)
	}
	return &Devnet{ReadyTimeout: DefaultReadyTimeout, directory: absolutePath, progress: progress}, nil
}

// GetOperatorKeyPath returns the file of the key that signs operator commands.
func (d *Devnet) GetOperatorKeyPath() string { return filepath.Join(d.directory, "operator.key") }

func (d *Devnet) getNetworkPath() string { return filepath.Join(d.directory, config.NetworkFileName) }
func (d *Devnet) getStatePath() string   { return filepath.Join(d.directory, "devnet.json") }
func (d *Devnet) getPolicyPath() string  { return filepath.Join(d.directory, "run", "policy.json") }

func (d *Devnet) getDataDirectory(peer peerState) string {
	return filepath.Join(d.directory, "peers", peer.Name)
}

func (d *Devnet) getLogPath(peer peerState) string {
	return filepath.Join(d.directory, "logs", peer.Name+".log")
}

func (d *Devnet) getPIDFile(peer peerState) pidFile {
	return pidFile(filepath.Join(d.directory, "run", peer.Name+".pid"))
}

func (d *Devnet) printProgress(format string, arguments ...any) {
	fmt.Fprintf(d.progress, format+"\n", arguments...)
}

// usageError is an invalid argument.
type usageError struct{ error }

// ExitCode returns the exit code of a usage error.
func (usageError) ExitCode() int { return 2 }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}
