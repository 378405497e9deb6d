package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/internal/backup/backuptest"
)

func TestOldSoftwareIsToldHowToRestoreInNewOnly(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --clients 1 --coordinators 1 --new-only")
	network.runOperatorCommand("migration", "hold") // the old client would cause a step back
	network.waitForPhase("new-only")
	provider, id, path := network.addPeers(roleClient, oldVersion, 1)[0], newCID(), filepath.Join(t.TempDir(), "backup")
	provideCIDs(t, provider, id)
	expectOutput(t, provider, 0, "", "provide", "backup", path)
	backuptest.EditFileHeader(t, path, backuptest.BackdateByAYear)
	network.killPeers(provider)
	requireNoError(t, os.RemoveAll(filepath.Join(provider.DataDirectory, "catalog")))
	checkExit(t, runCommand(t, oldVersion, "provide", "restore", "--data-dir", provider.DataDirectory, path), 5, "restore with wayfern")
	checkExit(t, runCommand(t, newVersion, "provide", "restore", "--data-dir", provider.DataDirectory, path), 0, "restored 1 ids")
	network.runDevnet("start", provider.Name)
	if count := getPeerStatus(t, provider).ProvidedCount; count != 1 {
		t.Errorf("the old software provides %d ids, expected 1", count)
	}
	provideCIDs(t, provider, id)
}
