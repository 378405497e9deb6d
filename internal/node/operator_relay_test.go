package node_test

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/policy"
)

// brokenLinkConn drops what it would send to one of blocked, once isBroken is set.
type brokenLinkConn struct {
	net.PacketConn
	blocked  []string
	isBroken atomic.Bool
}

func (c *brokenLinkConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	if c.isBroken.Load() && slices.Contains(c.blocked, to.String()) {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, to)
}

func TestOperatorCallsAreRelayedAroundBrokenLinks(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn := &brokenLinkConn{PacketConn: socket, blocked: []string{network.Config.Coordinators[0].Address.String(), network.Servers[0].Endpoint().Address.String()}}
	clientConfig := newConfig(t, network.Config, config.RoleClient)
	clientConfig.Conn = conn
	client := startNode(t, clientConfig)
	if err := client.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	conn.isBroken.Store(true)
	authorization := policy.NewCensusAuthorization(network.Config.ID, network.OperatorKey, client.Endpoint().ID, time.Now())
	// A busy machine can fail one sweep. Without relays, all fail.
	for deadline := time.Now().Add(nodetest.ReadyTimeout); ; {
		report, err := client.ListBlockers(t.Context(), &authorization)
		if err == nil && report.AnsweredCount == nodetest.ServerCount {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d servers have answered (error %v)", report.AnsweredCount, nodetest.ServerCount, err)
		}
	}
}
