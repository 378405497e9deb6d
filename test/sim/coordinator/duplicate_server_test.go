package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newDuplicate returns a stopped server at another address, with the key of original and a copy of its disk.
func newDuplicate(n *simtest.Network, original *simulation.Node) *simulation.Node {
	duplicate := n.AddPeer(config.RoleServer, simtest.OldVersion)
	duplicate.Crash()
	duplicate.Key, duplicate.Endpoint.ID, duplicate.Disk = original.Key, original.Key.ID(), original.Disk.Clone()
	return duplicate
}

func waitForRefusalAsDuplicate(n *simtest.Network, server *simulation.Node) {
	n.T.Helper()
	getError := func() string { return server.Peer.GetStatus().Keyspaces[0].LeaseError }
	if !n.WaitUntil(n.Config.MembershipLease, func() bool { return strings.Contains(getError(), "another server with this key") }) {
		n.T.Fatalf("the lease error of %s is %q, expected the refusal as a duplicate", server.Name, getError())
	}
}

func expectUndisturbed(n *simtest.Network, server *simulation.Node, duration time.Duration) {
	n.T.Helper()
	member := server.Peer.GetHolder(simtest.OldVersion).Member
	v := member.GetView()
	if n.WaitUntil(duration, func() bool { return !server.Peer.GetStatus().IsReady || member.GetView() != v }) {
		n.T.Fatalf("%s has lost its readiness or its view: %+v", server.Name, server.Peer.GetStatus())
	}
}

func TestStopOfARefusedBackupKeepsItStale(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, simtest.UseProductionLeases)
	original := n.GetServers()[0]
	incarnation := simtest.GetIncarnation(original)
	restored := newDuplicate(n, original)
	n.Run(n.Config.RenewInterval)
	original.Crash()
	restored.Start()
	waitForRefusalAsDuplicate(n, restored)
	n.Stop(restored)
	restored.Start()
	n.WaitUntilReady()
	if simtest.GetIncarnation(restored) == incarnation {
		t.Error("the backup was accepted, expected a new incarnation")
	}
}

func TestStopOfARefusedDuplicateKeepsTheOriginalListed(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLeases)
	original := n.GetServers()[0]
	duplicate := newDuplicate(n, original)
	duplicate.Start()
	waitForRefusalAsDuplicate(n, duplicate)
	duplicate.Stop(func(error) {})
	expectUndisturbed(n, original, 30*time.Second)
}

func TestCopyWithAnUnreportedCounterDoesNotTakeTheListing(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLeases)
	expectCopyIsRefused(n, n.GetServers()[0], func() {})
}

// A coordinator's first contact with the original takes two round trips of 500 ms.
func TestCopyOfADistantServerDoesNotTakeTheListing(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLeases)
	original := n.GetServers()[0]
	expectCopyIsRefused(n, original, func() {
		n.AddHandshakes(func(from, to identity.Endpoint) (time.Duration, bool) {
			if from == original.Endpoint || to == original.Endpoint {
				return 250 * time.Millisecond, true
			}
			return time.Millisecond, true
		})
	})
}

// expectCopyIsRefused starts a copy of the moment between the save of a counter and its report.
func expectCopyIsRefused(n *simtest.Network, original *simulation.Node, setLinks func()) {
	loadState := func() string {
		state, _ := original.Disk.Stores[simtest.OldVersion].LoadState() // memory never fails
		return string(state)
	}
	saved := loadState()
	n.RunUntil(n.Config.MembershipLease, func() bool { return loadState() != saved })
	n.Partition([]*simulation.Node{original})
	n.Run(100 * time.Millisecond) // the renewal is lost
	n.Heal()
	setLinks()
	duplicate := newDuplicate(n, original)
	duplicate.Start()
	expectUndisturbed(n, original, 30*time.Second)
	waitForRefusalAsDuplicate(n, duplicate)
}

func TestSecondServerWithTheSameAdvertisedAddressIsRefused(t *testing.T) {
	for name, hasCopiedDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLeases)
			original := n.GetServers()[0]
			duplicate := newDuplicate(n, original)
			if duplicate.AdvertisedAddress = original.Endpoint.Address; !hasCopiedDisk {
				duplicate.WipeDisk()
			}
			duplicate.Start()
			expectUndisturbed(n, original, 30*time.Second)
			waitForRefusalAsDuplicate(n, duplicate)

			incarnation := simtest.GetIncarnation(original)
			simtest.Crash(original, duplicate)
			duplicate.AdvertisedAddress = duplicate.Endpoint.Address
			duplicate.Start()
			if n.WaitUntilReady(); simtest.GetIncarnation(duplicate) == incarnation {
				t.Error("the copy took over the original's incarnation, expected a new one")
			}
		})
	}
}
