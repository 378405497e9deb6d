package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each reply shows only the next view, as servers do that learn of joins at different times.
func TestAttemptsUnderASeriesOfViewsBackOff(t *testing.T) {
	const viewCount = 2
	n := newIntentNetwork(t)
	member := n.GetServers()[0].Peer.GetHolder(simtest.OldVersion).Member
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, from != n.OldClient.Endpoint
	}
	var views []*view.View
	for range viewCount {
		previous := member.GetView()
		n.AddPeer(config.RoleServer, simtest.OldVersion)
		if !n.WaitUntil(time.Minute, func() bool { return member.GetView().Epoch > previous.Epoch }) {
			t.Fatal("a join has not changed the view")
		}
		views = append(views, member.GetView())
	}
	startTimes := map[view.Epoch]time.Duration{}
	simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
		intent, isIntent := request.(*wire.Intent)
		if !isIntent || caller.ID != n.OldClient.Key.ID() {
			return false
		}
		if _, exists := startTimes[intent.Context.ViewEpoch]; !exists {
			startTimes[intent.Context.ViewEpoch] = n.Elapsed()
		}
		index := slices.IndexFunc(views, func(v *view.View) bool { return v.Epoch > intent.Context.ViewEpoch })
		if index >= 0 {
			send(&wire.IntentReply{Context: wire.Context{Keyspace: simtest.OldVersion, ViewEpoch: views[index].Epoch, View: views[index]}})
		}
		return index >= 0
	})
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return time.Millisecond, true }
	n.Store(n.OldClient, 100)
	minDuration := n.OldClient.Peer.Router.GetHedgeDelay()
	if duration := startTimes[views[viewCount-1].Epoch] - startTimes[views[viewCount-2].Epoch]; len(startTimes) <= viewCount || duration < minDuration {
		t.Errorf("the last two of %d attempts began %v apart, expected %d attempts and at least %v", len(startTimes), duration, viewCount+1, minDuration)
	}
}
