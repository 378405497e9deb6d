package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// In each renewal interval, another server's messages to the coordinators take 1.5 s longer, as on saturated cores.
func TestLateRenewalsCauseFewSpreadsAndACrashStillCausesOne(t *testing.T) {
	const serverCount, delay = 36, 1500 * time.Millisecond
	n := simtest.NewSettledNetwork(t, serverCount)
	servers, spreadCounts := n.GetServers(), map[identity.PeerID]int{}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if slow := servers[1+int(n.Elapsed()/n.Config.RenewInterval)%(serverCount-1)]; from == slow.Endpoint && slices.Contains(n.Config.Coordinators, to) {
			return delay, true
		}
		return time.Millisecond, true
	}
	n.Run(time.Minute)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isSpread := message.(*wire.Spread); isSpread {
			for _, id := range request.Excluded {
				spreadCounts[id]++
			}
		}
	}
	const duration = (serverCount - 1) * 3 * time.Second
	if n.Run(duration); len(spreadCounts) > serverCount*2/5 {
		t.Errorf("%d of %d late servers caused spreads, expected at most two fifths", len(spreadCounts), serverCount-1)
	}
	t.Logf("%d late servers caused spreads", len(spreadCounts))
	servers[0].Crash()
	if n.Run(n.Config.MembershipLease); spreadCounts[servers[0].Endpoint.ID] == 0 {
		t.Error("no spread was requested within a lease of a crash")
	}
}

func TestFailedSpreadIsRequestedLessAndLessOften(t *testing.T) {
	for name, c := range map[string]struct {
		reason          wire.FailureCode
		duration        time.Duration
		maxRequestCount int
	}{"busy": {wire.FailureBusy, 12 * time.Second, 4}, "refused": {wire.FailureRefused, 5 * time.Minute, 6}} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewSettledNetwork(t, 24)
			servers, requestCount := n.GetServers(), 0
			simtest.InterceptRequests(servers[1:2], func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
				_, isSpread := request.(*wire.Spread)
				if isSpread {
					requestCount++
					send(wire.NewFailure(c.reason, "injected failure"))
				}
				return isSpread
			})
			servers[0].Crash()
			if n.Run(c.duration); requestCount < 2 || requestCount > c.maxRequestCount {
				t.Errorf("%d requests in %v, expected 2 to %d", requestCount, c.duration, c.maxRequestCount)
			}
		})
	}
}
