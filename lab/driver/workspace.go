package driver

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/wayfern/wayfern/internal/devnet"
)

// watchdogScript waits for the end of its input, stops every network of the
// workspace $1 with the binary $2, and deletes the workspace unless $3 is true.
// If a network cannot be stopped, its files stay so that the user can retry.
const watchdogScript = `
cat >/dev/null
exit_code=0
for directory in "$1"/network-*; do
	if [ -d "$directory/run" ]; then "$2" devnet down --dir "$directory" >>"$1/watchdog.log" 2>&1 || exit_code=1; fi
done
if [ "$exit_code" = 0 ] && [ "$3" != true ]; then rm -rf "$1"; fi
exit "$exit_code"
`

// Workspace is a temporary directory for networks. The peers of a network are
// detached, so a watchdog process stops them when this process calls Close or
// ends in any other way, including SIGKILL and the timeout of "go test".
type Workspace struct {
	Directory string
	Binaries  Binaries

	watchdog *exec.Cmd
	pipe     io.Closer
}

// NewWorkspace creates a workspace. If binaries is empty, the caller must put
// the binaries in Workspace.Binaries. With shouldKeep, the files are not deleted.
func NewWorkspace(binaries Binaries, shouldKeep bool) (*Workspace, error) {
	directory, err := os.MkdirTemp("", "wayfern-")
	if err != nil {
		return nil, err
	}
	if binaries == "" {
		binaries = Binaries(filepath.Join(directory, "bin"))
	}
	watchdog := exec.Command("sh", "-c", watchdogScript, "watchdog", directory, binaries.GetPath(devnet.NewVersion), fmt.Sprint(shouldKeep))
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Out of reach of Ctrl-C.
	pipe, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the watchdog: %w", err), os.Remove(directory))
	}
	return &Workspace{Directory: directory, Binaries: binaries, watchdog: watchdog, pipe: pipe}, nil
}

// NewNetwork returns an empty directory for "devnet up".
func (w *Workspace) NewNetwork() (Network, error) {
	directory, err := os.MkdirTemp(w.Directory, "network-")
	return Network{Binaries: w.Binaries, Directory: directory}, err
}

// Close stops all networks and deletes the workspace.
func (w *Workspace) Close() error {
	if err := errors.Join(w.pipe.Close(), w.watchdog.Wait()); err != nil {
		return fmt.Errorf("stop the networks in %s (see watchdog.log there): %w", w.Directory, err)
	}
	return nil
}
