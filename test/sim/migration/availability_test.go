package migration_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestServersWithFastClocksStaySourcesOfCopies(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	servers := n.GetServers()
	for _, server := range servers[:3] {
		server.Host.SetClockOffset(time.Hour)
		if results, err := server.Provide(n.NewContents(1)...); err != nil || results[0].IsStored {
			t.Fatalf("Provide with a fast clock returned %+v and error %v, expected UNCONFIRMED", results, err)
		}
		server.Host.SetClockOffset(0)
	}
	// After a removal below 20 members, each survivor copies from the others before it proves absence.
	simtest.Crash(servers[11])
	n.Run(2 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(1))
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.WaitUntilReady()
}

func TestAnnounceAwaitsTheStepBackWhenV2IsTooSmall(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 8)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Store(n.NewClient, 1)
	simtest.Crash(n.GetServers()[0])
	n.Run(2 * n.Config.MembershipLease)
	n.MustExecute(policy.CommandResume)
	n.ExpectFound(n.Store(n.NewClient, 1), n.NewClient, n.NewClient)
}

func TestTwoIncompleteKeyspacesProveAbsenceAfterOneRecovers(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20, func(p *config.Parameters) { p.ClockTolerance = time.Second })
	n.MoveToNewOnly()
	var recoveryTime time.Duration
	for _, server := range n.GetServers()[:3] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			query, isQuery := request.(*wire.Query)
			if isQuery && query.Context.Keyspace == simtest.NewVersion && caller.Address == n.NewClient.Endpoint.Address && n.Elapsed() < recoveryTime {
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	for outage := 500 * time.Millisecond; outage <= 4*time.Second; outage += 500 * time.Millisecond {
		n.Run(5 * time.Second)
		recoveryTime = n.Elapsed() + outage
		n.ExpectOutcome(n.NewClient, n.NewContents(1)[0], lookup.NotFound)
	}
}

func TestLookupLearnsTheRemovalOfItsSilentReplicas(t *testing.T) {
	// No heartbeat brings the view during the lookup, and churn explains three crashes.
	newIdleNetwork := func(t *testing.T) *simtest.Network {
		n := simtest.NewNetwork(t, 20, 0, func(p *config.Parameters) { p.HeartbeatInterval, p.ChurnRate = time.Minute, 15 })
		n.ExpectAbsent(n.NewContents(1))
		n.Run(2 * time.Minute)
		return n
	}
	t.Run("staggered crashes", func(t *testing.T) {
		n := newIdleNetwork(t)
		servers := n.GetServers()
		simtest.Crash(servers[0])
		n.Run(3 * n.Config.RenewInterval / 2) // it is still listed, but the others have spread their records
		simtest.Crash(servers[1:3]...)
		n.ExpectAbsent(n.NewContents(1), n.OldClient)
	})
	t.Run("simultaneous crashes", func(t *testing.T) {
		n := newIdleNetwork(t)
		simtest.Crash(n.GetServers()[:3]...)
		if result := n.OldClient.Find(n.NewIntendedContent()); result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, "17 held by a suspected split") {
			t.Errorf("the lookup ended %s (%s), expected %s because of a hold", result.Outcome, result.Reason, lookup.Unavailable)
		}
		n.DeclareCrashed()
		n.ExpectAbsent(n.NewContents(1), n.OldClient)
	})
}

func TestBridgesFinishTheirRoundAfterAViewChange(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 40 * time.Millisecond, true }
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
	const lookupCount = 75
	absentCount := 0
	for i := range lookupCount {
		if i%5 == 0 {
			n.AddPeer(config.RoleServer, simtest.NewVersion)
		}
		// A second round of bridges would start after this timeout.
		n.OldClient.Peer.Find(n.NewContents(1)[0], lookup.Options{Timeout: time.Second}, func(result lookup.Result) {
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
	n := simtest.NewNetwork(t, 12, 0)
	server, isRenewal, hasRenewal := n.GetServers()[0], false, false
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
	n := simtest.NewNetwork(t, 12, 0)
	slow := n.GetServers()[0]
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
	n := simtest.NewNetwork(t, 12, 0, func(p *config.Parameters) { p.RepairInterval, p.WriteGrace = 5*time.Minute, 2*time.Second })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	contents := n.NewContents(1)
	holders := n.GetReplicas(simtest.OldVersion, contents[0])[:3]
	provider := n.Plant(contents[0], holders)
	holders[2].Faults.SetDiskFull(true)
	simtest.Crash(holders[:2]...)
	n.Run(n.Config.WriteGrace + 3*n.Config.MembershipLease)
	n.ExpectFound(contents, provider)
}

func TestLeaveDoesNotHideAStaleDisk(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	server, other := n.GetServers()[0], n.GetServers()[1]
	getIncarnation := func() uint64 {
		return other.Peer.GetHolder(simtest.OldVersion).Member.GetView().FindMember(server.Key.ID()).Incarnation
	}
	incarnation, backup := getIncarnation(), server.Disk.Clone()
	n.Run(2 * n.Config.RenewInterval)
	server.Crash()
	server.Disk = backup
	server.Start()
	n.Stop(server)
	server.Start()
	n.Run(2 * n.Config.MembershipLease)
	if getIncarnation() == incarnation {
		t.Error("the restored disk is listed with its former incarnation")
	}
}

func TestSimultaneousLookupsWithDefaultOptionsSucceed(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	stored, outcomeCounts := n.Store(n.NewClient, 20), map[lookup.Outcome]int{}
	for _, content := range append(n.NewContents(20), stored...) {
		n.NewClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { outcomeCounts[result.Outcome]++ })
	}
	if n.Run(lookup.DefaultTimeout); outcomeCounts[lookup.Found] != 20 || outcomeCounts[lookup.NotFound] != 20 {
		t.Errorf("the outcomes are %v, expected 20 found and 20 not found", outcomeCounts)
	}
}
