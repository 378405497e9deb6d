package announce_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// All keys have one replica set, so one refresh in half a horizon suffices, whenever they were announced.
func TestKeysOfASteadyAnnounceShareTheirRefreshes(t *testing.T) {
	const horizonCount, keysPerHorizon = 4, 64
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseShortLifetime)
	confirmationCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if intent, isIntent := message.(*wire.Intent); isIntent && intent.Purpose == wire.PurposeRefresh && intent.IsConfirmed {
			confirmationCount++
		}
	}
	var contents [][]byte
	for range horizonCount * keysPerHorizon {
		contents = append(contents, n.Store(n.OldClient, 1)...)
		n.Run(n.Config.GetHorizon() / keysPerHorizon)
	}
	for _, content := range contents {
		n.ExpectFilterEntries(simtest.OldVersion, content)
	}
	if refreshCount := confirmationCount / (keyspace.ReplicaCount - 1); refreshCount < horizonCount || refreshCount > 3*horizonCount {
		t.Errorf("holders made %d refreshes in %d horizons, expected %d to %d", refreshCount, horizonCount, horizonCount, 3*horizonCount)
	}
}
