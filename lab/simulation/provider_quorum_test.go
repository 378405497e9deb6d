package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/policy"
)

func TestSplitDoesNotLowerTheWriteQuorum(t *testing.T) {
	const serverCount, listedCount = 24, 10
	n := newNetwork(t, serverCount, 0, func(p *config.Parameters) { p.WriteGrace = time.Hour })
	servers := n.getServers()
	n.Partition(servers[listedCount:])
	if !n.WaitUntil(time.Minute, func() bool { return servers[0].Peer.GetStatus().Keyspaces[0].MemberCount == listedCount }) {
		t.Fatal("the servers beyond the split were not removed")
	}
	n.Run(3 * n.Config.MembershipLease)
	contents := n.newContents(1)
	results, err := n.oldClient.Provide(contents...)
	if err != nil {
		t.Fatal(err)
	}
	n.expectFound(contents, n.oldClient)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.store(n.oldClient, 1)
	knownbug.ExpectFailure(t, 10, func(t testing.TB) {
		if results[0].IsStored {
			t.Errorf("with %d of %d servers the announce returned %+v, expected UNCONFIRMED", listedCount, serverCount, results)
		}
	})
}
