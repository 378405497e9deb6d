package scale

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

var (
	serverCount = flag.Int("servers", 500, "number of servers in TestSparseKeyspace")
	keyCount    = flag.Int("keys", 1000, "number of random keys to walk to in each keyspace")
)

const (
	minAccuracy = 0.999
	// keysPerRecord is the ratio of walks to the records that each provider stores.
	keysPerRecord = 10
	// clientCount is the clients of each version.
	clientCount = 10
)

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

// newParameters returns the production timers. A large network, in which hundreds
// of servers share a core, gets longer membership timers and request timeouts.
func newParameters(serverCount int) config.Parameters {
	parameters := config.NewProductionParameters()
	parameters.StartHeld = true
	if serverCount > 2000 {
		parameters.MembershipLease, parameters.RenewInterval, parameters.EpochInterval = time.Minute, 20*time.Second, 5*time.Second
		parameters.RequestTimeout = 10 * time.Second
	}
	return parameters
}

// walkStatistics describes the walks of one keyspace.
type walkStatistics struct {
	exactCount               int
	hopCounts, requestCounts []int
}

func getMean(values []int) float64 {
	sum := 0
	for _, value := range values {
		sum += value
	}
	return float64(sum) / float64(len(values))
}

func getP99(values []int) int { return slices.Sorted(slices.Values(values))[(len(values)*99+99)/100-1] }

func (s walkStatistics) getAccuracy() float64 {
	return float64(s.exactCount) / float64(len(s.hopCounts))
}

func (s walkStatistics) String() string {
	return fmt.Sprintf("%d of %d exact; hops: mean %.3f, p99 %d; requests: mean %.1f, p99 %d",
		s.exactCount, len(s.hopCounts), getMean(s.hopCounts), getP99(s.hopCounts), getMean(s.requestCounts), getP99(s.requestCounts))
}

// measureWalks walks to each target from one of clients, and compares the result
// with the true closest servers.
func measureWalks(t *testing.T, version keyspace.Version, servers, clients []*fleet.Node, targets []keyspace.Position) walkStatistics {
	t.Helper()
	index, isExact := fleet.NewServerIndex(servers, version), make([]bool, len(targets))
	statistics := walkStatistics{hopCounts: make([]int, len(targets)), requestCounts: make([]int, len(targets))}
	fleettest.RequireNoError(t, fleettest.ForEach(len(targets), func(i int) error {
		result, err := clients[i%len(clients)].FindClosest(version, targets[i])
		statistics.hopCounts[i], statistics.requestCounts[i] = result.HopCount, result.RequestCount
		isExact[i] = slices.EqualFunc(result.Closest, index.FindClosest(targets[i]), func(found identity.Endpoint, expected *fleet.Node) bool { return found == expected.Endpoint })
		return err
	}))
	statistics.exactCount = len(slices.DeleteFunc(isExact, func(is bool) bool { return !is }))
	t.Logf("v%d walks: %v", version, statistics)
	if statistics.getAccuracy() < minAccuracy {
		t.Errorf("v%d: %.2f%% of walks returned the true closest servers, expected at least %.1f%%", version, 100*statistics.getAccuracy(), 100*minAccuracy)
	}
	return statistics
}

// checkLookups expects each content to be found at provider, or absent if that is nil.
func checkLookups(t *testing.T, name string, readers []*fleet.Node, contents []world.Content, provider *fleet.Node) {
	t.Helper()
	requestCounts := make([]int, len(contents))
	fleettest.RequireNoError(t, fleettest.ForEach(len(contents), func(i int) error {
		result, err := fleettest.CheckLookup(readers[i%len(readers)], contents[i], provider)
		requestCounts[i] = result.RequestCount
		return err
	}))
	t.Logf("v%d readers, %s: %d correct; requests: mean %.1f, p99 %d", readers[0].Spec.Version, name, len(contents), getMean(requestCounts), getP99(requestCounts))
}

func logCost(t *testing.T, network *fleettest.Network, stage string, start time.Time) {
	t.Helper()
	cost, err := network.GetCost()
	fleettest.RequireNoError(t, err)
	t.Logf("%s at %.1f s: %.0f s of CPU, %d MB sent, %d MB resident", stage, time.Since(start).Seconds(), cost.CPUTime.Seconds(), cost.ByteCount/1e6, cost.ResidentBytes/1e6)
}

func TestSparseKeyspace(t *testing.T) { testRouting(t, *serverCount, 0.05) }

// At the default size, the upgraded servers of TestSparseKeyspace fit in one
// reply. Here a v2 walk has to choose among them.
func TestHalfUpgradedNetwork(t *testing.T) { testRouting(t, 240, 0.5) }

func testRouting(t *testing.T, serverCount int, upgradedShare float64) {
	start, timeout := time.Now(), fleettest.Timeout+time.Duration(serverCount)*50*time.Millisecond
	network := fleettest.NewNetwork(t, newParameters(serverCount), 3, fleettest.GetProcessCount(serverCount))
	servers := network.StartInWaves(t, config.RoleServer, serverCount, upgradedShare)
	logCost(t, network, "servers joined", start)
	fleettest.WaitUntilReady(t, timeout, servers...)
	logCost(t, network, "servers ready", start)
	oldClients := network.StartNodes(t, config.RoleClient, clientCount, 0)
	newClients := network.StartNodes(t, config.RoleClient, clientCount, clientCount)
	fleettest.WaitUntilReady(t, timeout, slices.Concat(oldClients, newClients)...)

	random, targets := rand.New(rand.NewPCG(1, 2)), make([]keyspace.Position, *keyCount)
	for i := range targets {
		targets[i] = keyspace.NewRandomPosition(random, keyspace.Prefix{})
	}
	// v2 goes first, so that only v1 gains from the time that tables have had to fill.
	sparse := measureWalks(t, world.NewVersion, servers, newClients, targets)
	full := measureWalks(t, world.OldVersion, servers, newClients, targets)
	if getMean(sparse.hopCounts) > getMean(full.hopCounts) || getP99(sparse.hopCounts) > getP99(full.hopCounts) {
		t.Errorf("expected no more hops in v2 (%v) than in v1 (%v)", sparse, full)
	}
	logCost(t, network, "walks done", start)

	recordCount := max(*keyCount/keysPerRecord, 1)
	oldContents, newContents := fleettest.NewContents(0, recordCount), fleettest.NewContents(recordCount, recordCount)
	fleettest.Store(t, oldClients[0], oldContents)
	fleettest.Store(t, newClients[0], newContents)
	for _, readers := range [][]*fleet.Node{oldClients[1:], newClients[1:]} {
		checkLookups(t, "old provider", readers, oldContents, oldClients[0])
		checkLookups(t, "new provider", readers, newContents, newClients[0])
		checkLookups(t, "absent", readers, fleettest.NewContents(2*recordCount, recordCount), nil)
	}
	logCost(t, network, "lookups done", start)
}
