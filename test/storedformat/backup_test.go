package storedformat

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func checkGroups(t *testing.T, provider *node.Node) {
	t.Helper()
	expected := []store.GroupSize{{Name: "first", Count: 5}, {Name: "second", Count: 7}}
	for groups, err := range provider.ListGroups(t.Context()) {
		if err != nil || !slices.Equal(groups, expected) {
			t.Errorf("the groups are %v with error %v, expected %v", groups, err, expected)
		}
	}
}

// The backups precede all withdrawals, of which the servers have those that were not pending.
func TestReleasedBackupIsRestoredWhole(t *testing.T) {
	f := extractFixture(t, releaseArchives["6739bd8b"])
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.ReadyTimeout)
	defer cancel()
	for _, name := range providerNames {
		peerConfig := f.loadPeerConfig(t, name)
		storetest.RequireNoError(t, os.RemoveAll(filepath.Join(peerConfig.DataDirectory, "catalog")))
		file, err := os.Open(f.getBackupPath(name))
		storetest.RequireNoError(t, err)
		result, err := node.RestoreCatalog(ctx, peerConfig, file, node.RestoreOptions{KeepsLapsed: true})
		if storetest.RequireNoError(t, file.Close()); err != nil || result.RestoredCount != announcedCount {
			t.Fatalf("RestoreCatalog of %s returned %+v and error %v, expected %d ids", name, result, err, announcedCount)
		}
	}
	waitUntilReady(ctx, t, f.startServers(t))
	for _, provider := range f.startProviders(t) {
		waitUntilWithdrawn(ctx, t, provider, announcedCount-(hiddenCount-pendingCount))
		checkGroups(t, provider)
	}
}
