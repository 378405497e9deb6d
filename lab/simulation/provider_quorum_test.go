package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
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
	if results[0].IsStored {
		t.Errorf("with %d of %d servers the announce returned %+v, expected UNCONFIRMED", listedCount, serverCount, results)
	}
	if reason := n.oldClient.Peer.GetStatus().Provider.WriteError; !strings.Contains(reason, "14 suspects") || !strings.Contains(reason, "declare-crashed") {
		t.Errorf("write_error is %q, expected the 14 suspects and the remedy", reason)
	}
	n.expectFound(contents, n.oldClient)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.store(n.oldClient, 1)
}

func TestSplitLongerThanTheWriteGraceLowersNoQuorumUntilServersJoin(t *testing.T) {
	const serverCount, listedCount = 20, 14
	n := newNetwork(t, serverCount, 0)
	cutOff := n.getServers()[listedCount:]
	n.Partition(cutOff)
	n.Run(2 * n.Config.WriteGrace)
	contents := n.newContents(1)
	if results, err := n.oldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Errorf("with %d of %d servers the announce returned %+v and error %v, expected UNCONFIRMED", listedCount, serverCount, results, err)
	}
	n.addClosestServers(contents[0], 1)
	n.Partition(cutOff)
	n.Run(3 * n.Config.MembershipLease)
	n.store(n.oldClient, 1)
}
