// Package fleettest starts fleets for tests. TestMain must call fleet.ServeIfWorker.
package fleettest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// Timeout bounds every wait and call. It is long, so that no test depends on the machine's speed.
	Timeout = 2 * time.Minute
	// Concurrency is the number of nodes or keys that ForEach works on at once.
	Concurrency = 32
	// verboseVariable is the environment variable that, if set, prints the logs of all nodes.
	verboseVariable = "WAYFERN_TEST_VERBOSE"
	pollInterval    = 200 * time.Millisecond
	// waveSize is the peers that join at once. A server makes hundreds of key
	// agreements, so all at once they would time out waiting for the shared cores.
	waveSize = 500
	// maxPeersPerProcess keeps a worker within 20,000 file descriptors.
	maxPeersPerProcess = 500
)

// Network is a fleet that ends with its test.
type Network struct {
	*fleet.Fleet
	Coordinators []*fleet.Node
	nodeCount    int
}

// NewParameters returns the development parameters, with the phase held at serve-both.
func NewParameters() config.Parameters {
	parameters := config.NewDevelopmentParameters(time.Hour)
	parameters.StartHeld = true
	return parameters
}

// NewKeySeed returns the key of a node, which is the same in every run.
func NewKeySeed(node world.NodeID) world.KeySeed {
	return sha256.Sum256(fmt.Appendf(nil, "test node %d", node))
}

// GetProcessCount returns the number of workers for peerCount peers on this machine.
func GetProcessCount(peerCount int) int {
	return max(runtime.GOMAXPROCS(0)/2, (peerCount+maxPeersPerProcess-1)/maxPeersPerProcess)
}

