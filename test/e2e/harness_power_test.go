package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// removeVolatileWatermarks deletes what a reboot would of killed peers, so that servers verify their stores at the next start.
func removeVolatileWatermarks(t testing.TB, peers ...devnet.Peer) {
	t.Helper()
	directory := disk.PrepareVolatileDirectory()
	if directory == "" {
		return
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, _ := os.ReadFile(path) // another process may have removed its file; this one ends with the path of its store
		for _, peer := range peers {
			if strings.Contains(string(content), peer.DataDirectory+string(filepath.Separator)) {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}
