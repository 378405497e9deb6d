package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/simulation"
)

// fillPrefix adds servers until count run under prefix, and returns the last one.
func (n *network) fillPrefix(prefix keyspace.Prefix, count int) (last *simulation.Node) {
	for _, server := range n.getServers() {
		if prefix.Contains(server.Key.ID().Position()) {
			count--
		}
	}
	for seed := 0; count > 0; seed++ {
		if key := identity.NewKey([32]byte{0: byte(seed), 1: byte(len(n.Peers)), 31: 1}); prefix.Contains(key.ID().Position()) {
			last, count = n.AddPeerWithKey(config.RoleServer, oldVersion, key), count-1
		}
	}
	return last
}

// A join displaces one of 3 holders. Before any copy, the joiner and the other two holders lose their disks, one by one.
func TestDisplacedHolderIsReadAfterItsSuccessorIsWiped(t *testing.T) {
	for name, test := range map[string]struct {
		farCount, prefixLength int
		areCopiesStalled       bool
	}{
		"a copier in its region":     {1, 0, false},
		"a reader in its region":     {1, 0, true},
		"a copier in another region": {keyspace.ReplicaCount, 1, false},
		"a reader in another region": {keyspace.ReplicaCount, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 10, 0, disableTimedRepair)
			content := n.newContents(1)[0]
			position := simulation.GetScheme(oldVersion).Locate(content)
			n.fillPrefix(keyspace.NewPrefix(position, 1), keyspace.ReplicaCount-1)
			n.fillPrefix(keyspace.NewPrefix(position.FlipBit(0), 1), test.farCount)
			n.waitUntilReady()
			n.Run(3 * n.Config.MembershipLease) // past the first repair round
			holders := n.getReplicas(oldVersion, content)[keyspace.ReplicaCount-3:]
			n.cutFromPeers(holders...)
			provider := n.plant(content, holders)
			joiner := n.fillPrefix(keyspace.NewPrefix(position, 1), keyspace.ReplicaCount)
			for index, server := range []*simulation.Node{joiner, holders[0], holders[1]} {
				n.Run(5 * n.Config.MembershipLease)
				server.Crash()
				server.WipeDisk()
				server.Start()
				n.cutFromPeers(holders[index:]...)
			}
			if test.areCopiesStalled {
				stallCopies(n.getServers()...)
			}
			n.expectNeverMissing(content, 20*time.Second)
			if length := joiner.Peer.GetHolder(oldVersion).Member.GetView().Prefix.Len(); length != test.prefixLength {
				t.Fatalf("the joiner's region has a prefix of %d bits, expected %d", length, test.prefixLength)
			}
			n.Heal()
			n.Run(n.Config.MembershipLease)
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(10), n.oldClient)
		})
	}
}
