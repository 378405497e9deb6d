package coordinator

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// changeAddress restarts the server on the next port.
func (s *testServer) changeAddress() {
	s.host.Crash()
	s.endpoint.Address = netip.AddrPortFrom(s.endpoint.Address.Addr(), s.endpoint.Address.Port()+1)
	s.host = s.cluster.world.AddHost(s.endpoint)
	s.client = membership.NewClient(s.host, &s.cluster.network.Coordinators)
}

func TestRenewListsServersPerKeyspace(t *testing.T) {
	for _, coordinatorCount := range []int{1, 3, 5} {
		c := newCluster(t, coordinatorCount, 60)
		upgraded := c.upgrade(c.servers[:3])
		c.world.Run(2 * c.network.RenewInterval)
		c.assertCounts(1, 60, 0)
		c.assertCounts(2, 3, 0)
		if base := c.servers[0]; base.view.Prefix.Len() != 1 || len(upgraded[0].view.Members) != 3 || base.grant.View != nil {
			t.Fatalf("got base region %s, %d upgraded members and resent view %v", base.view.Prefix, len(upgraded[0].view.Members), base.grant.View)
		}
	}
}

func TestRenewRejectsInvalidRequests(t *testing.T) {
	c := newCluster(t, 1, 0)
	s := c.newServer()
	for _, address := range []string{"0.0.0.0:4100", "[::]:4100", "[::ffff:0.0.0.0]:4100", "10.0.0.1:0", "224.0.0.1:4100"} {
		request := s.newRenew()
		request.Address = netip.MustParseAddrPort(address)
		_, err := callLeader[*wire.Grant](s, request)
		assertFailure(t, err, wire.FailureInvalid)
	}
	request := s.newRenew()
	request.Disk.Keyspace = 3
	_, err := callLeader[*wire.Grant](s, request)
	assertFailure(t, err, wire.FailureUnsupported)
	request = s.newRenew()
	request.Address = netip.MustParseAddrPort("10.9.9.9:1") // no virtual host listens there
	_, err = callLeader[*wire.Grant](s, request)
	assertFailure(t, err, wire.FailureRefused)
	request = s.newRenew()
	request.ViewEpoch = 1 << 30
	_, err = callLeader[*wire.Grant](s, request)
	assertFailure(t, err, wire.FailureRefused)
	c.assertCounts(1, 0, 0)
}

func TestOnlyNewIncarnationRestartsSettling(t *testing.T) {
	c := newCluster(t, 3, 0)
	s := c.newServer()
	renewUntilSettled := func() {
		t.Helper()
		start := c.world.Elapsed()
		for assertNoError(t, s.renew()); !s.grant.IsSettled; assertNoError(t, s.renew()) {
			c.world.Run(100 * time.Millisecond)
		}
		if elapsed, bound := c.world.Elapsed()-start, c.network.GetLeaseBound(); elapsed < bound || elapsed > bound+time.Second {
			t.Fatalf("settled after %v, expected a little over %v", elapsed, bound)
		}
	}
	renewUntilSettled()
	s.changeAddress()
	if assertNoError(t, s.renew()); !s.grant.IsSettled || s.grant.View == nil {
		t.Fatalf("a new address got %+v, expected a settled grant with a new view", s.grant)
	}
	s.disk = wire.Disk{Keyspace: 1, Incarnation: 7}
	renewUntilSettled()
	c.assertCounts(1, 1, 0)
}

