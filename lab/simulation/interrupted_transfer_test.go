package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

// Each run has the time to send about half of the records.
func TestTransferThatOutlastsEachRunOfItsProviderFinishes(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.storeAtRate(40_000, 1)
	contents := n.newContents(2000)
	n.oldClient.Peer.Provide(contents, 0, func([]announce.Result, error) {})
	for range 10 {
		n.Run(15 * time.Second)
		n.oldClient.Crash()
		n.Run(time.Minute)
		n.oldClient.Start()
	}
	if missingCount := n.countLapsed(oldVersion, contents); missingCount > 0 {
		t.Errorf("%d of %d ids have no record after 10 runs", missingCount, len(contents))
	}
}
