package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// memoryLog is a raft.MemoryStorage that shares the data of its snapshot. That one copies it on
// the host's loop at every use, such as each heartbeat of a learner that awaits a newer snapshot.
type memoryLog struct {
	*raft.MemoryStorage
	// snapshotData is never modified.
	snapshotData []byte
}

func newMemoryLog() *memoryLog { return &memoryLog{MemoryStorage: raft.NewMemoryStorage()} }

// Snapshot implements raft.Storage.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	snapshot, err := l.MemoryStorage.Snapshot()
	if err == nil {
		snapshot.Data = l.snapshotData
	}
	return snapshot, err
}

// ApplySnapshot retains the data of snapshot.
func (l *memoryLog) ApplySnapshot(snapshot *raftpb.Snapshot) error {
	err := l.MemoryStorage.ApplySnapshot(&raftpb.Snapshot{Metadata: snapshot.GetMetadata()})
	if err == nil {
		l.snapshotData = snapshot.GetData()
	}
	return err
}

// CreateSnapshot retains data.
func (l *memoryLog) CreateSnapshot(index uint64, group *raftpb.ConfState, data []byte) error {
	_, err := l.MemoryStorage.CreateSnapshot(index, group, nil)
	if err == nil {
		l.snapshotData = data
	}
	return err
}
