package consensus

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzRecord(f *testing.F) {
	codectest.FuzzRoundTrip(f, &record{
		id: 17, counters: []uint64{1, 2, 3}, hasHistory: true,
		hardState: &raftpb.HardState{Term: new(uint64(2))},
		snapshot:  &raftpb.Snapshot{Data: []byte("state")},
		entries:   []*raftpb.Entry{{Index: new(uint64(2)), Data: []byte("entry")}},
	})
}

func FuzzHeader(f *testing.F) {
	codectest.FuzzRoundTrip(f, &header{id: 17, counters: []uint64{1 << writeBitCount}, hasHistory: true})
}

func FuzzChunk(f *testing.F) {
	codectest.FuzzRoundTrip(f, &chunk{header: header{counters: []uint64{1}}, transferID: 9, offset: 3, isLast: true, data: []byte("data")})
}

func TestAssembleRejectsGapsAndOtherTransfers(t *testing.T) {
	var p peer
	if _, err := p.assemble(&chunk{transferID: 1, data: []byte("ab")}); err != nil {
		t.Fatal(err)
	}
	for _, k := range []chunk{{transferID: 2, offset: 2, isLast: true}, {transferID: 1, offset: 3, isLast: true}} {
		if _, err := p.assemble(&k); err == nil {
			t.Errorf("accepted chunk %x", codec.Encode(&k))
		}
	}
	if data, err := p.assemble(&chunk{isLast: true, data: []byte("heartbeat")}); err != nil || string(data) != "heartbeat" {
		t.Fatalf("got %q and error %v for a message of one chunk", data, err)
	}
	if data, err := p.assemble(&chunk{transferID: 1, offset: 2, isLast: true, data: []byte("c")}); err != nil || !bytes.Equal(data, []byte("abc")) {
		t.Fatalf("got %q and error %v, expected \"abc\"", data, err)
	}
}
