package announce_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newIntentNetwork has one settled replica set, and no periodic repair.
func newIntentNetwork(t *testing.T) *simtest.Network {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.DisableTimedRepair)
	n.Store(n.OldClient, 1)
	n.Run(2 * n.Config.MembershipLease)
	return n
}

func newIntent(n *simtest.Network, server *simulation.Node, content []byte) *wire.Intent {
	return &wire.Intent{
		Context:      wire.Context{Keyspace: simtest.OldVersion, ViewEpoch: server.Peer.GetHolder(simtest.OldVersion).Member.GetView().Epoch},
		Expiry:       n.Config.GetIntentExpiry(n.Now()),
		Fingerprints: []keyfilter.Fingerprint{keyfilter.NewFingerprint(simulation.GetScheme(simtest.OldVersion).Locate(content))},
	}
}

func TestClaimIsStoredOnlyAfterAMajorityHasItsIntent(t *testing.T) {
	n := newIntentNetwork(t)
	contents, servers := n.NewContents(2), n.GetServers()
	simtest.DropIntents(servers[:9]...)
	if results, err := n.OldClient.Provide(contents[0]); err != nil || !results[0].IsStored {
		t.Fatalf("with intents on 11 replicas the announce returned %+v and error %v, expected it stored", results, err)
	}
	n.ExpectFilterEntries(simtest.OldVersion, contents[0])
	simtest.DropIntents(servers[:10]...)
	traffic := n.ObserveWrites(n.OldClient)
	results, err := n.OldClient.Provide(contents[1])
	if traffic.EntryCount > 0 {
		t.Errorf("the provider sent %d entries without a deadline, expected 0", traffic.EntryCount)
	}
	if holders := n.GetHolders(simtest.OldVersion, contents[1]); err != nil || results[0].IsStored || results[0].HolderCounts[simtest.OldVersion] != 0 || len(holders) > 0 {
		t.Fatalf("with intents on 10 replicas the announce returned %+v and error %v, and has %d holders; expected none", results, err, len(holders))
	}
	n.AcceptWrites()
	if !n.WaitUntil(n.Config.ReannounceInterval, func() bool { return len(n.GetHolders(simtest.OldVersion, contents[1])) > 0 }) {
		t.Fatal("the provider has not repeated its announce")
	}
	n.ExpectFilterEntries(simtest.OldVersion, contents[1])
}

// 9 replicas are far away, so the announce takes two round trips to the others unless it waits for them.
func TestClaimFollowsTheQuorumOfItsIntentAtOnce(t *testing.T) {
	n := newIntentNetwork(t)
	const nearDelay, farDelay = 10 * time.Millisecond, 200 * time.Millisecond
	delays := map[identity.Endpoint]time.Duration{}
	for _, server := range n.GetServers()[:9] {
		delays[server.Endpoint] = farDelay
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return max(delays[from], delays[to], nearDelay), true
	}
	var intentTime, storeTime time.Duration
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Intent:
			intentTime = n.Elapsed()
		case *wire.Store:
			storeTime = n.Elapsed()
		}
	}
	n.Store(n.OldClient, 1)
	if delay := storeTime - intentTime; delay < 2*nearDelay || delay >= farDelay {
		t.Errorf("the last Store left %v after the last Intent, expected from %v to %v", delay, 2*nearDelay, farDelay)
	}
}

func TestIntentIsAcknowledgedOnlyUnderItsViewByAnAcceptedDisk(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0)
	n.Run(2 * n.Config.MembershipLease)
	content := n.NewContents(1)[0]
	closest := n.GetClosest(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content))
	server := closest[0]
	expectReceipt := func(name string, server *simulation.Node, isExpected bool, edit func(*wire.Intent)) {
		t.Helper()
		intent := newIntent(n, server, content)
		edit(intent)
		reply, err := n.SendRequest(n.OldClient, server, intent)
		storetest.RequireNoError(t, err)
		if answer, isAnswer := reply.(*wire.IntentReply); !isAnswer || answer.Receipt.IsAcknowledged != isExpected {
			t.Errorf("%s: the reply is %+v, expected IsAcknowledged %t", name, reply, isExpected)
		}
		if entry := simtest.GetFilterEntry(server, simtest.OldVersion, content); isExpected && entry.Expiry < intent.Expiry || entry.Deadline != 0 ||
			entry.Expiry > keyfilter.RoundTime(n.Now().Add(n.Config.GetRetention()).UnixMilli()) {
			t.Errorf("%s: the entry is %+v after an intent until %d", name, entry, intent.Expiry)
		}
	}
	expectReceipt("valid", server, true, func(*wire.Intent) {})
	expectReceipt("no replica", closest[len(closest)-1], false, func(*wire.Intent) {})
	expectReceipt("older view", server, false, func(intent *wire.Intent) { intent.Context.ViewEpoch-- })
	confirmation := newIntent(n, server, content)
	confirmation.IsConfirmed = true
	if _, err := n.SendRequest(n.OldClient, server, confirmation); err == nil {
		t.Error("the server took a client's confirmation")
	} else if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("a client's confirmation failed with %v, expected a refusal", err)
	}
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease + n.Config.WriteGrace + time.Second)
	expectReceipt("after the write grace", server, true, func(*wire.Intent) {})
	expectReceipt("beyond the retention", server, false, func(intent *wire.Intent) { intent.Expiry += time.Minute.Milliseconds() })
	server.Crash()
	server.Start()
	expectReceipt("restarted without coordinators", server, false, func(*wire.Intent) {})
}