// NewNetwork starts the coordinators of a fleet on this machine.
func NewNetwork(t *testing.T, parameters config.Parameters, coordinatorCount, processCount int) *Network {
	t.Helper()
	machine, err := fleet.NewLocalMachine(t.TempDir())
	RequireNoError(t, err)
	fleetConfig := fleet.Config{
		Config:   world.Config{NetworkID: identity.NewNetworkID(), Parameters: parameters},
		Machines: []fleet.Machine{machine}, ProcessCount: processCount, IsVerbose: os.Getenv(verboseVariable) != "",
	}
	for index := range coordinatorCount {
		fleetConfig.Coordinators = append(fleetConfig.Coordinators, NewKeySeed(world.NodeID(index)))
	}
	n := &Network{}
	n.Fleet, err = fleet.New(fleetConfig)
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, n.Close()) })
	n.Coordinators = n.StartNodes(t, config.RoleCoordinator, coordinatorCount, 0)
	return n
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ForEach runs operation for each index below count, Concurrency at a time. It
// starts no more after an error.
func ForEach(count int, operation func(index int) error) error {
	var group sync.WaitGroup
	var startedCount atomic.Int64
	errs := make([]error, Concurrency)
	for worker := range errs {
		group.Go(func() {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				if errs[worker] = operation(index); errs[worker] != nil {
					startedCount.Store(int64(count))
				}
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// StartNodes starts count new nodes. upgradedCount of them, evenly spread, run the new software.
func (n *Network) StartNodes(t *testing.T, role config.Role, count, upgradedCount int) []*fleet.Node {
	t.Helper()
	nodes := make([]*fleet.Node, count)
	RequireNoError(t, ForEach(count, func(index int) (err error) {
		id := world.NodeID(n.nodeCount + index)
		spec := world.NodeSpec{ID: id, Key: NewKeySeed(id), Role: role, Version: world.OldVersion, Disk: world.DiskWiped}
		if index*upgradedCount%count < upgradedCount {
			spec.Version = world.NewVersion
		}
		nodes[index], err = n.Start(spec)
		return err
	}))
	n.nodeCount += count
	return nodes
}

// StartInWaves is StartNodes for many peers. It starts a wave once the peers of
// the previous one have contacts and, if they are servers, leases.
func (n *Network) StartInWaves(t *testing.T, role config.Role, count int, upgradedShare float64) (peers []*fleet.Node) {
	t.Helper()
	for len(peers) < count {
		size := min(waveSize, count-len(peers))
		wave := n.StartNodes(t, role, size, int(upgradedShare*float64(size)))
		WaitForStatus(t, Timeout, wave, func(status peer.Status) bool {
			return !slices.ContainsFunc(status.Keyspaces, func(s peer.KeyspaceStatus) bool {
				return role == config.RoleServer && !s.IsLeased || s.ContactCount == 0
			})
		})
		peers = append(peers, wave...)
		t.Logf("%d of %d %ss have joined", len(peers), count, role)
	}
	return peers
}

// WaitUntil ends the test unless check returns nil within timeout.
func WaitUntil(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// WaitUntilReady waits until one pass over peers finds all of them ready.
func WaitUntilReady(t *testing.T, timeout time.Duration, peers ...*fleet.Node) {
	t.Helper()
	WaitForStatus(t, timeout, peers, func(status peer.Status) bool { return status.IsReady })
}

// WaitForStatus waits until one pass over peers finds the expected status on all of them.
func WaitForStatus(t *testing.T, timeout time.Duration, peers []*fleet.Node, isExpected func(peer.Status) bool) {
	t.Helper()
	var firstIndex atomic.Int64 // a pass starts at the peer that ended the previous one
	WaitUntil(t, timeout, func() error {
		offset := int(firstIndex.Load())
		return ForEach(len(peers), func(index int) error {
			index = (index + offset) % len(peers)
			status, err := peers[index].GetStatus()
			if err == nil && !isExpected(status) {
				firstIndex.Store(int64(index))
				err = fmt.Errorf("node %d has not reached the expected status: %+v", peers[index].Spec.ID, status.Keyspaces)
			}
			return err
		})
	})
}

// NewContents returns count consecutive contents.
func NewContents(first, count int) (contents []world.Content) {
	for index := range count {
		contents = append(contents, world.Content(first+index))
	}
	return contents
}

// Store announces contents and expects STORED for each.
func Store(t *testing.T, provider *fleet.Node, contents []world.Content) {
	t.Helper()
	RequireNoError(t, CheckAnnounce(provider, contents))
}

// CheckAnnounce announces contents, and fails unless each is STORED.
func CheckAnnounce(provider *fleet.Node, contents []world.Content) error {
	results, err := provider.Provide(contents, Timeout)
	if err != nil {
		return err
	}
	for index, content := range contents {
		if !results[index].IsStored {
			return fmt.Errorf("announce of content %d by node %d: expected STORED, got %+v", content, provider.Spec.ID, results[index])
		}
	}
	return nil
}

// CheckLookup fails unless reader finds exactly provider, with its addresses. A
// nil provider expects NOT_FOUND.
func CheckLookup(reader *fleet.Node, content world.Content, provider *fleet.Node) (world.FindResult, error) {
	result, err := reader.Find(content, world.FindOptions{Timeout: Timeout})
	if err != nil {
		return result, err
	}
	isCorrect, expected := result.Outcome == lookup.NotFound && len(result.Providers) == 0, "NOT_FOUND"
	if provider != nil {
		expected = fmt.Sprintf("only provider %s at %x", provider.Endpoint.ID, provider.ProviderAddresses)
		isCorrect = result.Outcome == lookup.Found && len(result.Providers) == 1 && result.Providers[0].ID == provider.Endpoint.ID &&
			slices.EqualFunc(result.Providers[0].Addresses, provider.ProviderAddresses, slices.Equal)
	}
	if !isCorrect {
		err = fmt.Errorf("lookup of content %d by node %d (version %d): expected %s, got %+v", content, reader.Spec.ID, reader.Spec.Version, expected, result.Result)
	}
	return result, err
}