func TestEpochsNeverOutrunRealTime(t *testing.T) {
	c := newCluster(t, 3, 0)
	startEpoch := c.getRoster().GetEpoch()
	c.waitUntil(time.Second, "the next epoch", func() bool { return c.getRoster().GetEpoch() > startEpoch })
	lastEpoch, lastTime, epochCount := c.getRoster().GetEpoch(), c.world.Elapsed(), 0
	c.world.AfterFunc(3*time.Second, func() { c.crash(c.getLeaderIndex()) })
	c.world.RunUntil(10*time.Second, func() bool {
		if epoch, now := c.getRoster().GetEpoch(), c.world.Elapsed(); epoch > lastEpoch {
			if epoch.Since(lastEpoch) > now-lastTime || now-lastTime < c.network.EpochInterval {
				t.Errorf("epochs %d and %d were applied %v apart", lastEpoch, epoch, now-lastTime)
			}
			lastEpoch, lastTime, epochCount = epoch, now, epochCount+1
		}
		return false
	})
	if epochCount < 32 || lastEpoch < 8000 {
		t.Fatalf("an idle network reached epoch %d in %d steps within 10 s", lastEpoch, epochCount)
	}
}

func TestStaleDiskIsRefusedUntilHorizon(t *testing.T) {
	c := newCluster(t, 3, 10)
	s := c.newServer()
	for range 3 {
		assertNoError(t, s.renew())
	}
	s.disk.Counter = 1
	assertFailure(t, s.renew(), wire.FailureStaleDisk)

	c.world.Run(2 * c.network.EpochInterval)
	c.crash(c.getLeaderIndex())
	c.waitUntilReady()
	assertFailure(t, s.renew(), wire.FailureStaleDisk)
	_, err := s.leave(true)
	assertFailure(t, err, wire.FailureStaleDisk)

	c.waitUntil(2*c.network.MembershipLease, "the expiry", func() bool { return !s.getListing().IsMember() })
	c.world.Run(c.network.GetHorizon())
	assertFailure(t, s.renew(), wire.FailureStaleDisk)
	c.assertCounts(1, 10, 0)
	c.waitUntil(c.network.GetHorizon()/4, "the pruning of the server", func() bool { return s.getListing() == nil })
}

func TestIsolatedLeaderGrantsNothing(t *testing.T) {
	c := newCluster(t, 3, 0)
	s := c.newServer()
	assertNoError(t, s.renew())
	leaderIndex := c.getLeaderIndex()
	c.isolated[c.network.Coordinators[leaderIndex].ID], c.isolated[s.endpoint.ID] = true, true
	_, err := callOne[*wire.Grant](s, leaderIndex, s.newRenew())
	assertFailure(t, err, wire.FailureBusy)
}

func TestGrantWaitsForMajoritySignatures(t *testing.T) {
	c := newCluster(t, 3, 0)
	leaderIndex, s := c.getLeaderIndex(), c.newServer()
	isDroppingSigning, isSigning := true, false
	c.world.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		request, isConsensus := message.(*wire.Consensus)
		isSigning = isConsensus && request.Payload[0] == serviceSigning
	}
	c.world.Link = func(_, _ identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !isDroppingSigning || !isSigning
	}
	_, err := callOne[*wire.Grant](s, leaderIndex, s.newRenew())
	assertFailure(t, err, wire.FailureBusy)
	isDroppingSigning = false
	assertNoError(t, s.renew())
}

func TestFollowerSignsOnlyAppliedState(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.world.Run(c.network.EpochInterval)
	follower, current := c.coordinators[c.getFollowerIndex(1)], c.servers[0].view.ID
	isSigned := func(s subject) bool {
		var reply wire.Message
		follower.signSubjects([]subject{s}, func(message wire.Message) { reply = message })
		c.waitUntil(c.network.RenewInterval, "a reply", func() bool { return reply != nil })
		_, hasSignatures := reply.(*wire.Consensus)
		return hasSignatures
	}
	if !isSigned(subject{viewID: current}) {
		t.Fatal("the follower did not sign the current view")
	}
	future, otherPrefix := current, current
	future.Epoch += 1 << 20
	otherPrefix.Prefix = current.Prefix.Child(0)
	for _, s := range []subject{{viewID: future}, {viewID: otherPrefix}, {isPolicy: true, policySequence: 1}} {
		if isSigned(s) {
			t.Errorf("the follower signed %+v", s)
		}
	}
	_, err := callOne[*wire.Consensus](c.servers[0], 0, &wire.Consensus{Payload: []byte{serviceSigning, 0, 0}})
	assertFailure(t, err, wire.FailureForbidden)
}

