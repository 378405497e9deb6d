package e2e

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
)

func runCheckedCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	result, err := workspace.Binaries.RunChecked(newCommandContext(t), devnet.NewVersion, arguments...)
	requireNoError(t, err)
	return strings.TrimSpace(result.Stdout)
}

func TestOnlyCoordinatorCorrectsItsAddressAndFoundsOneHistory(t *testing.T) {
	t.Parallel()
	// The open socket keeps other tests from its port, which the coordinator uses on another loopback address.
	unanswered, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	defer unanswered.Close()
	mistypedAddress := unanswered.LocalAddr().String()
	address := strings.Replace(mistypedAddress, "127.0.0.1", "127.0.0.37", 1)
	directory, restoredDirectory, operatorDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	networkPath := filepath.Join(directory, config.NetworkFileName)
	initArguments := []string{"init", "--role", "coordinator", "--listen", address, "--api", "127.0.0.1:0", "--data-dir"}
	id := runCheckedCommand(t, append(initArguments, directory)...)
	runCheckedCommand(t, "init", "network", "--development", "--output", networkPath, "--coordinator", id+"@"+address,
		"--operator", runCheckedCommand(t, "init", "--role", "operator", "--data-dir", operatorDirectory))
	startCoordinator := func(t *testing.T, directory string) (api string) {
		return startDaemon(t, apiPattern, workspace.Binaries.GetPath(devnet.NewVersion), "serve", "--data-dir", directory)
	}

	t.Run("mistyped address", func(t *testing.T) {
		api := startCoordinator(t, directory)
		runCheckedCommand(t, "status", "--api", api, "--wait", "1m")
		waitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(directory, "revisions.state"))
			return err
		})
		for _, listed := range []string{mistypedAddress, address} {
			runCheckedCommand(t, "network", "replace-coordinator", "--api", api, "--operator-key", filepath.Join(operatorDirectory, config.KeyFileName), id, id+"@"+listed)
		}
	})
	t.Run("wiped or restored", func(t *testing.T) {
		for _, name := range []string{"raft", "revisions.state", "owner.state"} {
			requireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
		}
		runCheckedCommand(t, append(initArguments, restoredDirectory, "--network", networkPath, "--identity", filepath.Join(directory, config.KeyFileName))...)
		for name, directory := range map[string]string{"wiped": directory, "restored": restoredDirectory} {
			t.Run(name, func(t *testing.T) {
				checkExit(t, runCommand(t, devnet.NewVersion, "status", "--api", startCoordinator(t, directory), "--wait", "6s"), 4, "")
			})
		}
	})
}
