package world

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestLinksDelayAndBlockPackets(t *testing.T) {
	const ms = time.Millisecond
	links := &Links{
		RTT: [][]time.Duration{{10 * ms, 100 * ms}, {100 * ms, 20 * ms}}, MaxPacketSize: 1200,
		Nodes:      []NodeLink{{}, {Region: 1, Delay: 3 * ms, BytesPerSecond: 1e6}, {IsOutboundOnly: true}},
		Partitions: []Partition{{Sides: []uint8{3: 1, 4: 2}}, {Sides: []uint8{5: 1, 6: 2}, IsOneWay: true}},
	}
	const dropped = -1
	for packet, expected := range map[Packet]time.Duration{
		{From: 0, To: 1, Size: 1000}: 54 * ms, {From: 0, To: 1, Size: 1201}: dropped,
		{From: 0, To: 2}: dropped, {From: 0, To: 2, IsSolicited: true}: 5 * ms, {From: 2, To: 0}: 5 * ms,
		{From: 3, To: 4}: dropped, {From: 4, To: 3}: dropped, {From: 3, To: 0}: 5 * ms, {From: 99, To: 4}: 5 * ms,
		{From: 5, To: 6}: dropped, {From: 6, To: 5}: 5 * ms, {From: Operator, To: 2}: 0,
	} {
		if delay, isDelivered := links.Evaluate(packet, nil); isDelivered != (expected != dropped) || isDelivered && delay != expected {
			t.Errorf("%+v: got delay %v and delivery %t, expected %v", packet, delay, isDelivered, expected)
		}
	}
}

func TestLossAndJitterHaveTheirMeans(t *testing.T) {
	links, random := &Links{Loss: 0.2, Jitter: time.Second, Nodes: []NodeLink{{Loss: 0.5}}}, rand.New(rand.NewPCG(1, 2))
	var deliveredCount, totalSeconds float64
	for range 10_000 {
		if delay, isDelivered := links.Evaluate(Packet{From: 1}, random); isDelivered {
			deliveredCount, totalSeconds = deliveredCount+1, totalSeconds+delay.Seconds()
		}
	}
	if math.Abs(deliveredCount-4000) > 200 || math.Abs(totalSeconds/deliveredCount-1) > 0.05 {
		t.Errorf("got %g packets with a mean delay of %g s, expected about 4000 and 1", deliveredCount, totalSeconds/deliveredCount)
	}
}

func TestContentIsAValidMultihashThatProbesRecognize(t *testing.T) {
	if decoded, err := multihash.Decode(NewMultihash(7)); err != nil || decoded.Code != multihash.SHA2_256 {
		t.Errorf("got %+v and error %v", decoded, err)
	}
	if found := FindContents(slices.Concat([]byte("x"), NewMultihash(7), NewMultihash(1<<31))); !slices.Equal(found, []Content{7, 1 << 31}) {
		t.Errorf("found %v", found)
	}
}

func TestProbeReportsLeaksAndOwnWritesOnly(t *testing.T) {
	var probe Probe
	provider, other := identity.PeerID{1}, identity.PeerID{2}
	observe := func(sender identity.PeerID, message wire.Message) {
		probe.Observe(Observation{Sender: sender, Message: message, Encoded: wire.Encode(message)})
	}
	batch := record.Batch{Entries: []record.Entry{{Key: NewMultihash(1)}}, Leases: []*record.Lease{{Provider: provider}}}
	observe(other, &wire.Store{Context: wire.Context{Keyspace: OldVersion}, Batch: batch})
	observe(other, &wire.Query{Context: wire.Context{Keyspace: OldVersion}, Read: &wire.Read{ReaderVersion: OldVersion, Multihash: NewMultihash(2)}})
	if report := probe.Drain(); len(report.Exposures)+len(report.Writes)+len(report.Leases) > 0 {
		t.Errorf("repair and an old reader gave %+v, expected nothing", report)
	}
	observe(other, &wire.Store{Context: wire.Context{Keyspace: NewVersion}, Batch: batch})
	observe(other, &wire.Query{Context: wire.Context{Keyspace: OldVersion}, Read: &wire.Read{ReaderVersion: NewVersion, Multihash: NewMultihash(2)}})
	for range 2 {
		observe(provider, &wire.Store{Context: wire.Context{Keyspace: OldVersion}, Batch: batch})
	}
	if report := probe.Drain(); len(report.Exposures) != 4 || len(report.Writes) != 2 || len(report.Leases) != 1 || report.InspectedCount != 1 {
		t.Errorf("got %+v, expected 4 exposures, 2 writes, 1 lease and 1 inspected message", report)
	}
}
