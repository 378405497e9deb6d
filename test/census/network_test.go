package census

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// maxShareError is one percentage point.
	maxShareError = 0.01
	// maxSmallPeerCount is the largest network that runs with the development timers.
	maxSmallPeerCount = 200
)

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

// newParameters returns parameters with the phase held. A network in which
// hundreds of peers share a core gets the production timers for routing and
// repair, and longer ones for the membership and requests.
func newParameters(peerCount int) config.Parameters {
	parameters := fleettest.NewParameters()
	parameters.Dwell, parameters.ReadingInterval = 2*time.Second, 500*time.Millisecond
	parameters.WriteGrace = time.Minute // a split must end within the retention of missing peers
	if peerCount > maxSmallPeerCount {
		parameters = config.NewProductionParameters()
		parameters.MembershipLease, parameters.RenewInterval, parameters.EpochInterval = 45*time.Second, 15*time.Second, 5*time.Second
		parameters.HeartbeatInterval, parameters.ReadingInterval, parameters.Dwell = 15*time.Second, 5*time.Second, 20*time.Second
		parameters.RequestTimeout, parameters.AwaitComplete, parameters.StartHeld = 10*time.Second, false, true
		parameters.WriteGrace, parameters.ClockTolerance = time.Minute, 10*time.Second // steps wait for both
	}
	return parameters
}

// fixture is a network whose true adoption is known.
type fixture struct {
	*fleettest.Network
	parameters       config.Parameters
	servers, clients []*fleet.Node
	// mayRefuse is set before true adoption first meets the gate of new-only.
	mayRefuse atomic.Bool
	// retentionEnd is when the last upgraded client stops counting as its old self.
	retentionEnd time.Time
	// operationCounts has the completed operations of each loop of the workload.
	operationCounts []*atomic.Int64
}

// newFixture starts ready peers, with the upgraded ones spread evenly.
func newFixture(t *testing.T, serverCount int, serverShare float64, clientCount int, clientShare float64) *fixture {
	t.Helper()
	peerCount := serverCount + clientCount
	f := &fixture{parameters: newParameters(peerCount)}
	f.Network = fleettest.NewNetwork(t, f.parameters, 3, fleettest.GetProcessCount(peerCount))
	f.servers = f.StartInWaves(t, config.RoleServer, serverCount, serverShare)
	f.clients = f.StartInWaves(t, config.RoleClient, clientCount, clientShare)
	f.waitUntilReady(t)
	return f
}

func (f *fixture) waitUntilReady(t *testing.T) {
	t.Helper()
	fleettest.WaitUntilReady(t, fleettest.Timeout, slices.Concat(f.servers, f.clients)...)
}

func isUpgraded(peer *fleet.Node) bool { return peer.Spec.Version == world.NewVersion }

func listOldPeers(peers []*fleet.Node) []*fleet.Node {
	return slices.DeleteFunc(slices.Clone(peers), isUpgraded)
}

func getTrueShare(peers []*fleet.Node) float64 {
	return 1 - float64(len(listOldPeers(peers)))/float64(len(peers))
}

func (f *fixture) getTrueAdoption() float64 {
	return min(getTrueShare(f.servers), getTrueShare(f.clients))
}

// getMinUpgradedCount returns the fewest upgraded peers that make up share of peers.
func getMinUpgradedCount(peers []*fleet.Node, share float64) int {
	return int(math.Ceil(share * float64(len(peers))))
}

// upgradePeers restarts old peers with the new software, in order, until
// upgradedCount of peers run it.
func (f *fixture) upgradePeers(t *testing.T, peers []*fleet.Node, upgradedCount int) {
	t.Helper()
	for len(peers)-len(listOldPeers(peers)) < upgradedCount {
		index := slices.Index(peers, listOldPeers(peers)[0])
		spec := peers[index].Spec
		spec.Version, spec.Disk = world.NewVersion, world.DiskKept
		fleettest.RequireNoError(t, peers[index].Stop(world.StopCrash))
		upgraded, err := f.Start(spec)
		fleettest.RequireNoError(t, err)
		if peers[index] = upgraded; spec.Role == config.RoleClient {
			f.retentionEnd = time.Now().Add(f.parameters.GetLeaseBound() + f.parameters.WriteGrace*11/10)
		}
	}
}

// getStatus returns what `wayfern migration status` prints.
func (f *fixture) getStatus() (status migration.Status, err error) {
	networkStatus, err := f.Operator.GetNetworkStatus()
	if err == nil {
		err = json.Unmarshal(networkStatus.Governor, &status)
	}
	return status, err
}

func (f *fixture) resumeMigration(t *testing.T) {
	t.Helper()
	fleettest.WaitUntil(t, fleettest.Timeout, func() error { return f.Operator.Execute(policy.CommandResume) })
}

// getCensusDelay returns the time in which a change of the clients reaches a reading.
func (f *fixture) getCensusDelay() time.Duration {
	return 3*f.parameters.HeartbeatInterval + f.parameters.RenewInterval + f.parameters.ReadingInterval
}

// observeReadings passes each polled status to observe, until valid readings
// have covered duration without interruption.
func (f *fixture) observeReadings(t *testing.T, duration time.Duration, observe func(migration.Status)) {
	t.Helper()
	var validSince time.Time
	fleettest.WaitUntil(t, fleettest.Timeout+duration, func() error {
		status, err := f.getStatus()
		if err == nil {
			observe(status)
		}
		if err != nil || !status.IsReadingValid || validSince.IsZero() {
			validSince = time.Now()
		}
		if err == nil && time.Since(validSince) < duration {
			err = fmt.Errorf("expected valid readings for %v, got\n%s", duration, status.Format())
		}
		return err
	})
}

// checkNoStep expects the network to stay in phase for longer than a forward
// step would need, and no reading to exceed the true shares.
func (f *fixture) checkNoStep(t *testing.T, phase migration.Phase) {
	t.Helper()
	serverShare, adoption := getTrueShare(f.servers), f.getTrueAdoption()
	f.observeReadings(t, max(time.Until(f.retentionEnd), 0)+f.getCensusDelay()+f.parameters.Dwell+2*f.parameters.ReadingInterval, func(status migration.Status) {
		if status.Held || status.Phase != phase || status.PendingPhase != nil {
			t.Fatalf("expected %s with no hold and no step at a true adoption of %.3f, got\n%s", phase, adoption, status.Format())
		}
		if status.IsReadingValid && status.ServerShare > serverShare+maxShareError {
			t.Fatalf("expected a server share of at most %.3f, got\n%s", serverShare, status.Format())
		}
	})
}

// checkStep upgrades the fewest peers that make up share, and expects the step
// to phase and progress of every loop of the workload under it.
func (f *fixture) checkStep(t *testing.T, share float64, phase migration.Phase) {
	t.Helper()
	f.mayRefuse.Store(phase == migration.NewOnly)
	for _, peers := range [][]*fleet.Node{f.servers, f.clients} {
		f.upgradePeers(t, peers, getMinUpgradedCount(peers, share))
	}
	timeout := fleettest.Timeout
	if phase == migration.NewOnly {
		timeout += f.parameters.GetTimestampBound()
	}
	fleettest.WaitUntil(t, timeout, func() error {
		status, err := f.getStatus()
		if err == nil && status.Phase != phase {
			err = fmt.Errorf("expected %s at a true adoption of %.3f, got\n%s", phase, f.getTrueAdoption(), status.Format())
		}
		return err
	})
	f.waitForWorkload(t)
}
