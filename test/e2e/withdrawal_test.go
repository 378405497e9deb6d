package e2e

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/httpapi"
)

func TestUnprovideHidesRecordsAfterAKillOfTheirProviders(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	withdrawn, lapsing := provideRecords(t, 2, providers...), provideRecords(t, 1, providers...)
	for _, stored := range lapsing {
		checkExit(t, runCommand(t, stored.provider.Version, "unprovide", "--at-expiry", "--api", stored.provider.API, stored.cid), 0, "")
	}
	for _, stored := range withdrawn {
		checkExit(t, runCommand(t, stored.provider.Version, "unprovide", "--api", stored.provider.API, stored.cid), 0, "")
	}
	network.killPeers(providers...)
	network.runDevnet("start", providers.Names()...)
	deadline := time.Now().Add(time.Minute)
	for _, provider := range providers {
		client, err := httpapi.NewClient(provider.API)
		requireNoError(t, err)
		for {
			status, err := client.GetStatus(newCommandContext(t))
			if err == nil && status.Provider.PendingWithdrawalCount == 0 {
				break
			}
			if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("the status of %s is %+v with error %v, expected no pending withdrawal", provider.API, status, err)
			}
		}
	}
	for _, stored := range withdrawn {
		requireNotFound(t, stored.cid, readers...)
	}
	requireFound(t, lapsing, readers...)
	for _, stored := range withdrawn {
		provideCIDs(t, stored.provider, stored.cid)
	}
	requireFound(t, withdrawn, readers...)
}
