package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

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
			n := simtest.NewNetwork(t, 10, 0, simtest.DisableTimedRepair)
			content := n.NewContents(1)[0]
			position := simulation.GetScheme(simtest.OldVersion).Locate(content)
			n.FillPrefix(keyspace.NewPrefix(position, 1), keyspace.ReplicaCount-1)
			n.FillPrefix(keyspace.NewPrefix(position.FlipBit(0), 1), test.farCount)
			n.WaitUntilReady()
			n.Run(3 * n.Config.MembershipLease) // past the first repair round
			holders := n.GetReplicas(simtest.OldVersion, content)[keyspace.ReplicaCount-3:]
			n.CutFromPeers(holders...)
			provider := n.Plant(content, holders)
			joiner := n.FillPrefix(keyspace.NewPrefix(position, 1), keyspace.ReplicaCount)
			for index, server := range []*simulation.Node{joiner, holders[0], holders[1]} {
				n.Run(5 * n.Config.MembershipLease)
				server.Crash()
				server.WipeDisk()
				server.Start()
				n.CutFromPeers(holders[index:]...)
			}
			if test.areCopiesStalled {
				simtest.StallCopies(n.GetServers()...)
			}
			expectNeverMissing(n, content, 20*time.Second)
			if length := joiner.Peer.GetHolder(simtest.OldVersion).Member.GetView().Prefix.Len(); length != test.prefixLength {
				t.Fatalf("the joiner's region has a prefix of %d bits, expected %d", length, test.prefixLength)
			}
			n.Heal()
			n.Run(n.Config.MembershipLease)
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(10), n.OldClient)
		})
	}
}
