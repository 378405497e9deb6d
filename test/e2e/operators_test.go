package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
)

func TestOperatorsChangeBySignedCommandsAndAnOnCallKeyOnlyDeclaresCrashes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --clients 1 --upgraded 1 --hold")
	client, founderKey := network.getPeers(roleClient)[0], network.getStatus().OperatorKey
	createKey := func() (id, path string) {
		directory := t.TempDir()
		return runCheckedCommand(t, "init", "--role", "operator", "--data-dir", directory), filepath.Join(directory, config.KeyFileName)
	}
	onCall, onCallKey := createKey()
	successor, successorKey := createKey()
	loaded, err := config.LoadKey(founderKey)
	requireNoError(t, err)
	founder := loaded.ID().String()
	sign := func(keyPath string, exitCode int, message string, arguments ...string) {
		t.Helper()
		checkExit(t, runCommand(t, newVersion, slices.Concat(arguments, []string{"--api", client.API, "--operator-key", keyPath})...), exitCode, message)
	}
	checkKeys := func(expected string) {
		t.Helper()
		if actual := strings.Join(strings.Fields(runCheckedCommand(t, "network", "operators", "--api", client.API)), " "); actual != "KEY ROLE "+expected {
			t.Errorf("the keys are %q, expected %q", actual, expected)
		}
	}

	sign(onCallKey, 1, "is not an operator", "membership", "declare-crashed", "--yes")
	sign(founderKey, 2, "argument", "network", "add-operator", "nonsense")
	sign(founderKey, 2, "", "network", "add-operator")
	sign(founderKey, 2, "unknown parameter", "network", "set", "add_operator="+successor)
	sign(founderKey, 1, "neither an operator", "network", "remove-operator", successor)
	sign(founderKey, 0, "", "network", "remove-operator", "--force", successor)
	sign(founderKey, 1, "its own role", "network", "add-operator", "--on-call", founder)
	for range 2 {
		sign(founderKey, 0, "", "network", "add-operator", "--on-call", onCall, onCall)
		sign(founderKey, 0, "", "network", "add-operator", successor)
		sign(successorKey, 0, "", "migration", "blockers") // before most servers have renewed
	}
	checkKeys(founder + " operator " + successor + " operator " + onCall + " on-call")

	sign(onCallKey, 0, "", "membership", "declare-crashed", "--yes")
	for _, arguments := range []string{"membership waive --yes", "migration resume", "network set dwell=1s", "network add-operator " + onCall, "certificate revoke --owner a --yes"} {
		sign(onCallKey, 1, "on-call key", strings.Fields(arguments)...)
	}
	sign(onCallKey, 1, "is not an operator", "migration", "blockers")

	for range 2 {
		sign(successorKey, 0, "", "network", "remove-operator", founder)
	}
	all := network.getStatus().Peers
	network.killPeers(all...)
	network.runDevnet("start", all.Names()...)
	checkKeys(successor + " operator " + onCall + " on-call")
	sign(founderKey, 1, "has removed it", "migration", "hold")
	sign(founderKey, 1, "is not an operator", "migration", "blockers")
	sign(successorKey, 0, "", "migration", "blockers") // no server's file lists it
	if file := runCheckedCommand(t, "network", "show", "--api", client.API); !strings.Contains(file, successor) || strings.Contains(file, founder) || strings.Contains(file, onCall) {
		t.Errorf("expected only operator %s in the file:\n%s", successor, file)
	}
	sign(successorKey, 0, "", "network", "remove-operator", onCall)
	sign(onCallKey, 1, "has removed it", "membership", "declare-crashed", "--yes")
}
