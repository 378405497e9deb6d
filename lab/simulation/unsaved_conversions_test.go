package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// storeBehindUnconvertedID returns a stored id of the old client. Bridges do not answer for the id before it.
func (n *network) storeBehindUnconvertedID() [][]byte {
	earlier := n.newContents(1)
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		conversion, isConversion := request.(*wire.Convert)
		return isConversion && slices.ContainsFunc(conversion.Entries, func(entry wire.ConvertedEntry) bool { return bytes.Equal(entry.Multihash, earlier[0]) })
	})
	n.oldClient.Peer.Provide(earlier, 0, func([]announce.Result, error) {})
	n.Run(100 * time.Millisecond)
	return n.store(n.oldClient, 1)
}

func TestOldProviderRenewsItsLatestIDWithoutBridges(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ isRestarted, isBehindUnconverted bool }{
		"running": {}, "restarted": {isRestarted: true},
		"behind an unconverted id":           {isBehindUnconverted: true},
		"restarted behind an unconverted id": {isRestarted: true, isBehindUnconverted: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLifetime(2*time.Minute, 55*time.Second))
			n.moveToNewOnly()
			n.Run(2 * time.Second) // the client learns the policy
			n.storeAndAwaitRenewal(n.oldClient, 5)
			var recent [][]byte
			if variant.isBehindUnconverted {
				recent = n.storeBehindUnconvertedID()
			} else {
				recent = n.store(n.oldClient, 1)
			}
			interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
				_, isConversion := request.(*wire.Convert)
				return isConversion
			})
			if variant.isRestarted {
				n.oldClient.Crash()
				n.oldClient.Start()
			}
			n.Run(2 * n.Config.RecordLifetime)
			if !n.getFindableExpiry(recent[0]).After(n.Now()) {
				t.Error("the STORED id has lapsed, expected its renewal")
			}
		})
	}
}
