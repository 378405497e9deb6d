package migration_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// storeBehindUnconvertedID returns a stored id of the old client. Bridges do not answer for the id before it.
func storeBehindUnconvertedID(n *simtest.Network) [][]byte {
	earlier := n.NewContents(1)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		conversion, isConversion := request.(*wire.Convert)
		return isConversion && slices.ContainsFunc(conversion.Entries, func(entry wire.ConvertedEntry) bool { return bytes.Equal(entry.Multihash, earlier[0]) })
	})
	n.OldClient.Peer.Provide(earlier, 0, func([]announce.Result, error) {})
	n.Run(100 * time.Millisecond)
	return n.Store(n.OldClient, 1)
}

func TestOldProviderRenewsItsLatestIDWithoutBridges(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ isRestarted, isBehindUnconverted bool }{
		"running": {}, "restarted": {isRestarted: true},
		"behind an unconverted id":           {isBehindUnconverted: true},
		"restarted behind an unconverted id": {isRestarted: true, isBehindUnconverted: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(2*time.Minute, 55*time.Second))
			n.MoveToNewOnly()
			n.Run(2 * time.Second) // the client learns the policy
			n.StoreAndAwaitRenewal(n.OldClient, 5)
			var recent [][]byte
			if variant.isBehindUnconverted {
				recent = storeBehindUnconvertedID(n)
			} else {
				recent = n.Store(n.OldClient, 1)
			}
			simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
				_, isConversion := request.(*wire.Convert)
				return isConversion
			})
			if variant.isRestarted {
				n.OldClient.Crash()
				n.OldClient.Start()
			}
			n.Run(2 * n.Config.RecordLifetime)
			if !n.GetFindableExpiry(recent[0]).After(n.Now()) {
				t.Error("the STORED id has lapsed, expected its renewal")
			}
		})
	}
}
