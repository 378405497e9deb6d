package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// interruptCall crashes and restarts the old client during a call of which no server has a record.
func interruptCall(n *simtest.Network, contents [][]byte) {
	n.RefuseWrites()
	n.OldClient.Peer.Provide(contents, 0, func([]announce.Result, error) {})
	n.Run(100 * time.Millisecond)
	n.OldClient.Crash()
	n.Run(time.Second)
	n.AcceptWrites()
	n.OldClient.Start()
}

func TestRepeatedCallReplacesTheRetryAfterARestart(t *testing.T) {
	const serverCount, idCount = 8, 200
	n := simtest.NewSettledNetwork(t, serverCount)
	contents := n.NewContents(idCount)
	interruptCall(n, contents)
	n.WaitUntilReady()
	traffic := n.ObserveWrites(n.OldClient)
	n.OldClient.Peer.Provide(contents, 0, func([]announce.Result, error) {})
	n.Run(time.Minute)
	if status := n.OldClient.Peer.GetStatus().Provider; traffic.EntryCount > serverCount*idCount || traffic.ExtendCount > 0 || status.UnconfirmedCount > 0 {
		t.Errorf("the provider sent %d entries and %d renewals with the status %+v, expected at most %d, 0 and nothing unconfirmed", traffic.EntryCount, traffic.ExtendCount, status, serverCount*idCount)
	}
}

func TestIDsThatARepeatedCallHasTakenOverSurviveAnotherCrash(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := n.NewContents(200)
	interruptCall(n, contents)
	n.RefuseWrites()
	n.OldClient.Peer.Provide(contents[50:150], 0, func([]announce.Result, error) {})
	n.Run(100 * time.Millisecond)
	interruptCall(n, n.NewContents(1)) // which saves the state
	if n.Run(time.Minute); n.CountLapsed(simtest.OldVersion, contents) > 0 {
		t.Errorf("v1 lacks %d ids, expected 0", n.CountLapsed(simtest.OldVersion, contents))
	}
}

func TestRetryComparesOnceWithServersThatHaveNothing(t *testing.T) {
	const serverCount = 8
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime)
	contents := n.NewContents(200)
	interruptCall(n, contents)
	traffic := n.ObserveWrites(n.OldClient)
	if n.Run(time.Minute); traffic.ExtendCount != serverCount || n.CountLapsed(simtest.OldVersion, contents) > 0 {
		t.Errorf("the provider sent %d renewals and v1 lacks %d ids, expected %d and 0", traffic.ExtendCount, n.CountLapsed(simtest.OldVersion, contents), serverCount)
	}
}

// Each of the 16 calls would otherwise repeat its attempt after every timeout.
func TestFailingWritesShareOneAttemptInAProbeInterval(t *testing.T) {
	const serverCount, duration = 8, 2 * time.Minute
	n := simtest.NewSettledNetwork(t, serverCount)
	isSilent, requestCount := true, 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		return isSilent && wire.GetClass(request) == wire.ClassWrite
	})
	for range 16 {
		n.OldClient.Peer.Provide(n.NewContents(20), time.Hour, func([]announce.Result, error) {})
	}
	n.Run(time.Minute)
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isIntent := message.(*wire.Intent); isIntent && from == n.OldClient.Endpoint {
			requestCount++
		}
	}
	n.Run(duration)
	if maxCount := serverCount * int(duration/n.Config.ProbeInterval+1); requestCount == 0 || requestCount > maxCount {
		t.Errorf("the provider sent %d intents in %v, expected 1 to %d", requestCount, duration, maxCount)
	}
	isSilent = false
	if n.Run(2 * n.Config.ProbeInterval); n.OldClient.Peer.GetStatus().Provider.UnconfirmedCount > 0 {
		t.Errorf("the status after the recovery is %+v, expected nothing unconfirmed", n.OldClient.Peer.GetStatus().Provider)
	}
}

// A third of the servers take 2 s for each Store, so most quorums wait for one of them.
func TestSlowServersDelayNoOtherRegion(t *testing.T) {
	const serverCount, idCount, delay = 220, 1600, 2 * time.Second
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	for _, server := range n.GetServers()[:serverCount/3] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
				if _, isStore := request.(*wire.Store); isStore {
					server.Host.AfterFunc(delay, func() { send(reply) })
				} else {
					send(reply)
				}
			})
		}))
	}
	startTime := n.Elapsed()
	if n.Store(n.OldClient, idCount); n.Elapsed()-startTime > delay*7/4 {
		t.Errorf("the announce took %v, expected at most %v", n.Elapsed()-startTime, delay*7/4)
	}
}
