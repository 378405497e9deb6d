package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestServersWithFastClocksStaySourcesOfCopies(t *testing.T) {
	n := newNetwork(t, 12, 0)
	servers := n.getServers()
	for _, server := range servers[:3] {
		server.Host.SetClockOffset(time.Hour)
		if results, err := server.Provide(n.newContents(1)...); err != nil || results[0].IsStored {
			t.Fatalf("Provide with a fast clock returned %+v and error %v, expected UNCONFIRMED", results, err)
		}
		server.Host.SetClockOffset(0)
	}
	// After a removal below 20 members, each survivor copies from the others before it proves absence.
	crash(servers[11])
	n.Run(2 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(1))
	n.AddPeer(config.RoleServer, oldVersion)
	n.waitUntilReady()
}

func TestAnnounceAwaitsTheStepBackWhenV2IsTooSmall(t *testing.T) {
	n := newNetwork(t, 10, 8)
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.store(n.newClient, 1)
	crash(n.getServers()[0])
	n.Run(2 * n.Config.MembershipLease)
	n.execute(policy.CommandResume)
	n.expectFound(n.store(n.newClient, 1), n.newClient, n.newClient)
}

func TestTwoIncompleteKeyspacesProveAbsenceAfterOneRecovers(t *testing.T) {
	n := newNetwork(t, 20, 20, func(p *config.Parameters) { p.ClockTolerance = time.Second })
	n.moveToNewOnly()
	var recoveryTime time.Duration
	for _, server := range n.getServers()[:3] {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			query, isQuery := request.(*wire.Query)
			if isQuery && query.Context.Keyspace == newVersion && caller.Address == n.newClient.Endpoint.Address && n.Elapsed() < recoveryTime {
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	for outage := 500 * time.Millisecond; outage <= 4*time.Second; outage += 500 * time.Millisecond {
		n.Run(5 * time.Second)
		recoveryTime = n.Elapsed() + outage
		n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.NotFound)
	}
}
