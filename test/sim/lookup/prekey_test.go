package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// expectReadsWithPrekeys requires that each read of a new client has a prekey that its server holds.
func expectReadsWithPrekeys(n *simtest.Network, content []byte) {
	n.T.Helper()
	reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.WaitUntilReady()
	var prekey identity.Prekey
	readCount := 0
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) { prekey = options.Prekey }
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); !isQuery || query.Read == nil || from != reader.Endpoint {
			return
		}
		readCount++
		for _, server := range n.GetServers() {
			if server.Endpoint == to && !server.Host.HasPrekey(prekey) {
				n.T.Errorf("the read of %s has the prekey %+v, which that server lacks", server.Name, prekey)
			}
		}
	}
	n.ExpectOutcome(reader, content, lookup.NotFound)
	if n.Observe, n.ObserveCall = nil, nil; readCount < 18 {
		n.T.Errorf("the lookup made %d reads, expected at least 18", readCount)
	}
}

// Probes are too rare here to spread the new prekeys.
func TestReadsHavePrekeysSoonAfterRestarts(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, simtest.UseProductionTimers)
	content := n.NewContents(1)[0]
	expectReadsWithPrekeys(n, content)
	restarted := n.GetReplicas(simtest.OldVersion, content)[:2]
	simtest.Crash(restarted...)
	simtest.Start(restarted...)
	n.WaitUntilReady()
	expectReadsWithPrekeys(n, content)
}

func TestFirstLookupWaitsOnlyForTheNearestCoordinator(t *testing.T) {
	const farDelay = 500 * time.Millisecond
	n := simtest.NewNetwork(t, 30, 0)
	content := n.Store(n.OldClient, 1)[0]
	for range 5 {
		reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			if from == reader.Endpoint && slices.Index(n.Config.Coordinators, to) > 0 {
				return farDelay, true
			}
			return time.Millisecond, true
		}
		startTime := n.Elapsed()
		if n.ExpectOutcome(reader, content, lookup.Found); n.Elapsed()-startTime >= farDelay {
			t.Errorf("the first lookup took %v, expected less than the %v to a far coordinator", n.Elapsed()-startTime, farDelay)
		}
	}
}
