package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

func (c *cluster) waitForMemberCount(version keyspace.Version, count int) {
	c.t.Helper()
	c.waitUntil(2*c.network.MembershipLease, "fewer members", func() bool { return c.getRoster().GetMembership(version).GetMemberCount() <= count })
}

func (c *cluster) assertNoRemoval(duration time.Duration) {
	c.t.Helper()
	c.assertNever(duration, "removal", func() bool { return c.getBase().GetMemberCount() < len(c.servers) })
}

func TestExpiryFollowsLeaseBound(t *testing.T) {
	c := newCluster(t, 3, 10)
	s := c.newServer()
	assertNoError(t, s.renew())
	c.assertNoRemoval(c.network.GetLeaseBound() - 10*time.Millisecond)
	c.world.Run(2 * c.network.EpochInterval)
	c.assertCounts(1, 10, 0)
}

func TestNoGrantWhileRemovalIsProposed(t *testing.T) {
	c := newCluster(t, 3, 10)
	s := c.newServer()
	assertNoError(t, s.renew())
	l, joinEpoch := c.coordinators[c.getLeaderIndex()].leader, s.getListing().GetJoinEpoch()
	c.waitUntil(2*c.network.MembershipLease, "a proposed removal", func() bool { return len(l.proposed) > 0 })
	var reply wire.Message
	l.renew(s.endpoint.ID, s.newRenew(), true, func(message wire.Message) { reply = message })
	c.waitUntil(time.Second, "a reply", func() bool { return reply != nil })
	if d := reply.(*decision); d.grant.IsSettled || s.getListing().GetJoinEpoch() == joinEpoch || d.needed[0].viewID.Epoch != s.getListing().GetJoinEpoch() {
		t.Fatalf("got %+v, expected the grant of a new listing", d)
	}
}

func TestNoExpiryWhileUnderOneThirdRenew(t *testing.T) {
	c := newCluster(t, 3, 30)
	c.setIsolated(c.servers[:21], true)
	c.assertNoRemoval(5 * c.network.MembershipLease)
	c.setIsolated(c.servers[:1], false)
	c.waitUntilLeased(c.servers[:1])
	c.assertNoRemoval(c.network.GetLeaseBound() - c.network.EpochInterval)
	c.waitForMemberCount(1, 10)
}

func TestNoExpiryAfterLeaderChange(t *testing.T) {
	c := newCluster(t, 3, 10)
	stopServers(c.servers[:1])
	c.world.Run(c.network.RenewInterval)
	c.crash(c.getLeaderIndex())
	c.waitUntilReady()
	c.assertNoRemoval(c.network.GetLeaseBound())
	c.waitForMemberCount(1, 9)
}

func TestNoExpiryAfterLeaderPause(t *testing.T) {
	c := newStoppedCluster(t, 1, 1)
	c.network.MembershipLease *= 2 // so that the pause makes no server overdue
	c.startAll()
	stopServers(c.addServers(10)[:1])
	c.hosts[0].Pause()
	c.world.Run(c.network.RenewInterval * 7 / 5)
	c.hosts[0].Resume()
	c.assertNoRemoval(c.network.GetLeaseBound())
	c.waitForMemberCount(1, 9)
}

func TestUpgradedKeyspaceLossIsCrashWhileBaseRenews(t *testing.T) {
	c := newCluster(t, 3, 20)
	stopServers(c.upgrade(c.servers[:10])[1:])
	c.waitForMemberCount(2, 1)
	c.assertCounts(2, 1, 0)
	c.assertCounts(1, 20, 0)
}

func TestFirstBaseRenewalAfterSplitIsNoProofOfCrash(t *testing.T) {
	c := newCluster(t, 3, 10)
	base := c.newServer()
	upgraded := *base
	upgraded.disk.Keyspace = 2
	assertNoError(t, base.renew())
	assertNoError(t, upgraded.renew())
	c.world.Run(c.network.MembershipLease - 2*c.network.EpochInterval)
	assertNoError(t, base.renew())
	c.assertNever(c.network.RenewInterval*5/4, "removal", func() bool { return !upgraded.getListing().IsMember() })
}

// newSplitCluster has cut off the first 10 of 40 servers, all in both keyspaces.
func newSplitCluster(t *testing.T) *cluster {
	c := newCluster(t, 3, 40)
	c.upgrade(c.servers)
	c.world.Run(c.network.MembershipLease)
	c.setIsolated(c.servers[:10], true)
	for version := keyspace.BaseVersion; version <= 2; version++ {
		c.waitForMemberCount(version, 39)
		c.assertCounts(version, 30, 10)
	}
	return c
}

