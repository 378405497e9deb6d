package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func useMinuteInterval(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 10*time.Minute, time.Minute
}

// The three servers that are nearest to the provider collude, and stay faulty.
func TestRecordThatThreeBridgesMisplacedIsCorrected(t *testing.T) {
	n := newNetwork(t, 20, 20, useMinuteInterval)
	n.moveToNewOnly()
	faulty := n.getServers()[:wire.DelegateCount]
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
	n.store(n.oldClient, 1) // and the round trips
	contents := n.store(n.oldClient, 30)
	n.expectOutcome(n.newClient, contents[0], lookup.NotFound)
	n.Run(3 * n.Config.ReannounceInterval)
	n.expectFound(contents, n.oldClient, n.newClient)
}

func TestEachConversionIsCheckedOnlyOnce(t *testing.T) {
	n := newNetwork(t, 8, 8, useMinuteInterval)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	n.store(n.oldClient, 200)
	n.Run(3 * n.Config.ReannounceInterval)
	traffic := n.observeWrites(n.oldClient)
	n.oldClient.Crash()
	n.oldClient.Start()
	if n.Run(3 * n.Config.ReannounceInterval); traffic.convertedCount != 0 {
		t.Errorf("bridges got %d more ids, expected none", traffic.convertedCount)
	}
}

func TestConversionAtAPhaseStepIsPaced(t *testing.T) {
	const idCount = 4000
	n := newNetwork(t, 8, 8, useMinuteInterval)
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, newVersion)
	}
	n.store(n.oldClient, idCount)
	traffic := n.observeWrites(n.oldClient)
	if err := n.Execute(policy.CommandResume); err != nil || !n.WaitUntil(5*time.Minute, func() bool { return traffic.convertedCount > 0 }) {
		t.Fatalf("no conversion began, with error %v", err)
	}
	n.Run(n.Config.ReannounceInterval / 16)
	if traffic.convertedCount > wire.DelegateCount*idCount/2 {
		t.Errorf("bridges got %d ids within a sixteenth of the interval, expected under half of the catalog's %d each", traffic.convertedCount, idCount)
	}
}
