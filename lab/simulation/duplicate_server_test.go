package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/simulation"
)

// newDuplicate returns a stopped server at another address, with the key of original and a copy of its disk.
func (n *network) newDuplicate(original *simulation.Node) *simulation.Node {
	duplicate := n.AddPeer(config.RoleServer, oldVersion)
	duplicate.Crash()
	duplicate.Key, duplicate.Endpoint.ID, duplicate.Disk = original.Key, original.Key.ID(), original.Disk.Clone()
	return duplicate
}

func getIncarnation(server *simulation.Node) uint64 {
	return server.Peer.GetHolder(oldVersion).Member.GetView().FindMember(server.Key.ID()).Incarnation
}

func (n *network) waitForRefusalAsDuplicate(server *simulation.Node) {
	n.t.Helper()
	getError := func() string { return server.Peer.GetStatus().Keyspaces[0].LeaseError }
	if !n.WaitUntil(n.Config.MembershipLease, func() bool { return strings.Contains(getError(), "another server with this key") }) {
		n.t.Fatalf("the lease error of %s is %q, expected the refusal as a duplicate", server.Name, getError())
	}
}

func (n *network) expectUndisturbed(server *simulation.Node, duration time.Duration) {
	n.t.Helper()
	member := server.Peer.GetHolder(oldVersion).Member
	v := member.GetView()
	if n.WaitUntil(duration, func() bool { return !server.Peer.GetStatus().IsReady || member.GetView() != v }) {
		n.t.Fatalf("%s has lost its readiness or its view: %+v", server.Name, server.Peer.GetStatus())
	}
}

func TestStopOfARefusedBackupKeepsItStale(t *testing.T) {
	n := newNetwork(t, 9, 0, useProductionLeases)
	original := n.getServers()[0]
	incarnation := getIncarnation(original)
	restored := n.newDuplicate(original)
	n.Run(n.Config.RenewInterval)
	original.Crash()
	restored.Start()
	n.waitForRefusalAsDuplicate(restored)
	n.stop(restored)
	restored.Start()
	n.waitUntilReady()
	if getIncarnation(restored) == incarnation {
		t.Error("the backup was accepted, expected a new incarnation")
	}
}

func TestStopOfARefusedDuplicateKeepsTheOriginalListed(t *testing.T) {
	n := newNetwork(t, 10, 0, useProductionLeases)
	original := n.getServers()[0]
	duplicate := n.newDuplicate(original)
	duplicate.Start()
	n.waitForRefusalAsDuplicate(duplicate)
	duplicate.Stop(func(error) {})
	n.expectUndisturbed(original, 30*time.Second)
}

func TestCopyWithAnUnreportedCounterDoesNotTakeTheListing(t *testing.T) {
	n := newNetwork(t, 10, 0, useProductionLeases)
	n.expectCopyIsRefused(n.getServers()[0], func() {})
}

// A coordinator's first contact with the original takes two round trips of 500 ms.
func TestCopyOfADistantServerDoesNotTakeTheListing(t *testing.T) {
	n := newNetwork(t, 10, 0, useProductionLeases)
	original := n.getServers()[0]
	n.expectCopyIsRefused(original, func() {
		n.addHandshakes(func(from, to identity.Endpoint) (time.Duration, bool) {
			if from == original.Endpoint || to == original.Endpoint {
				return 250 * time.Millisecond, true
			}
			return time.Millisecond, true
		})
	})
}

// expectCopyIsRefused starts a copy of the moment between the save of a counter and its report.
func (n *network) expectCopyIsRefused(original *simulation.Node, setLinks func()) {
	loadState := func() string {
		state, _ := original.Disk.Stores[oldVersion].LoadState() // memory never fails
		return string(state)
	}
	saved := loadState()
	n.RunUntil(n.Config.MembershipLease, func() bool { return loadState() != saved })
	n.Partition([]*simulation.Node{original})
	n.Run(100 * time.Millisecond) // the renewal is lost
	n.Heal()
	setLinks()
	duplicate := n.newDuplicate(original)
	duplicate.Start()
	n.expectUndisturbed(original, 30*time.Second)
	n.waitForRefusalAsDuplicate(duplicate)
}

func TestSecondServerWithTheSameAdvertisedAddressIsRefused(t *testing.T) {
	for name, hasCopiedDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 10, 0, useProductionLeases)
			original := n.getServers()[0]
			duplicate := n.newDuplicate(original)
			if duplicate.AdvertisedAddress = original.Endpoint.Address; !hasCopiedDisk {
				duplicate.WipeDisk()
			}
			duplicate.Start()
			n.expectUndisturbed(original, 30*time.Second)
			n.waitForRefusalAsDuplicate(duplicate)

			incarnation := getIncarnation(original)
			crash(original, duplicate)
			duplicate.AdvertisedAddress = duplicate.Endpoint.Address
			duplicate.Start()
			if n.waitUntilReady(); getIncarnation(duplicate) == incarnation {
				t.Error("the copy took over the original's incarnation, expected a new one")
			}
		})
	}
}
