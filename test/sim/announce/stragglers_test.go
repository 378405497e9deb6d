package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// refuseWithoutGrant answers request as a full server does if it asks for admission, and reports whether it has.
func refuseWithoutGrant(request *wire.Store, send func(wire.Message)) bool {
	if request.Admission != nil {
		send(wire.NewFailure(wire.FailureBusy, "the server has no room"))
	}
	return request.Admission != nil
}

// refuseReserves makes servers admit Stores only through a Reserve for which isRefused returns false.
func refuseReserves(servers []*simulation.Node, isRefused func(*wire.Reserve) bool) {
	simtest.InterceptRequests(servers, func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		switch request := request.(type) {
		case *wire.Intent:
			request.NeedsGrant = false
		case *wire.Store:
			return refuseWithoutGrant(request, send)
		case *wire.Reserve:
			if request.EntryCount > 0 && isRefused(request) {
				send(&wire.ReserveReply{Context: wire.Context{Keyspace: request.Context.Keyspace}, RetryMilliseconds: 500})
				return true
			}
		}
		return false
	})
}

func expectStoredWithin(n *simtest.Network, provider *simulation.Node, idCount int, maxDuration time.Duration) {
	n.T.Helper()
	startTime := n.Elapsed()
	var results []announce.Result
	err := simulation.Await(n.Cluster, func(done func(error)) {
		provider.Peer.Provide(n.NewContents(idCount), time.Minute, func(announced []announce.Result, err error) {
			results = announced
			done(err)
		})
	})
	isStored := err == nil && !slices.ContainsFunc(results, func(result announce.Result) bool { return !result.IsStored })
	if duration := n.Elapsed() - startTime; !isStored || duration > maxDuration {
		n.T.Errorf("the call ended after %v with isStored %v and error %v, expected all ids stored within %v", duration, isStored, err, maxDuration)
	}
}

// The second attempt asks only the 6 servers that have failed in the first.
func TestRepeatedAttemptThatBlocksAQuorumPassesAServersQueue(t *testing.T) {
	n, hasExtend := newIntentNetwork(t), false
	simtest.InterceptRequests(n.GetServers()[:6], func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		switch request := request.(type) {
		case *wire.Intent:
			request.NeedsGrant = false
		case *wire.Store:
			return refuseWithoutGrant(request, send)
		case *wire.Extend:
			hasExtend = true
		case *wire.Reserve:
			if hasExtend && !request.IsBlocking {
				send(&wire.ReserveReply{Context: wire.Context{Keyspace: simtest.OldVersion}, RetryMilliseconds: 30_000})
			}
			return !hasExtend || !request.IsBlocking
		}
		return false
	})
	expectStoredWithin(n, n.OldClient, 100, n.Config.RequestTimeout+5*time.Second)
}

func TestCallEndsSoonAfterALateQuorumOfBusyServers(t *testing.T) {
	const quorumDelay = 12 * time.Second
	n := newIntentNetwork(t)
	quorumTime := n.Elapsed() + quorumDelay
	refuseReserves(n.GetServers()[:5], func(*wire.Reserve) bool { return true })
	refuseReserves(n.GetServers()[5:], func(*wire.Reserve) bool { return n.Elapsed() < quorumTime })
	expectStoredWithin(n, n.OldClient, 100, quorumDelay+7*time.Second)
}

// Servers store the records of the first attempt without an acknowledgement.
func TestSupersededAttemptDoesNotWaitForBusyServers(t *testing.T) {
	const admissionDelay = 5 * time.Second
	n := newIntentNetwork(t)
	servers, admissionTime := n.GetServers(), n.Elapsed()+admissionDelay
	epoch := servers[0].Peer.GetHolder(simtest.OldVersion).Member.GetView().Epoch
	refuseReserves(servers[:4], func(*wire.Reserve) bool { return true })
	refuseReserves(servers[4:], func(*wire.Reserve) bool { return n.Elapsed() < admissionTime })
	n.AfterFunc(0, func() { n.AddPeer(config.RoleServer, simtest.OldVersion) })
	expectStoredWithin(n, n.OldClient, 2000, admissionDelay+4*time.Second)
	if servers[0].Peer.GetHolder(simtest.OldVersion).Member.GetView().Epoch == epoch {
		t.Error("the view has not changed during the call")
	}
}