func TestSuspectsAreMarkedTogetherAndClearedByRejoin(t *testing.T) {
	c := newSplitCluster(t)
	c.world.Run(c.network.RenewInterval * 3 / 2)
	if suspects := c.servers[20].view.Suspects; len(suspects) != 10 {
		t.Fatalf("the granted view has %d suspects, expected 10", len(suspects))
	}
	c.setIsolated(c.servers[:4], false)
	c.world.Run(c.network.MembershipLease)
	c.assertCounts(1, 34, 6)
	status, err := callLeader[*wire.NetworkStatus](c.operator, &wire.GetStatus{})
	assertNoError(t, err)
	if expected := []wire.KeyspaceStatus{{Keyspace: 1, MemberCount: 34, SuspectCount: 6}, {Keyspace: 2, MemberCount: 34, SuspectCount: 6}}; !slices.Equal(status.Keyspaces, expected) {
		t.Fatalf("got status %+v, expected %+v", status.Keyspaces, expected)
	}
}

func TestSuspectsAreClearedAfterTheHorizon(t *testing.T) {
	c := newSplitCluster(t)
	viewID := c.getBase().GetViewID(keyspace.Position{})
	c.waitUntil(2*c.network.GetHorizon(), "a new view", func() bool {
		if c.getBase().GetViewID(keyspace.Position{}) != viewID {
			return true
		}
		c.assertCounts(1, 30, 10)
		return false
	})
	if excess := c.getRoster().GetEpoch().Since(viewID.Epoch) - c.network.GetHorizon(); excess < 0 || excess > 3*c.network.EpochInterval {
		t.Errorf("the hold lasted %v longer than the horizon, expected 0 to 3 epochs", excess)
	}
	c.assertCounts(1, 30, 0)
}

func TestSuspectsThatCanTakeWritesAreKeptUntilAHorizonAfterTooFewRemain(t *testing.T) {
	c := newCluster(t, 3, 30)
	c.world.Run(c.network.MembershipLease)
	c.setIsolated(c.servers[:11], true)
	c.waitForMemberCount(1, 19)
	c.assertNever(2*c.network.GetHorizon(), "cleared suspect", func() bool { return c.getBase().GetSuspectCount() < 11 })
	c.setIsolated(c.servers[:1], false)
	c.assertNever(c.network.GetHorizon(), "cleared suspect", func() bool { return c.getBase().GetSuspectCount() < 10 })
	c.world.Run(c.network.WriteGrace + c.network.MembershipLease)
	c.assertCounts(1, 20, 0)
}

func TestJoinsDoNotEndTheHoldOfSuspectsThatCanTakeWrites(t *testing.T) {
	c := newCluster(t, 3, 16)
	c.world.Run(3 * c.network.MembershipLease)
	c.setIsolated(c.servers[:9], true)
	c.waitForMemberCount(1, 7)
	c.addServers(6)
	c.assertNever(2*c.network.GetHorizon(), "cleared suspect", func() bool { return c.getBase().GetSuspectCount() < 9 })
	c.assertCounts(1, 13, 9)
}

func TestDeclareCrashedClearsSuspectsUnderPrefix(t *testing.T) {
	c := newSplitCluster(t)
	assertNoError(t, c.execute(c.newCommand(policy.CommandDeclareCrashed, keyspace.NewPrefix(c.servers[0].endpoint.ID.Position(), 64))))
	c.assertCounts(1, 30, 9)
	assertNoError(t, c.execute(c.newCommand(policy.CommandDeclareCrashed, keyspace.Prefix{})))
	stopServers(c.servers[10:11]) // must not revive the declared expiries
	c.waitForMemberCount(1, 29)
	c.assertCounts(1, 29, 0)
}

func TestEarlierExpiriesBecomeSuspects(t *testing.T) {
	c := newCluster(t, 3, 40)
	stopServers(c.servers[:2])
	c.waitForMemberCount(1, 38)
	c.assertCounts(1, 38, 0)
	stopServers(c.servers[2:4])
	c.crash(c.getLeaderIndex())
	c.waitForMemberCount(1, 36)
	c.assertCounts(1, 36, 4)
}