// The requests arrive at one instant, so all of them count in the server's loads.
func TestAnonymousIntentsAreSmallAndKeepNoWriteOut(t *testing.T) {
	n := newIntentNetwork(t)
	server := n.GetServers()[0]
	intent := newIntent(n, server, n.NewContents(1)[0])
	large := *intent
	large.IsAnonymous, large.Fingerprints = true, make([]keyfilter.Fingerprint, wire.MaxAnonymousIntentCount+1)
	if _, err := n.SendRequest(n.OldClient, server, &large); err == nil {
		t.Errorf("the server took an anonymous intent of %d keys", len(large.Fingerprints))
	}
	anonymous, busyCount := *intent, 0
	anonymous.IsAnonymous = true
	countRefusal := func(reply wire.Message) {
		if _, isFailure := reply.(*wire.Failure); isFailure {
			busyCount++
		}
	}
	for range 1000 {
		server.Peer.HandleRequest(host.Caller{}, &anonymous, countRefusal)
	}
	anonymousCount := busyCount
	if server.Peer.HandleRequest(host.Caller{ID: n.OldClient.Key.ID()}, intent, countRefusal); anonymousCount == 0 || busyCount > anonymousCount {
		t.Errorf("the server refused %d anonymous intents and %d others, expected some and 0", anonymousCount, busyCount-anonymousCount)
	}
}

func TestAnnounceAuthenticatesAnIntentThatServersRefuse(t *testing.T) {
	n := newIntentNetwork(t)
	refusalCount := 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		intent, isIntent := request.(*wire.Intent)
		if isIntent && intent.IsAnonymous {
			refusalCount++
			send(wire.NewFailure(wire.FailureBusy, "injected failure"))
		}
		return isIntent && intent.IsAnonymous
	})
	if n.Store(n.OldClient, 1); refusalCount != keyspace.ReplicaCount {
		t.Errorf("the provider sent %d anonymous intents, expected one to each replica", refusalCount)
	}
}

func TestBulkIntentAsksFewReplicasAndStandsForTheReserve(t *testing.T) {
	const slack, askedCount = 2, 13 // the replies beyond the quorum come too late for their grants
	n := newIntentNetwork(t)
	isAsked, reserveCount := map[identity.Endpoint]bool{}, 0
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		switch request := message.(type) {
		case *wire.Intent:
			isAsked[to] = true
		case *wire.Reserve:
			if request.EntryCount > 0 && isAsked[to] {
				reserveCount++
			}
		}
	}
	if n.Store(n.OldClient, 200); len(isAsked) != askedCount || reserveCount > slack {
		t.Errorf("the intent went to %d replicas, which got %d Reserves; expected %d and at most %d", len(isAsked), reserveCount, askedCount, slack)
	}
}

// The silent servers still answer probes, so the provider asks some of them first.
func TestBulkIntentAsksItsSparesBeforeAnyTimeout(t *testing.T) {
	n := newIntentNetwork(t)
	simtest.DropIntents(n.GetServers()[:9]...)
	startTime := n.Elapsed()
	if n.Store(n.OldClient, 200); n.Elapsed()-startTime >= n.Config.RequestTimeout/2 {
		t.Errorf("the announce took %v, expected less than half a request timeout", n.Elapsed()-startTime)
	}
}

func TestIntentOutlastsRepliesThatTakeTwoRequestTimeouts(t *testing.T) {
	for _, idCount := range []int{1, 200} {
		t.Run(fmt.Sprint(idCount, " ids"), func(t *testing.T) {
			n := newIntentNetwork(t)
			for _, server := range n.GetServers() {
				server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
					var delay time.Duration
					if _, isIntent := request.(*wire.Intent); isIntent {
						delay = 2 * n.Config.RequestTimeout
					}
					server.Host.AfterFunc(delay, func() { server.Peer.HandleRequest(caller, request, send) })
				}))
			}
			n.Store(n.OldClient, idCount)
		})
	}
}

func TestFailedIntentDoesNotDelayTheLeasesOfKnownIDs(t *testing.T) {
	n := newIntentNetwork(t)
	known, holder := n.Store(n.OldClient, 1)[0], n.GetServers()[0]
	n.Run(time.Minute)
	previousExpiry := holder.GetRecords(simtest.OldVersion, known)[0].Lease.Expiry
	simtest.DropIntents(n.GetServers()[10:]...)
	n.OldClient.Peer.Provide([][]byte{known, n.NewContents(1)[0]}, 0, func([]announce.Result, error) {})
	n.Run(n.Config.RequestTimeout / 2)
	if expiry := holder.GetRecords(simtest.OldVersion, known)[0].Lease.Expiry; expiry <= previousExpiry {
		t.Errorf("the known id expires at %d while the intent is overdue, expected after %d", expiry, previousExpiry)
	}
}

func TestKnownIDIsConfirmedBesideAnIDWithoutADeadline(t *testing.T) {
	n := newIntentNetwork(t)
	contents := append(n.Store(n.OldClient, 1), n.NewContents(1)...)
	simtest.DenyIntents(n.GetServers()...)
	if results, err := n.OldClient.Provide(contents...); err != nil || !results[0].IsStored || results[1].IsStored {
		t.Errorf("the announce returned %+v and error %v, expected only the first id stored", results, err)
	}
}
