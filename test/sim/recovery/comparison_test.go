package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newUnrepairedNetwork has servers that hold every key, and are past their first repair round.
func newUnrepairedNetwork(t *testing.T) (*simtest.Network, []*simulation.Node) {
	n := simtest.NewNetwork(t, 10, 0, disableRepair)
	n.Run(2 * n.Config.MembershipLease)
	return n, n.GetServers()
}

func expectEntryCount(n *simtest.Network, server *simulation.Node, expectedCount int) {
	n.T.Helper()
	if count := countEntries([]*simulation.Node{server}); count != expectedCount {
		n.T.Errorf("%s has %d entries, expected %d", server.Name, count, expectedCount)
	}
}

// answerOnlyCopies is for replaceReconcile. It ignores a joiner's first repair round.
func answerOnlyCopies(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
	if !request.NeedsSource {
		return nil
	}
	return reply
}

// The last source of a joiner lacks a tenth of the records, as under bulk writes, and has a few of its own.
func TestComparisonOfStoresThatDifferEverywhereTakesFourBytesARecord(t *testing.T) {
	const commonCount, missingCount, uniqueCount = 5400, 600, 10
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, commonCount, servers)
	plantMany(n, missingCount, servers[1:])
	plantMany(n, uniqueCount, servers[:1])
	replaceReconcile(servers[0], answerOnlyCopies)
	byteCount := 0
	n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isRequest := message.(*wire.Reconcile); isRequest && to == servers[0].Endpoint {
			byteCount += len(encoded)
		} else if reply, isReply := message.(*wire.ReconcileReply); isReply && from == servers[0].Endpoint {
			byteCount += len(encoded) - len(codec.Encode(&reply.Batch))
		}
	}
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(2 * n.Config.MembershipLease)
	if expectEntryCount(n, joiner, commonCount+missingCount+uniqueCount); byteCount > 4*commonCount {
		t.Errorf("the comparison with that source took %d bytes, expected at most %d", byteCount, 4*commonCount)
	}
}

// Two servers have equally many records, and one each that the other lacks.
func TestEqualCountsHideNoRecord(t *testing.T) {
	const commonCount = 100
	plant := func(n *simtest.Network, servers []*simulation.Node) {
		plantMany(n, commonCount, servers)
		plantMany(n, 1, servers[:1])
		plantMany(n, 1, servers[1:])
	}
	t.Run("from a copier", func(t *testing.T) {
		n, servers := newUnrepairedNetwork(t)
		plant(n, servers)
		joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
		replaceReconcile(servers[0], answerOnlyCopies)
		n.Run(2 * n.Config.MembershipLease)
		expectEntryCount(n, joiner, commonCount+2)
	})
	t.Run("from a server that stops", func(t *testing.T) {
		n, servers := newUnrepairedNetwork(t)
		plant(n, servers)
		n.Stop(servers[0])
		if holderCount := countEntries(servers[1:]) - len(servers[1:])*(commonCount+1); holderCount < 3 {
			t.Errorf("%d servers got the record, expected at least 3", holderCount)
		}
	})
}

func TestCopyFromServersThatSendNoSketchAndIgnoreViewDeltas(t *testing.T) {
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, 1000, servers)
	for i, server := range servers {
		plantMany(n, 20, servers[i:i+1])
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); isReconcile {
				stripped := *request
				stripped.Parts, stripped.ViewDelta, message = slices.Clone(request.Parts), nil, &stripped
				for i := range stripped.Parts {
					stripped.Parts[i].CellCount = 0
				}
			}
			server.Peer.HandleRequest(caller, message, send)
		}))
	}
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(n.Config.MembershipLease)
	expectEntryCount(n, joiner, 1000+20*len(servers))
}

// One server has a renewal that the others have missed.
func TestComparisonCarriesALaterExpiry(t *testing.T) {
	for name, transfer := range map[string]func(*simtest.Network, *simulation.Node){
		"to a copier": func(n *simtest.Network, renewed *simulation.Node) {
			replaceReconcile(renewed, answerOnlyCopies)
			n.AddPeer(config.RoleServer, simtest.OldVersion)
			n.Run(2 * n.Config.MembershipLease)
			renewed.Crash()
		},
		"from a server that stops": func(n *simtest.Network, renewed *simulation.Node) { n.Stop(renewed) },
	} {
		t.Run(name, func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			plantMany(n, 100, servers)
			content, expiry := n.NewContents(1)[0], n.Now().Add(simtest.RecordLifetime)
			n.PlantLease(n.PlantUntil(content, servers, expiry.Add(-time.Second)), content, servers[:1], 2, expiry)
			transfer(n, servers[0])
			if !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool {
				return server.GetRecords(simtest.OldVersion, content)[0].Lease.Expiry == expiry.UnixMilli()
			}) {
				t.Error("no running server has the later expiry")
			}
		})
	}
}
