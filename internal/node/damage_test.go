package node_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// waitUntil polls isDone, and fails the test after nodetest.ReadyTimeout.
func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(nodetest.ReadyTimeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestCatalogRestoredWithoutItsKeyIsRefusedUntilAdopted(t *testing.T) {
	t.Parallel()
	network, multihashes := nodetest.StartForTest(t), newMultihashes("content", 3)
	original, restored := newConfig(t, network.Config, config.RoleClient), newConfig(t, network.Config, config.RoleClient)
	original.Settings.ProviderAddresses = []string{"/dns4/provider.example/tcp/443"}
	restored.Settings = original.Settings
	provider := startNode(t, original)
	provideAll(t, provider, multihashes)
	closeNode(t, provider)
	catalog := filepath.Join(restored.DataDirectory, "catalog")
	storetest.RequireNoError(t, os.CopyFS(catalog, os.DirFS(filepath.Join(original.DataDirectory, "catalog"))))
	if _, err := node.Start(restored); err == nil || !strings.Contains(err.Error(), "belongs to peer "+original.Key.ID().String()) {
		t.Fatalf("Start with another peer's catalog returned %v", err)
	}
	storetest.RequireNoError(t, os.Remove(filepath.Join(catalog, "owner.state")))
	reader := startNode(t, restored)
	for _, multihash := range multihashes {
		waitUntil(t, "both ids provide the content", func() bool {
			result, err := reader.Find(t.Context(), multihash, lookup.Options{})
			return err == nil && len(result.Providers) == 2
		})
	}
}

func TestServerThatLostWritesRejoinsAndCatchesUp(t *testing.T) {
	t.Parallel()
	network, multihashes := nodetest.StartForTest(t), newMultihashes("content", 50)
	c := newConfig(t, network.Config, config.RoleServer)
	server := startNode(t, c)
	waitUntilWhole := func(server *node.Node, entryCount int) {
		waitUntil(t, "the server is ready and has every record", func() bool {
			status, err := server.GetStatus(t.Context())
			return err == nil && status.IsReady && status.Keyspaces[0].EntryCount == entryCount
		})
	}
	waitUntilWhole(server, 0)
	provideAll(t, startNode(t, newConfig(t, network.Config, config.RoleClient)), multihashes)
	waitUntilWhole(server, len(multihashes))
	closeNode(t, server)
	logs, err := filepath.Glob(filepath.Join(c.DataDirectory, "store", "v1", "*.log"))
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, os.Truncate(logs[0], 500))
	var output bytes.Buffer
	c.Logger = slog.New(slog.NewTextHandler(&output, nil))
	server = startNode(t, c)
	waitUntilWhole(server, len(multihashes))
	if closeNode(t, server); !strings.Contains(output.String(), "the latest durable updates are lost") {
		t.Errorf("the log does not report the loss:\n%s", &output)
	}
}