func TestRegionalLossIsSuspectAndSpreadLossIsNot(t *testing.T) {
	for _, isRegional := range []bool{false, true} {
		c := newStoppedCluster(t, 1, 1)
		c.network.ChurnRate = 3
		c.startAll()
		servers := c.addServers(400)
		slices.SortFunc(servers, func(a, b *testServer) int { return a.endpoint.ID.Position().Compare(b.endpoint.ID.Position()) })
		stride, suspectCount := 44, 0
		if isRegional {
			stride, suspectCount = 1, 9
		}
		for i := range 9 {
			servers[i*stride].isStopped = true
		}
		c.waitForMemberCount(1, 391)
		c.assertCounts(1, 391, suspectCount)
	}
}

func TestChurnThresholds(t *testing.T) {
	production, development := config.NewProductionParameters(), config.NewDevelopmentParameters(time.Minute)
	noChurn := config.Parameters{MembershipLease: time.Second}
	for _, test := range []struct {
		parameters             *config.Parameters
		serverCount, lossCount int
	}{{&noChurn, 40, 3}, {&development, 40, 4}, {&production, 30, 5}, {&production, 60_000, 347}} {
		detector := splitDetector{test.parameters, test.parameters.ChurnRate}
		if !detector.exceedsChurn(test.lossCount, test.serverCount) || detector.exceedsChurn(test.lossCount-1, test.serverCount) {
			t.Errorf("the threshold for %d servers is not %d", test.serverCount, test.lossCount)
		}
	}
}

func TestConcurrentLeavesKeepMinimumAndMakeNoSuspects(t *testing.T) {
	c := newCluster(t, 3, 20)
	stopServers(c.servers)
	c.world.Run(c.network.EpochInterval)
	var leavers []*testServer
	for _, s := range c.servers {
		membership.CallCoordinator(s.client, &wire.Leave{Disk: s.disk}, time.Second, func(reply *wire.LeaveReply, err error) {
			if err != nil {
				assertFailure(t, err, wire.FailureRefused)
				return
			}
			if c.verifyView(&reply.View); reply.View.FindMember(s.endpoint.ID) != nil {
				t.Error("the view of a LeaveReply lists the caller")
			}
			leavers = append(leavers, s)
		})
	}
	c.world.Run(time.Second)
	c.assertCounts(1, c.network.GetQuorums().GetMinMemberCount(), 0)
	if len(leavers) != 20-c.network.GetQuorums().GetMinMemberCount() {
		t.Fatalf("%d leaves succeeded", len(leavers))
	}
	_, err := leavers[0].leave(false)
	assertNoError(t, err)
}

func TestLeaveDoesNotCountOnOverdueMembers(t *testing.T) {
	c := newCluster(t, 3, 9)
	c.setIsolated(c.servers[:1], true)
	c.waitUntil(c.network.MembershipLease, "an overdue renewal", func() bool {
		return c.servers[0].leaseEnd-c.world.Elapsed() < c.network.MembershipLease/3
	})
	_, err := c.servers[1].leave(true)
	assertFailure(t, err, wire.FailureRefused)
	c.assertCounts(1, 9, 0)

	c.setIsolated(c.servers[:1], false)
	c.world.Run(2 * c.network.MembershipLease)
	_, err = c.servers[1].leave(true)
	assertNoError(t, err)
}

func TestExpiredMemberCannotLeaveTooFewServers(t *testing.T) {
	c := newCluster(t, 3, 8)
	c.servers[0].isStopped = true
	c.waitForMemberCount(1, 7)
	_, err := c.servers[0].leave(true)
	assertFailure(t, err, wire.FailureRefused)
}

func TestPermanentLeaveNeedsAnotherCompleteKeyspace(t *testing.T) {
	c := newCluster(t, 3, 3)
	upgraded := c.upgrade(c.servers)
	_, err := upgraded[0].leave(false)
	assertFailure(t, err, wire.FailureRefused)
	_, err = upgraded[0].leave(true)
	assertNoError(t, err)
	_, err = c.servers[0].leave(true)
	if assertFailure(t, err, wire.FailureRefused); !strings.Contains(err.Error(), "would strand records that exist only in keyspace v1") {
		t.Fatalf("the refusal %q does not explain the consequence", err)
	}
}

func TestLeaveOfOtherIncarnationKeepsListing(t *testing.T) {
	c := newCluster(t, 1, 12)
	_, err := callLeader[*wire.LeaveReply](c.servers[0], &wire.Leave{Disk: wire.Disk{Keyspace: 1, Incarnation: 99}})
	assertNoError(t, err)
	c.assertCounts(1, 12, 0)
}
