// Package driver runs the wayfern binaries as a user would and checks their
// answers. The demo and the end-to-end tests share it.
package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// cancelTimeout is how long a canceled command may clean up before SIGKILL, and
// how long its output pipes may outlive it.
const cancelTimeout = 15 * time.Second

// Binaries is the directory that holds wayfern and wayfern-v1.
type Binaries string

// Result is a command that ran to its end.
type Result struct {
	Arguments []string
	ExitCode  int
	Stdout    string
	Stderr    string
	Duration  time.Duration
}

func (r Result) String() string {
	return fmt.Sprintf("%q exited with code %d\nstdout: %s\nstderr: %s",
		strings.Join(r.Arguments, " "), r.ExitCode, strings.TrimSpace(r.Stdout), strings.TrimSpace(r.Stderr))
}

// GetPath returns the path of the binary of version.
func (b Binaries) GetPath(version keyspace.Version) string {
	return filepath.Join(string(b), devnet.GetBinaryName(version))
}

// Run runs the binary of version. A nonzero exit code is not an error.
func (b Binaries) Run(ctx context.Context, version keyspace.Version, arguments ...string) (Result, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, b.GetPath(version), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = cancelTimeout
	startTime := time.Now()
	err := command.Run()
	result := Result{
		Arguments: append([]string{devnet.GetBinaryName(version)}, arguments...),
		ExitCode:  command.ProcessState.ExitCode(),
		Stdout:    stdout.String(),
		Stderr:    stderr.String(),
		Duration:  time.Since(startTime),
	}
	if ctx.Err() != nil {
		return result, fmt.Errorf("%w: %v", context.Cause(ctx), result)
	}
	if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = nil
	}
	return result, err
}

// RunChecked is Run, with an error for a nonzero exit code.
func (b Binaries) RunChecked(ctx context.Context, version keyspace.Version, arguments ...string) (Result, error) {
	result, err := b.Run(ctx, version, arguments...)
	if err == nil && result.ExitCode != 0 {
		err = errors.New(result.String())
	}
	return result, err
}
