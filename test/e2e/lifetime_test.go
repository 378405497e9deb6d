package e2e

import (
	"testing"
	"time"
)

func TestReannounceKeepsRecordsAndWithdrawnOnesLapse(t *testing.T) {
	t.Parallel()
	const lifetime = 12 * time.Second
	network := startNetwork(t, "--servers 24 --hold --record-lifetime "+lifetime.String())
	providers, readers := network.getClientPairs()
	// Each withdrawn serial lies between two that stay.
	kept := provideRecords(t, 2, providers...)
	withdrawn := provideRecords(t, 2, providers...)
	kept = append(kept, provideRecords(t, 2, providers...)...)
	firstExpiry := getLastExpiry(t, readers[0], kept)
	requireFound(t, withdrawn, readers...)

	for _, stored := range withdrawn {
		checkExit(t, runCommand(t, stored.provider.Version, "unprovide", "--at-expiry", "--api", stored.provider.API, stored.cid), 0, "")
	}
	// No lease that covers a withdrawn record was signed after this moment.
	withdrawnExpiry := time.Now().Add(lifetime)

	// A restarted provider goes on with its catalog, without the withdrawn ids.
	network.killPeers(providers...)
	network.runDevnet("start", providers.Names()...)

	for ; time.Now().Before(firstExpiry.Add(2 * lifetime)); time.Sleep(500 * time.Millisecond) {
		requireFound(t, kept, readers...)
	}
	time.Sleep(time.Until(withdrawnExpiry))
	for _, stored := range withdrawn {
		requireNotFound(t, stored.cid, readers...)
	}

	for _, stored := range withdrawn {
		provideCIDs(t, stored.provider, stored.cid)
	}
	requireFound(t, withdrawn, readers...)
}
