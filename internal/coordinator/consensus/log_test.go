package consensus

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLogSharesTheDataOfItsLatestSnapshot(t *testing.T) {
	raftLog, applied, created := newMemoryLog(), []byte("applied"), []byte("created")
	assertData := func(err, expectedErr error, expected []byte) {
		t.Helper()
		snapshot, _ := raftLog.Snapshot()
		if data := snapshot.GetData(); !errors.Is(err, expectedErr) || len(data) == 0 || &data[0] != &expected[0] {
			t.Fatalf("got %q and error %v, expected %q without a copy and error %v", data, err, expected, expectedErr)
		}
	}
	first := &raftpb.Snapshot{Data: applied, Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}
	assertData(raftLog.ApplySnapshot(first), nil, applied)
	assertData(raftLog.CreateSnapshot(1, nil, created), raft.ErrSnapOutOfDate, applied)
	assertData(raftLog.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1))}}), nil, applied)
	assertData(raftLog.CreateSnapshot(2, nil, created), nil, created)
	assertData(raftLog.ApplySnapshot(first), raft.ErrSnapOutOfDate, created)
}
