package lookup_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestThreeNearServersThatReportALastingOverloadEndNoLookup(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	contents, faulty := n.Store(n.OldClient, 20), n.GetServers()[:quorum.MinHolderCount]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(faulty, func(server *simulation.Node) bool { return from == server.Endpoint || to == server.Endpoint }) {
			return time.Millisecond, true
		}
		return 20 * time.Millisecond, true
	}
	n.ExpectFound(contents, n.OldClient)
	simtest.InterceptRequests(faulty, func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		isRefusable := wire.GetPriority(request) != 0
		if isRefusable {
			send(newLastingRefusal())
		}
		return isRefusable
	})
	n.Run(5 * time.Second) // until the thresholds of the other servers have expired
	result := n.OldClient.Find(contents[0])
	knownbug.ExpectFailure(t, 412, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}

// The link carries one copy of the list in half of the timeout.
func TestReaderOnAVerySlowLinkGetsEveryPageWithinTheDefaultTimeout(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0, simtest.UseProductionLeases)
	knownbug.ExpectFailure(t, 161, prepareSlowLookupIn(n, simtest.OldVersion, lookup.DefaultTimeout/2, lookup.DefaultTimeout))
}

// Each owner stays within max_servers_per_owner.
func TestOwnersThatColludeCannotHideARecord(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content := n.Store(n.OldClient, 1)[0]
	for index, server := range n.AddClosestServers(content, keyspace.ReplicaCount) {
		server.Crash()
		server.Endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(index + 1)}), 4100)
		n.Certify(server, fmt.Sprint("owner", index/n.Config.MaxServersPerOwner))
		server.Start()
		denyRecords(server)
	}
	n.WaitUntilReady()
	n.Run(4 * n.Config.RepairInterval)
	result := n.OldClient.Find(content)
	knownbug.ExpectFailure(t, 18, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}
