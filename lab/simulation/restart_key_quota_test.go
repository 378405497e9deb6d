package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// Each run without a saved catalog gives the id a new serial, and so a new entry.
func TestProviderWithoutACatalogIsConfirmedAfterAnyNumberOfRestarts(t *testing.T) {
	const maxEntriesPerKey = 4
	n := newNetwork(t, 8, 0)
	n.setQuota(store.Quota{MaxEntriesPerKey: maxEntriesPerKey}, n.getServers()...)
	provider, content := n.oldClient, n.newContents(1)[0]
	provideAfterRestart := func() (isStored bool) {
		provider.Crash()
		provider.WipeDisk()
		provider.Start()
		results, err := provider.Provide(content)
		storetest.RequireNoError(t, err)
		return results[0].IsStored
	}
	for range maxEntriesPerKey {
		if !provideAfterRestart() {
			t.Fatal("an announce within the quota is unconfirmed")
		}
	}
	isStored := provideAfterRestart()
	knownbug.ExpectFailure(t, 132, func(t testing.TB) {
		if !isStored {
			t.Error("the announce of the latest run is unconfirmed")
		}
	})
}
