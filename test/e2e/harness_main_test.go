package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/driver"
)

const (
	oldVersion = devnet.OldVersion
	newVersion = devnet.NewVersion

	roleServer      = config.RoleServer
	roleClient      = config.RoleClient
	roleCoordinator = config.RoleCoordinator
)

// The timeouts only detect a hang; they are not speed limits.
const (
	commandTimeout   = 5 * time.Minute
	conditionTimeout = 2 * time.Minute
	findTimeout      = 30 * time.Second
	pollInterval     = 100 * time.Millisecond
)

var (
	shouldKeepFiles = os.Getenv("WAYFERN_E2E_KEEP") != ""
	// workspace holds the binaries and every network. Its watchdog stops the
	// networks even if the test binary panics, times out or is killed.
	workspace *driver.Workspace
)

func TestMain(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (exitCode int, err error) {
	prebuilt := driver.Binaries(os.Getenv("WAYFERN_E2E_BINARIES"))
	if workspace, err = driver.NewWorkspace(prebuilt, shouldKeepFiles); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, workspace.Close()) }()
	if prebuilt != "" {
		return m.Run(), nil
	}
	build := exec.Command("go", "build", "-o", string(workspace.Binaries)+"/", "../../cmd/wayfern", "../../cmd/wayfern-v1")
	if output, err := build.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("build the binaries: %w\n%s", err, output)
	}
	return m.Run(), nil
}

// newCommandContext returns a context that ends with the test or after commandTimeout.
func newCommandContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runCommand runs the binary of version and returns its result for any exit code.
func runCommand(t *testing.T, version keyspace.Version, arguments ...string) driver.Result {
	t.Helper()
	result, err := workspace.Binaries.Run(newCommandContext(t), version, arguments...)
	requireNoError(t, err)
	return result
}

// checkExit reports an error unless result has exitCode, and has message but no
// stack trace on standard error. A Go panic also exits with code 2.
func checkExit(t *testing.T, result driver.Result, exitCode int, message string) {
	t.Helper()
	if result.ExitCode != exitCode || !strings.Contains(result.Stderr, message) || stackTracePattern.MatchString(result.Stderr) {
		t.Errorf("expected exit code %d and the message %q: %v", exitCode, message, result)
	}
}

// waitUntil polls check until it returns nil, and fails the test with its last
// error after conditionTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", conditionTimeout, err)
		}
	}
}

// newCID returns the CID of random content.
func newCID() string { return driver.ComputeCID([]byte(rand.Text())) }

func newCIDs(count int) []string {
	cids := make([]string, count)
	for index := range cids {
		cids[index] = newCID()
	}
	return cids
}
