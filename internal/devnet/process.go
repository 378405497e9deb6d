package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// pidFile is the path of a file that holds a process id. The process inherits
// an exclusive flock on the file, which the kernel releases when it exits. So
// the id is trusted only while the file is locked: neither a zombie nor a later
// process with the same id passes for the peer.
type pidFile string

// getPID returns the id of the process, or 0 if it is not running.
func (path pidFile) getPID() int {
	file, err := os.Open(string(path))
	if err != nil {
		return 0
	}
	defer file.Close()
	// Reading before the lock test could return the id of the previous process.
	if isUnlocked, err := tryLock(file, syscall.LOCK_SH); isUnlocked || err != nil {
		return 0
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return 0
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil || pid <= 1 {
		return 0
	}
	return pid
}

func (path pidFile) isRunning() bool { return path.getPID() != 0 }

// sendSignal signals the process if it is running.
func (path pidFile) sendSignal(signal syscall.Signal) error {
	pid := path.getPID()
	if pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %d to process %d: %w", signal, pid, err)
	}
	return nil
}

// waitForExit reports whether the process exited within timeout.
func (path pidFile) waitForExit(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return pollUntil(ctx, func() (bool, error) { return !path.isRunning(), nil }) == nil
}

// startProcess runs binary in a session of its own, with its output appended to
// logPath. The previous process of this file must have exited.
func (path pidFile) startProcess(ctx context.Context, logPath, binary string, arguments ...string) error {
	// A new file, so that the previous id is never visible under the new lock.
	if err := os.Remove(string(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lock, err := lockPath(ctx, string(path), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer lock.Close()
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()

	if binary, err = exec.LookPath(binary); err != nil {
		return err
	}
	markDescriptorsCloseOnExec()
	// The child writes its id too, because this process may be killed before it does.
	command := exec.Command("/bin/sh", append([]string{"-c", `echo $$ >&3 && exec "$0" "$@"`, binary}, arguments...)...)
	command.Dir = "/"
	command.Env = slices.DeleteFunc(os.Environ(), isPeerSpecificVariable)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	if _, err = lock.WriteAt(fmt.Appendln(nil, command.Process.Pid), 0); err != nil {
		err = errors.Join(err, command.Process.Kill())
	}
	go func() { _ = command.Wait() }() // Reaps the child if this process outlives it.
	return err
}

// isPeerSpecificVariable reports whether an entry of the environment would give
// every peer the same role or address. Users export WAYFERN_API for the commands.
func isPeerSpecificVariable(entry string) bool {
	overrides, _ := config.ParseEnvironment([]string{entry})
	return len(overrides) > 0 && slices.Contains([]string{"role", "listen", "advertise", "api"}, overrides[0].Setting.Key)
}

// markDescriptorsCloseOnExec keeps the descriptors that this process inherited
// from reaching a peer. A caller that waits for the end of such a pipe would
// otherwise block until the network stops.
func markDescriptorsCloseOnExec() {
	entries, _ := os.ReadDir("/dev/fd") // Without /dev/fd they cannot be listed.
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil && descriptor > syscall.Stderr {
			syscall.CloseOnExec(descriptor)
		}
	}
}
