package simulation_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// newUnrepairedNetwork has servers that hold every key, and are past their first repair round.
func newUnrepairedNetwork(t *testing.T) (*network, []*simulation.Node) {
	n := newNetwork(t, 10, 0, disableRepair)
	n.Run(2 * n.Config.MembershipLease)
	return n, n.getServers()
}

func (n *network) expectEntryCount(server *simulation.Node, expectedCount int) {
	n.t.Helper()
	if count := countEntries([]*simulation.Node{server}); count != expectedCount {
		n.t.Errorf("%s has %d entries, expected %d", server.Name, count, expectedCount)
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
	n.plantMany(commonCount, servers)
	n.plantMany(missingCount, servers[1:])
	n.plantMany(uniqueCount, servers[:1])
	replaceReconcile(servers[0], answerOnlyCopies)
	byteCount := 0
	n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isRequest := message.(*wire.Reconcile); isRequest && to == servers[0].Endpoint {
			byteCount += len(encoded)
		} else if reply, isReply := message.(*wire.ReconcileReply); isReply && from == servers[0].Endpoint {
			byteCount += len(encoded) - len(codec.Encode(&reply.Batch))
		}
	}
	joiner := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(2 * n.Config.MembershipLease)
	if n.expectEntryCount(joiner, commonCount+missingCount+uniqueCount); byteCount > 4*commonCount {
		t.Errorf("the comparison with that source took %d bytes, expected at most %d", byteCount, 4*commonCount)
	}
}

// collideShortIDs makes server report the short IDs of initiator's records, as if all its own collided with them.
func (n *network) collideShortIDs(server, initiator *simulation.Node) {
	replaceReconcile(server, func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
		for i := 0; reply.ShortIDs != nil && i < len(reply.ShortIDs.Lists); i++ {
			list := &reply.ShortIDs.Lists[i]
			items, err := initiator.Disk.Stores[oldVersion].NewSummaryReader(request.Keys, request.Cutoff).ListItems(request.Parts[list.PartIndex].Range, wire.MaxShortIDCount)
			storetest.RequireNoError(n.t, err)
			slices.SortFunc(items, func(a, b record.Item) int { return cmp.Compare(a.Expiry, b.Expiry) })
			list.Records = nil
			previous := request.Cutoff
			for _, item := range items {
				list.Records = append(list.Records, wire.ShortRecord{ID: item.ComputeShortID(request.ShortIDs.Salt), ExpiryStep: item.Expiry - previous})
				previous = item.Expiry
			}
		}
		return reply
	})
}

// Two servers have equally many records, and one each that the other lacks.
func TestCollidingShortIDsHideNoRecord(t *testing.T) {
	const commonCount = 100
	plant := func(n *network, servers []*simulation.Node) {
		n.plantMany(commonCount, servers)
		n.plantMany(1, servers[:1])
		n.plantMany(1, servers[1:])
	}
	t.Run("from a copier", func(t *testing.T) {
		n, servers := newUnrepairedNetwork(t)
		plant(n, servers)
		joiner := n.AddPeer(config.RoleServer, oldVersion)
		n.collideShortIDs(servers[0], joiner)
		n.Run(2 * n.Config.MembershipLease)
		n.expectEntryCount(joiner, commonCount+2)
	})
	t.Run("from a server that stops", func(t *testing.T) {
		n, servers := newUnrepairedNetwork(t)
		plant(n, servers)
		for _, server := range servers[1:] {
			n.collideShortIDs(server, servers[0])
		}
		n.stop(servers[0])
		if holderCount := countEntries(servers[1:]) - len(servers[1:])*(commonCount+1); holderCount < 3 {
			t.Errorf("%d servers got the record, expected at least 3", holderCount)
		}
	})
}

func TestCopyFromServersThatSkipTheExtensions(t *testing.T) {
	n, servers := newUnrepairedNetwork(t)
	n.plantMany(1000, servers)
	for i, server := range servers {
		n.plantMany(20, servers[i:i+1])
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); isReconcile {
				stripped := *request
				stripped.ShortIDs, stripped.ViewDelta, message = nil, nil, &stripped
			}
			server.Peer.HandleRequest(caller, message, send)
		}))
	}
	joiner := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(n.Config.MembershipLease)
	n.expectEntryCount(joiner, 1000+20*len(servers))
}

// One server has a renewal that the others have missed.
func TestShortListsCarryALaterExpiry(t *testing.T) {
	for name, transfer := range map[string]func(*network, *simulation.Node){
		"to a copier": func(n *network, renewed *simulation.Node) {
			replaceReconcile(renewed, answerOnlyCopies)
			n.AddPeer(config.RoleServer, oldVersion)
			n.Run(2 * n.Config.MembershipLease)
			renewed.Crash()
		},
		"from a server that stops": func(n *network, renewed *simulation.Node) { n.stop(renewed) },
	} {
		t.Run(name, func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			n.plantMany(100, servers)
			content, expiry := n.newContents(1)[0], n.Now().Add(recordLifetime)
			n.plantLease(n.plantUntil(content, servers, expiry.Add(-time.Second)), content, servers[:1], 2, expiry)
			transfer(n, servers[0])
			if !slices.ContainsFunc(n.getServers(), func(server *simulation.Node) bool {
				return server.GetRecords(oldVersion, content)[0].Lease.Expiry == expiry.UnixMilli()
			}) {
				t.Error("no running server has the later expiry")
			}
		})
	}
}
