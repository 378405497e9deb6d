package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestSilentBridgesDelayASingleAnnounceLittle(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	var silent map[identity.Endpoint]bool
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return linkDelay, !silent[to] }
	n.Run(2 * time.Second) // the client learns the policy
	n.store(n.oldClient, 1)
	// An announce takes one round trip to the bridges and one to the holders. A
	// second silent bridge is replaced after half of that.
	for silentCount, maxRoundTripCount := range []time.Duration{3, 3, 6} {
		silent = map[identity.Endpoint]bool{}
		n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
			if _, isDelegated := message.(*wire.DelegatedWrite); isDelegated && len(silent) < silentCount {
				silent[to] = true
			}
		}
		startTime := n.Elapsed()
		n.store(n.oldClient, 1)
		if duration, maxDuration := n.Elapsed()-startTime, maxRoundTripCount*2*linkDelay; duration > maxDuration || len(silent) != silentCount {
			t.Errorf("with %d of %d bridges silent an announce took %v, expected at most %v", len(silent), silentCount, duration, maxDuration)
		}
	}
}
