package devnet

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

func startSleeper(t *testing.T) pidFile {
	t.Helper()
	directory := t.TempDir()
	process := pidFile(filepath.Join(directory, "pid"))
	if err := process.startProcess(t.Context(), filepath.Join(directory, "log"), "sleep", "600"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.sendSignal(syscall.SIGKILL) })
	return process
}

func TestPIDFileFollowsProcess(t *testing.T) {
	process := startSleeper(t)
	pid := process.getPID()
	if pid == 0 {
		t.Fatal("getPID = 0 for a running process")
	}
	if groupID, err := syscall.Getpgid(pid); err != nil || groupID != pid {
		t.Errorf("process %d has process group %d (error %v), expected its own", pid, groupID, err)
	}
	if err := process.sendSignal(syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if !process.waitForExit(testTimeout) {
		t.Errorf("getPID = %d after SIGKILL, expected 0", process.getPID())
	}
}

func TestStalePIDIsNotSignaled(t *testing.T) {
	unrelated := exec.Command("sleep", "600")
	if err := unrelated.Start(); err != nil {
		t.Fatal(err)
	}
	process := pidFile(filepath.Join(t.TempDir(), "pid"))
	if err := os.WriteFile(string(process), fmt.Appendln(nil, unrelated.Process.Pid), 0o600); err != nil {
		t.Error(err)
	}
	if pid := process.getPID(); pid != 0 {
		t.Errorf("getPID = %d for a reused process id, expected 0", pid)
	}
	if err := process.sendSignal(syscall.SIGKILL); err != nil {
		t.Error(err)
	}
	_ = unrelated.Process.Signal(syscall.SIGTERM)
	_ = unrelated.Wait()
	if signal := unrelated.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGTERM {
		t.Errorf("the unrelated process ended by signal %q, expected the test's own SIGTERM", signal)
	}
}

func TestProcessDoesNotInheritPipes(t *testing.T) {
	var descriptors [2]int
	if err := syscall.Pipe(descriptors[:]); err != nil { // Inheritable, unlike os.Pipe.
		t.Fatal(err)
	}
	if err := syscall.SetNonblock(descriptors[0], true); err != nil {
		t.Fatal(err)
	}
	reader := os.NewFile(uintptr(descriptors[0]), "pipe")
	defer reader.Close()
	startSleeper(t)
	_ = syscall.Close(descriptors[1])
	if err := reader.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("the pipe is still open in the started process: %v", err)
	}
}
