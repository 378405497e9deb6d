package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestBridgeSendsRecordsThatASlowerClockTakesAsLive(t *testing.T) {
	for _, liveCount := range []int{0, 1} {
		n := simtest.NewSerialNetwork(t, 10, 10)
		content, expiry := n.NewContents(1)[0], n.Now().Add(time.Second)
		for range 2 {
			n.PlantUntil(content, n.GetServers(), expiry)
		}
		for range liveCount {
			n.Plant(content, n.GetServers())
		}
		n.Run(expiry.Sub(n.Now()) + n.Config.ClockTolerance/2)
		result := simulation.Await(n.Cluster, func(done func(lookup.BridgedResult)) {
			n.GetServers()[0].Peer.Finder.FindIn(simtest.OldVersion, &wire.DelegatedRead{Read: wire.Read{Multihash: content}}, time.Second, done)
		})
		if len(result.Page.Claims) != liveCount+2 || !result.IsExhaustive {
			t.Errorf("the reply has %d claims and IsExhaustive = %t, expected %d and true", len(result.Page.Claims), result.IsExhaustive, liveCount+2)
		}
	}
}
