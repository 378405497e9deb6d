package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// The store is so large that the server has started before it reads the corrupt block.
func TestRunningServerRepairsItsDamagedStore(t *testing.T) {
	const entryCount = 70_000
	network := startNetwork(t, "--servers 8 --clients 1 --upgraded 0 --upgraded-clients 0")
	server, listPath := network.getPeers(config.RoleServer)[0], filepath.Join(t.TempDir(), "list")
	requireNoError(t, os.WriteFile(listPath, []byte(strings.Join(newCIDs(entryCount), "\n")), 0o600))
	checkExit(t, runCommand(t, keyspace.BaseVersion, "provide", "--api", network.getPeers(config.RoleClient)[0].API, "--timeout", "1m", "--from-file", listPath), 0, "")
	checkEntryCount := func() error {
		if count := countEntries(t, keyspace.BaseVersion, server); count != entryCount {
			return fmt.Errorf("%s has %d entries, expected %d", server.Name, count, entryCount)
		}
		return nil
	}
	waitUntil(t, checkEntryCount)
	network.killPeers(server)

	var largestPath string
	tables := readFiles(t, getStoreDirectory(server, keyspace.BaseVersion))
	for path, data := range tables {
		if strings.HasSuffix(path, ".sst") && len(data) > len(tables[largestPath]) {
			largestPath = path
		}
	}
	tables[largestPath][len(tables[largestPath])/2] ^= 1
	requireNoError(t, os.WriteFile(largestPath, tables[largestPath], 0o600))
	network.runDevnet("start", server.Name)
	waitUntil(t, func() error {
		if _, err := os.Stat(getStoreDirectory(server, keyspace.BaseVersion) + ".damaged"); err != nil {
			return err
		}
		_, err := server.NewClient().GetStatus(newCommandContext(t))
		return err
	})
	network.waitUntilStable()
	waitUntil(t, checkEntryCount)
}