func TestHistoryOfAFullReplicaSetEndsAtTheHorizon(t *testing.T) {
	c := newCluster(t, 3, 21)
	c.world.Run(2 * c.network.RenewInterval)
	past := c.servers[1].view
	_, err := c.servers[0].leave(false)
	assertNoError(t, err)
	c.world.Run(c.network.GetHorizon() * 5 / 4)
	_, err = callOne[*wire.History](c.servers[1], c.getFollowerIndex(1), &wire.GetHistory{Keyspace: 1, Epoch: past.Epoch})
	assertFailure(t, err, wire.FailureRefused)
}

func TestHistoryOnFollower(t *testing.T) {
	c := newCluster(t, 3, 10)
	c.world.Run(2 * c.network.RenewInterval)
	leaver, mover, past := c.servers[0], c.servers[1], c.servers[2].view
	_, err := leaver.leave(false)
	assertNoError(t, err)
	mover.isStopped = true
	c.world.Run(c.network.EpochInterval)
	mover.changeAddress()
	assertNoError(t, mover.renew())
	getHistory := func(epoch view.Epoch) (*wire.History, error) {
		return callOne[*wire.History](leaver, c.getFollowerIndex(1), &wire.GetHistory{Keyspace: 1, Epoch: epoch})
	}

	history, err := getHistory(past.Epoch + 1)
	assertNoError(t, err)
	if history.View.ID != past.ID || len(history.View.Members) != 10 || history.View.FindMember(mover.endpoint.ID).Endpoint != mover.endpoint {
		t.Fatalf("got %+v, expected view %v with the latest addresses", history.View, past.ID)
	}
	for i, member := range history.View.Members {
		if expected := member.Endpoint.ID != leaver.endpoint.ID; history.Listed[i] != expected {
			t.Errorf("Listed[%d] is %v, expected %v", i, history.Listed[i], expected)
		}
	}
	if history, err = getHistory(0); err != nil || history.View.ID != (view.ID{Keyspace: 1}) || len(history.View.Members) != 0 {
		t.Fatalf("got %+v and error %v for epoch 0", history, err)
	}
	_, err = getHistory(c.getRoster().GetEpoch() + 1000)
	assertFailure(t, err, wire.FailureBusy)
	c.world.Run(c.network.GetHorizon() * 5 / 4)
	if history, err = getHistory(past.Epoch); err != nil || history.View.ID != past.ID || len(history.View.Members) != 10 {
		t.Fatalf("got %+v and error %v, expected the small view %v until the filter horizon", history, err, past.ID)
	}
	_, err = getHistory(c.servers[2].grant.Horizon)
	assertNoError(t, err)
	c.world.Run(c.network.GetRetention() + c.network.GetHorizon())
	_, err = getHistory(past.Epoch)
	assertFailure(t, err, wire.FailureRefused)
}

func TestSeedsWithoutLeader(t *testing.T) {
	c := newCluster(t, 3, 50)
	c.world.Run(c.network.RenewInterval)
	for i := range c.hosts {
		c.crash(i)
	}
	c.start(1)
	c.world.Run(c.network.RenewInterval)
	seeds, err := callOne[*wire.Seeds](c.operator, 1, &wire.GetSeeds{Keyspace: keyspace.BaseVersion})
	assertNoError(t, err)
	slices.SortFunc(seeds.Servers, func(a, b identity.Endpoint) int { return a.ID.Compare(b.ID) })
	if distinctCount := len(slices.Compact(seeds.Servers)); distinctCount != seedCount || c.coordinators[1].GetStatus().IsReady {
		t.Fatalf("got %d distinct seeds and status %+v", distinctCount, c.coordinators[1].GetStatus())
	}
}
