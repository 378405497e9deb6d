package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestEveryPairingOfProviderAndReader(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		share         string
		upgradedCount int
	}{{"0", 0}, {"0.05", 2}, {"0.5", 20}, {"1", 40}} {
		t.Run("upgraded="+test.share, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, fmt.Sprintf("--servers 40 --clients 4 --upgraded %s --upgraded-clients 0.5 --hold", test.share))
			providers, readers := network.getClientPairs()
			records := provideRecords(t, 8, providers...)

			servers := network.getPeers(roleServer)
			if count := len(servers.WithVersion(newVersion)); len(servers) != 40 || count != test.upgradedCount {
				t.Fatalf("%d of %d servers are upgraded, expected %d of 40", count, len(servers), test.upgradedCount)
			}
			// Servers provide and read too. The first is new and the last is old, if any is.
			outerServers := devnet.Peers{servers[0], servers[len(servers)-1]}
			records = append(records, provideRecords(t, 2, outerServers...)...)
			readers = slices.Concat(readers, outerServers)
			requireFound(t, records, readers...)

			for _, absentCID := range newCIDs(8) {
				requireNotFound(t, absentCID, readers...)
			}

			sharedCID := newCID()
			for _, provider := range providers {
				provideCIDs(t, provider, sharedCID)
			}
			for _, reader := range readers {
				requireOutcome(t, reader, sharedCID, lookup.Found, providers...)
			}
		})
	}
}
