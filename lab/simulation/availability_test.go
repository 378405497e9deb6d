package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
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

func TestLookupLearnsTheRemovalOfItsSilentReplicas(t *testing.T) {
	// No heartbeat brings the view during the lookup, and churn explains three crashes.
	newIdleNetwork := func(t *testing.T) *network {
		n := newNetwork(t, 20, 0, func(p *config.Parameters) { p.HeartbeatInterval, p.ChurnRate = time.Minute, 15 })
		n.expectAbsent(n.newContents(1))
		n.Run(2 * time.Minute)
		return n
	}
	t.Run("staggered crashes", func(t *testing.T) {
		n := newIdleNetwork(t)
		servers := n.getServers()
		crash(servers[0])
		n.Run(3 * n.Config.RenewInterval / 2) // it is still listed, but the others have spread their records
		crash(servers[1:3]...)
		n.expectAbsent(n.newContents(1), n.oldClient)
	})
	t.Run("simultaneous crashes", func(t *testing.T) {
		n := newIdleNetwork(t)
		crash(n.getServers()[:3]...)
		if result := n.oldClient.Find(n.newContents(1)[0]); result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, "17 held by a suspected split") {
			t.Errorf("the lookup ended %s (%s), expected %s because of a hold", result.Outcome, result.Reason, lookup.Unavailable)
		}
		n.declareCrashed()
		n.expectAbsent(n.newContents(1), n.oldClient)
	})
}

func TestBridgesFinishTheirRoundAfterAViewChange(t *testing.T) {
	n := newNetwork(t, 20, 20)
	n.moveToNewOnly()
	n.execute(policy.CommandStepBack)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 40 * time.Millisecond, true }
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(5), n.oldClient)
	const lookupCount = 75
	absentCount := 0
	for i := range lookupCount {
		if i%5 == 0 {
			n.AddPeer(config.RoleServer, newVersion)
		}
		// A second round of bridges would start after this timeout.
		n.oldClient.Peer.Find(n.newContents(1)[0], lookup.Options{Timeout: time.Second}, func(result lookup.Result) {
			if result.Outcome == lookup.NotFound {
				absentCount++
			}
		})
		n.Run(100 * time.Millisecond)
	}
	if n.Run(time.Second); absentCount != lookupCount {
		t.Errorf("%d of %d lookups ended NOT_FOUND while servers joined", absentCount, lookupCount)
	}
}

func TestDelayedRenewalDoesNotRelistAServerThatLeft(t *testing.T) {
	n := newNetwork(t, 12, 0)
	server, isRenewal, hasRenewal := n.getServers()[0], false, false
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		_, isRenewal = message.(*wire.Renew)
		isRenewal = isRenewal && from == server.Endpoint
		hasRenewal = hasRenewal || isRenewal
	}
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) {
		if isRenewal {
			return n.Config.RenewInterval * 3 / 4, true
		}
		return time.Millisecond, true
	}
	if !n.RunUntil(n.Config.MembershipLease, func() bool { return hasRenewal }) {
		t.Fatal("the server sent no renewal")
	}
	if err := simulation.Await(n.Cluster, func(done func(error)) { server.Peer.Leave(time.Minute, done) }); err != nil {
		t.Fatal(err)
	}
	n.Run(n.Config.MembershipLease / 2)
	if status, err := n.GetStatus(); err != nil || status.Keyspaces[0].MemberCount != 11 {
		t.Errorf("the status is %+v, %v, expected 11 members", status, err)
	}
}

func TestServerWithSlowLinksUsesLateGrants(t *testing.T) {
	n := newNetwork(t, 12, 0)
	slow := n.getServers()[0]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from != to && (from == slow.Endpoint || to == slow.Endpoint) {
			return n.Config.RenewInterval * 6 / 10, true
		}
		return time.Millisecond, true
	}
	n.Run(3 * n.Config.MembershipLease)
	if status := slow.Peer.GetStatus().Keyspaces[0]; !status.IsLeased {
		t.Errorf("the status is %+v, expected a lease", status)
	}
}

func TestRecordOnAFullDiskSurvivesLosingItsOtherHolders(t *testing.T) {
	n := newNetwork(t, 12, 0, func(p *config.Parameters) { p.RepairInterval, p.WriteGrace = 5*time.Minute, 2*time.Second })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	contents := n.newContents(1)
	holders := n.getReplicas(oldVersion, contents[0])[:3]
	provider := n.plant(contents[0], holders)
	holders[2].Faults.SetDiskFull(true)
	crash(holders[:2]...)
	n.Run(n.Config.WriteGrace + 3*n.Config.MembershipLease)
	n.expectFound(contents, provider)
}

func TestLeaveDoesNotHideAStaleDisk(t *testing.T) {
	n := newNetwork(t, 12, 0)
	server, other := n.getServers()[0], n.getServers()[1]
	getIncarnation := func() uint64 {
		return other.Peer.GetHolder(oldVersion).Member.GetView().FindMember(server.Key.ID()).Incarnation
	}
	incarnation, backup := getIncarnation(), server.Disk.Clone()
	n.Run(2 * n.Config.RenewInterval)
	server.Crash()
	server.Disk = backup
	server.Start()
	n.stop(server)
	server.Start()
	n.Run(2 * n.Config.MembershipLease)
	if getIncarnation() == incarnation {
		t.Error("the restored disk is listed with its former incarnation")
	}
}

func TestSimultaneousLookupsWithDefaultOptionsSucceed(t *testing.T) {
	n := newNetwork(t, 8, 8)
	stored, outcomeCounts := n.store(n.newClient, 20), map[lookup.Outcome]int{}
	for _, content := range append(n.newContents(20), stored...) {
		n.newClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { outcomeCounts[result.Outcome]++ })
	}
	if n.Run(lookup.DefaultTimeout); outcomeCounts[lookup.Found] != 20 || outcomeCounts[lookup.NotFound] != 20 {
		t.Errorf("the outcomes are %v, expected 20 found and 20 not found", outcomeCounts)
	}
}
