package announce_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestSplitDoesNotLowerTheWriteQuorum(t *testing.T) {
	const serverCount, listedCount = 24, 10
	n := simtest.NewNetwork(t, serverCount, 0, func(p *config.Parameters) { p.WriteGrace = time.Hour })
	servers := n.GetServers()
	n.Partition(servers[listedCount:])
	if !n.WaitUntil(time.Minute, func() bool { return servers[0].Peer.GetStatus().Keyspaces[0].MemberCount == listedCount }) {
		t.Fatal("the servers beyond the split were not removed")
	}
	n.Run(3 * n.Config.MembershipLease)
	contents := n.NewContents(1)
	results, err := n.OldClient.Provide(contents...)
	if err != nil {
		t.Fatal(err)
	}
	if results[0].IsStored {
		t.Errorf("with %d of %d servers the announce returned %+v, expected UNCONFIRMED", listedCount, serverCount, results)
	}
	if reason := n.OldClient.Peer.GetStatus().Provider.WriteError; !strings.Contains(reason, "14 suspects") || !strings.Contains(reason, "declare-crashed") {
		t.Errorf("write_error is %q, expected the 14 suspects and the remedy", reason)
	}
	n.ExpectFound(contents, n.OldClient)
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.Store(n.OldClient, 1)
}

func TestSplitLongerThanTheWriteGraceLowersNoQuorumUntilServersJoin(t *testing.T) {
	const serverCount, listedCount = 20, 14
	n := simtest.NewNetwork(t, serverCount, 0)
	cutOff := n.GetServers()[listedCount:]
	n.Partition(cutOff)
	n.Run(2 * n.Config.WriteGrace)
	contents := n.NewContents(1)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Errorf("with %d of %d servers the announce returned %+v and error %v, expected UNCONFIRMED", listedCount, serverCount, results, err)
	}
	n.AddClosestServers(contents[0], 1)
	n.Partition(cutOff)
	n.Run(3 * n.Config.MembershipLease)
	n.Store(n.OldClient, 1)
}
