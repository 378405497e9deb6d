package lookup_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestWriterReplacesViewWhoseLiveMembersAreInAnotherRegion(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	n.Store(n.OldClient, 1) // caches the view of the whole keyspace
	ownHalf := keyspace.NewPrefix(n.OldClient.Key.ID().Position(), 1)
	departing := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return ownHalf.Contains(server.Key.ID().Position()) })
	n.OldClient.Host.Pause()
	for range 55 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	n.Stop(departing...)
	n.OldClient.Host.Resume()
	n.Run(5 * time.Second)
	if prefix := n.GetServers()[0].Peer.GetHolder(simtest.OldVersion).Member.GetView().Prefix; prefix.Len() == 0 {
		t.Fatal("the region did not split")
	}
	contents := slices.DeleteFunc(n.NewContents(20), func(content []byte) bool {
		return ownHalf.Contains(simulation.GetScheme(simtest.OldVersion).Locate(content))
	})
	if results, err := n.OldClient.Provide(contents[0]); err != nil || !results[0].IsStored {
		t.Fatalf("expected STORED, got %+v, %v", results, err)
	}
}

func TestReadThatSkipsEveryClaimIsTruncated(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	n.Store(n.OldClient, 300)
	after := &record.ClaimID{Provider: identity.PeerID(bytes.Repeat([]byte{0xff}, len(identity.PeerID{}))), Serial: math.MaxUint64}
	query := &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, Read: &wire.Read{ReaderVersion: simtest.NewVersion, After: after}}
	message, err := n.SendRequest(n.NewClient, n.GetServers()[0], query)
	if reply, isReply := message.(*wire.QueryReply); !isReply || !reply.IsTruncated {
		t.Fatalf("expected a truncated reply instead of a scan of the whole store, got %+v, %v", message, err)
	}
}

func TestCopyOfLargestLeasesFitsTransport(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	key, source := n.OldClient.Key, n.GetServers()[0]
	addresses := slices.Repeat([][]byte{make([]byte, record.MaxAddressLength)}, record.MaxAddressCount)
	var records []record.Record
	for i, content := range n.NewContents(record.MaxBatchSize) {
		serial := uint64(i)
		lease := &record.Lease{Sequence: serial, Expiry: n.Now().Add(time.Minute).UnixMilli(), Serials: []record.SerialRange{{First: serial, Last: serial}}, Addresses: addresses}
		lease.Sign(n.Config.ID, key)
		records = append(records, record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, serial, content), lease))
	}
	n.PutRecords(simtest.OldVersion, key.ID(), records, n.GetServers()...)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if len(encoded) > transport.MaxPayloadSize {
			t.Fatalf("%T has %d bytes, expected at most %d", message, len(encoded), transport.MaxPayloadSize)
		}
	}
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.WaitUntilReady()
	if count, expected := joiner.Disk.Stores[simtest.OldVersion].GetCount(), source.Disk.Stores[simtest.OldVersion].GetCount(); count != expected {
		t.Fatalf("expected %d entries on the joiner, got %d", expected, count)
	}
}

func TestUnconfirmedRecordInterruptsPacedRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	n.Store(n.OldClient, 4100)
	isRenewing := false
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		_, isExtend := message.(*wire.Extend)
		isRenewing = isRenewing || isExtend && from == n.OldClient.Endpoint
	}
	// A page that is due in the first sixteenth of the interval waits for the next lap.
	if !n.RunUntil(n.Config.ReannounceInterval*17/16, func() bool { return isRenewing }) {
		t.Fatal("the renewal did not start")
	}
	n.Run(time.Second)
	n.Partition([]*simulation.Node{n.OldClient})
	contents := n.NewContents(1)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v, %v", results, err)
	}
	n.Heal()
	n.Run(15 * time.Second)
	n.ExpectFound(contents, n.OldClient)
}