func TestBusyBestEffortKeyspaceDoesNotDoubleALongCall(t *testing.T) {
	const requiredDelay = 30 * time.Second
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, keyspace.ReplicaCount, simtest.UseProductionLifetime)
	admissionTime := n.Elapsed() + requiredDelay
	refuseReserves(n.GetServers(), func(request *wire.Reserve) bool {
		return request.Context.Keyspace == simtest.NewVersion || n.Elapsed() < admissionTime
	})
	expectStoredWithin(n, n.NewClient, 100, requiredDelay+12*time.Second)
}

func TestBestEffortWriteRanksLastAtBusyServers(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, keyspace.ReplicaCount, simtest.UseProductionLifetime)
	maxAges, admissionTime := map[keyspace.Version]uint32{}, n.Elapsed()+3*time.Second
	refuseReserves(n.GetServers(), func(request *wire.Reserve) bool {
		maxAges[request.Context.Keyspace] = max(maxAges[request.Context.Keyspace], request.AgeMilliseconds)
		return n.Elapsed() < admissionTime
	})
	n.Store(n.NewClient, 100)
	if age, hasReserved := maxAges[simtest.NewVersion]; !hasReserved || age > 0 || maxAges[simtest.OldVersion] < 2000 {
		t.Errorf("the highest ages by keyspace are %v ms, expected about 3000 in v1 and 0 in v2", maxAges)
	}
}

func TestWriteThatAStepAddsRanksByTheAgeOfItsCall(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, keyspace.ReplicaCount, simtest.UseProductionLifetime, simtest.UseLowGates)
	hasStepped, isDone, ages := false, false, []time.Duration(nil)
	refuseReserves(n.GetServers(), func(request *wire.Reserve) bool {
		if request.Context.Keyspace == simtest.NewVersion {
			ages = append(ages, time.Duration(request.AgeMilliseconds)*time.Millisecond)
		}
		return !hasStepped
	})
	startTime := n.Elapsed()
	n.OldClient.Peer.Provide(n.NewContents(100), time.Hour, func([]announce.Result, error) { isDone = true })
	n.Run(5 * time.Second)
	n.WaitForPhase("prefer-new")
	minAge := n.Elapsed() - startTime - time.Second
	hasStepped = true
	if !n.WaitUntil(time.Minute, func() bool { return isDone }) || len(ages) == 0 || slices.Min(ages) < minAge {
		t.Errorf("the call has isDone %v and the ages %v in v2, expected it to end with ages of at least %v", isDone, ages, minAge)
	}
}

// Each server gets one small request, so no delivery shows that the link is fast. The first call gives the provider its baselines.
func TestDelaysOfSomeServersDoNotSerializeACall(t *testing.T) {
	const callCount, maxDuration = 24, 50 * time.Second // 80 s with one request at a time
	n := simtest.NewNetwork(t, 100, 0, simtest.UseProductionLifetime)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 25 * time.Millisecond, true }
	n.Store(n.OldClient, 400)
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) {
		if to == n.OldClient.Endpoint && n.Random().IntN(4) == 0 {
			return 100 * time.Millisecond, true
		}
		return 25 * time.Millisecond, true
	}
	startTime := n.Elapsed()
	for range callCount {
		n.Store(n.OldClient, 300)
	}
	if duration := n.Elapsed() - startTime; duration > maxDuration {
		t.Errorf("%d calls took %v, expected at most %v", callCount, duration, maxDuration)
	}
}
