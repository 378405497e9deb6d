package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// losePowerWithEntryOnFirst crashes all servers. Only the first has the returned entry, as if the others were backups.
func losePowerWithEntryOnFirst(n *simtest.Network) (servers []*simulation.Node, entry keyfilter.Entry) {
	servers, entry = n.GetServers(), keyfilter.Entry{Fingerprint: 5, Expiry: keyfilter.RoundTime(n.Now().Add(n.Config.GetRetention()).UnixMilli())}
	mergeFilters(n, servers[:1], entry)
	simtest.Crash(servers...)
	return servers, entry
}

func expectCoverageWithEntry(n *simtest.Network, entry keyfilter.Entry, servers []*simulation.Node) {
	n.T.Helper()
	waitForFilterCoverage(n, time.Minute, servers...)
	for _, server := range servers {
		if stored := getFilter(server).Get(entry.Fingerprint); stored != entry {
			n.T.Errorf("%s covers its keys with the entry %v, expected %v", server.Name, stored, entry)
		}
	}
}

func TestFilterPullCountsAfterItsDiskIsReplaced(t *testing.T) {
	n := newCoveredNetwork(t, 16)
	servers, entry := losePowerWithEntryOnFirst(n)
	simtest.Start(servers[:15]...)
	expectFilterGapFor(n, 30*time.Second, servers[1])
	simtest.RestartWiped(servers[0])
	expectFilterGapFor(n, 30*time.Second, servers[1])
	servers[15].Start()
	expectCoverageWithEntry(n, entry, servers)
}

// The second power loss erases the pulls from the first server everywhere but on the joiner.
func TestCopiedFilterStandsForAReplicaThatIsLostLater(t *testing.T) {
	n := newCoveredNetwork(t, 19)
	servers, entry := losePowerWithEntryOnFirst(n)
	simtest.Start(servers[:18]...)
	n.Run(3 * n.Config.MembershipLease)
	expectFilterGapFor(n, 30*time.Second, n.AddPeer(config.RoleServer, simtest.OldVersion))
	servers[0].Crash()
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(servers[1:18]...)
	simtest.Start(servers[1:]...)
	expectCoverageWithEntry(n, entry, servers[1:])
}

// The joiner has pulled every listed server, and 7 replicas cover the view. None of those has copied it.
func TestNoFilterStandsForAReplicaThatNobodyHasPulled(t *testing.T) {
	n := newCoveredNetwork(t, 19)
	servers := n.GetServers()
	simtest.Crash(servers[:12]...)
	simtest.Start(servers[1:12]...)
	n.Run(3 * n.Config.MembershipLease)
	expectFilterGapFor(n, time.Minute, n.AddPeer(config.RoleServer, simtest.OldVersion))
	expectFilterGapFor(n, 0, servers[1])
}

// The first server starts early, so its former disk covers epochs in which the others were still down.
func TestReplacedDiskIsPulledAlthoughItsFormerOneCoversTheGap(t *testing.T) {
	n := newCoveredNetwork(t, 19)
	servers, entry := losePowerWithEntryOnFirst(n)
	servers[0].Start()
	n.Run(n.Config.MembershipLease / 2)
	simtest.Start(servers[1:18]...)
	expectFilterGapFor(n, 30*time.Second, servers[1])
	simtest.RestartWiped(servers[0])
	n.Run(n.Config.MembershipLease)
	servers[18].Start()
	expectCoverageWithEntry(n, entry, servers)
}
