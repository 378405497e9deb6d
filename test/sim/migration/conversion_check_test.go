package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The three servers that are nearest to the provider collude, and stay faulty.
func TestRecordThatThreeBridgesMisplacedIsCorrected(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20, simtest.UseMinuteInterval)
	n.MoveToNewOnly()
	faulty := n.GetServers()[:wire.DelegateCount]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		for _, server := range faulty {
			if from == server.Endpoint || to == server.Endpoint {
				return time.Millisecond, true
			}
		}
		return 20 * time.Millisecond, true
	}
	editConversions(faulty, func(_ *simulation.Node, reply *wire.ConvertReply) {
		for i := range reply.Conversions {
			reply.Conversions[i].Position[0] ^= 0x80
		}
	})
	n.Run(30 * time.Second) // the client learns the policy
	n.Store(n.OldClient, 1) // and the round trips
	contents := n.Store(n.OldClient, 30)
	n.ExpectOutcome(n.NewClient, contents[0], lookup.NotFound)
	n.Run(3 * n.Config.ReannounceInterval)
	n.ExpectFound(contents, n.OldClient, n.NewClient)
}

func TestEachConversionIsCheckedOnlyOnce(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseMinuteInterval)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	n.Store(n.OldClient, 200)
	n.Run(3 * n.Config.ReannounceInterval)
	traffic := n.ObserveWrites(n.OldClient)
	n.OldClient.Crash()
	n.OldClient.Start()
	if n.Run(3 * n.Config.ReannounceInterval); traffic.ConvertedCount != 0 {
		t.Errorf("bridges got %d more ids, expected none", traffic.ConvertedCount)
	}
}

func TestConversionAtAPhaseStepIsPaced(t *testing.T) {
	const idCount = 4000
	n := simtest.NewNetwork(t, 8, 8, simtest.UseMinuteInterval)
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	n.Store(n.OldClient, idCount)
	traffic := n.ObserveWrites(n.OldClient)
	if err := n.Execute(policy.CommandResume); err != nil || !n.WaitUntil(5*time.Minute, func() bool { return traffic.ConvertedCount > 0 }) {
		t.Fatalf("no conversion began, with error %v", err)
	}
	n.Run(n.Config.ReannounceInterval / 16)
	if traffic.ConvertedCount > wire.DelegateCount*idCount/2 {
		t.Errorf("bridges got %d ids within a sixteenth of the interval, expected under half of the catalog's %d each", traffic.ConvertedCount, idCount)
	}
}
