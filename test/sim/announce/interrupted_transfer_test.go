package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each run has the time to send about half of the records.
func TestTransferThatOutlastsEachRunOfItsProviderFinishes(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.StoreAtRate(40_000, 1)
	contents := n.NewContents(2000)
	n.OldClient.Peer.Provide(contents, 0, func([]announce.Result, error) {})
	for range 10 {
		n.Run(15 * time.Second)
		n.OldClient.Crash()
		n.Run(time.Minute)
		n.OldClient.Start()
	}
	if missingCount := n.CountLapsed(simtest.OldVersion, contents); missingCount > 0 {
		t.Errorf("%d of %d ids have no record after 10 runs", missingCount, len(contents))
	}
}
