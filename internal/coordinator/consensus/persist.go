package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// Storage is a durable list of opaque records. Its methods may block, and are
// called one at a time. A write is atomic, and durable when it returns.
type Storage interface {
	// Load returns the records, oldest first.
	Load() ([][]byte, error)
	// Append adds a record, which the storage may retain.
	Append(record []byte) error
	// Replace is Append after deleting all records.
	Replace(record []byte) error
}

// record is one write. The first record of a storage is a checkpoint: it has
// the snapshot, if there is one, and all later entries.
type record struct {
	id         uint64
	counters   []uint64
	hasHistory bool
	hardState  *raftpb.HardState
	snapshot   *raftpb.Snapshot
	entries    []*raftpb.Entry
	history    history
}

func (r *record) Code(c *codec.Codec) {
	c.FormatVersion("coordinator log record", 1)
	codec.Uint(c, &r.id)
	codeCounters(c, &r.counters)
	c.Flags(&r.hasHistory)
	codeProto(c, &r.hardState)
	codeProto(c, &r.snapshot)
	codec.SliceFunc(c, &r.entries, math.MaxInt32, func(entry **raftpb.Entry) { codeProto(c, entry) })
	r.history.codeExtension(c)
}

func codeCounters(c *codec.Codec, counters *[]uint64) {
	codec.SliceFunc(c, counters, identity.MaxCommitteeSize, func(counter *uint64) { codec.Uint(c, counter) })
}

// codeProto codes a protocol buffer. A nil message decodes to an empty one.
func codeProto[T any, P interface {
	*T
	proto.Message
}](c *codec.Codec, message *P) {
	var data []byte
	if c.IsEncoding() {
		data = marshalProto(*message)
	}
	codec.Bytes(c, &data, math.MaxInt32)
	if c.IsDecoding() {
		*message = new(T)
		if err := proto.Unmarshal(data, *message); err != nil {
			c.Fail("%v", err)
		}
	}
}

func marshalProto(message proto.Message) []byte {
	data, _ := proto.Marshal(message) // Raft's messages have no required field and no string, so this cannot fail
	return data
}

// addTo replays the record on raftLog.
func (r *record) addTo(raftLog *memoryLog) error {
	if !raft.IsEmptySnap(r.snapshot) {
		if err := raftLog.ApplySnapshot(r.snapshot); err != nil {
			return err
		}
	}
	if lastIndex := getLastIndex(raftLog); len(r.entries) > 0 && r.entries[0].GetIndex() > lastIndex+1 {
		return fmt.Errorf("entry %d does not follow entry %d", r.entries[0].GetIndex(), lastIndex)
	}
	if err := raftLog.Append(r.entries); err != nil || raft.IsEmptyHardState(r.hardState) {
		return err
	}
	return raftLog.SetHardState(r.hardState)
}

// merge adds the hard state and the entries of later, which replace those from their first index on.
func (r *record) merge(later *record) {
	if !raft.IsEmptyHardState(later.hardState) {
		r.hardState = later.hardState
	}
	if len(later.entries) > 0 {
		r.entries = append(slices.DeleteFunc(r.entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() >= later.entries[0].GetIndex() }), later.entries...)
	}
}

func getLastIndex(raftLog *memoryLog) uint64 {
	index, _ := raftLog.LastIndex() // never fails
	return index
}

// writer is the state of the writes to the storage, which run one at a time.
type writer struct {
	// queue has Raft's appends that wait for the write in progress.
	queue     []*raftpb.Message
	isWriting bool
	// lastDuration is that of the last write, or 0 if it needed a retry.
	lastDuration time.Duration
	// startTime is when the write in progress was first attempted.
	startTime time.Duration
	// isRetrying means that the last attempt of the write in progress failed.
	isRetrying bool
	// needsCheckpoint makes the next write replace all records.
	needsCheckpoint bool
	checkpointSize  int
	// logSize is the bytes of the records after the checkpoint.
	logSize int
}

func (w *writer) countRecord(size int, isCheckpoint bool) {
	if w.logSize += size; isCheckpoint {
		w.checkpointSize, w.logSize = size, 0
	}
}

func (n *Node) load() error {
	records, err := n.config.Storage.Load()
	if err != nil {
		return err
	}
	if len(records) == 0 {
		return n.startIncarnation()
	}
	raftLog, last := newMemoryLog(), record{}
	for i, data := range records {
		last = record{}
		if err = codec.Decode(data, &last); err == nil {
			err = last.addTo(raftLog)
		}
		if err != nil {
			return fmt.Errorf("record %d: %w", i, err)
		}
		n.writer.countRecord(len(data), i == 0)
	}
	if index := getCoordinatorIndex(last.id); index != n.config.Index || len(last.counters) <= index {
		return fmt.Errorf("it belongs to the coordinator with index %d of %d, but the network file gives this key index %d of %d",
			index, len(last.counters), n.config.Index, n.config.Count)
	}
	r := &n.recovery
	r.counters, r.counter, r.hasHistory, r.durableID = last.counters, last.counters[n.config.Index], last.hasHistory, last.id
	n.history = last.history
	return n.start(last.id, raftLog)
}

// persist makes appends durable and then runs done, at once if there is nothing to write.
func (n *Node) persist(appends []*raftpb.Message, done func()) (err error) {
	r, isCheckpoint := &record{}, n.writer.needsCheckpoint
	for _, message := range appends {
		added := record{hardState: &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}, snapshot: message.Snapshot, entries: message.Entries}
		if err := added.addTo(n.log); err != nil {
			return fmt.Errorf("extend the log: %w", err)
		}
		r.merge(&added)
		isCheckpoint = isCheckpoint || !raft.IsEmptySnap(added.snapshot)
	}
	if isCheckpoint {
		if r, err = newCheckpoint(n.log); err != nil {
			return fmt.Errorf("create a checkpoint: %w", err)
		}
	} else if len(r.entries) == 0 && raft.IsEmptyHardState(r.hardState) {
		done()
		return nil
	}
	// Until the disk is verified, a higher counter could hide a rollback.
	if n.recovery.isVerified {
		n.recovery.counter++
	}
	r.id, r.hasHistory, r.counters = n.id, n.recovery.hasHistory || getLastIndex(n.log) > 0, slices.Clone(n.recovery.counters)
	r.counters[n.config.Index], r.history, n.writer.needsCheckpoint = n.recovery.counter, n.history, false
	n.startWrite(r, isCheckpoint, done)
	return nil
}

func (n *Node) startWrite(r *record, isCheckpoint bool, done func()) {
	n.writer.isWriting, n.writer.startTime = true, n.config.Host.Uptime()
	n.writeRecord(r, isCheckpoint, done)
}

// writeRecord retries until the storage accepts the record. Meanwhile the node
// sends no Raft message, so the others replace it as the leader.
func (n *Node) writeRecord(r *record, isCheckpoint bool, done func()) {
	write := n.config.Storage.Append
	if isCheckpoint {
		write = n.config.Storage.Replace
	}
	var size int
	var err error
	n.config.Host.Offload(func() {
		data := codec.Encode(r)
		size, err = len(data), write(data)
	}, func() {
		if n.writer.lastDuration = 0; !n.writer.isRetrying {
			n.writer.lastDuration = n.config.Host.Uptime() - n.writer.startTime
		}
		if n.writer.isRetrying = err != nil; n.writer.isRetrying {
			n.config.Logger.Error("cannot write the coordinator's storage; retrying", "error", err)
			n.config.Host.AfterFunc(n.config.ElectionTimeout, func() { n.writeRecord(r, isCheckpoint, done) })
			return
		}
		n.writer.isWriting = false
		n.writer.countRecord(size, isCheckpoint)
		if r.history == n.history {
			n.recovery.durableID, n.recovery.counters[n.config.Index] = r.id, r.counters[n.config.Index]
			n.recovery.hasHistory = n.recovery.hasHistory || r.hasHistory
		}
		done()
	})
}

func newCheckpoint(raftLog *memoryLog) (r *record, err error) {
	r = &record{}
	if r.hardState, _, err = raftLog.InitialState(); err != nil {
		return nil, err
	}
	if r.snapshot, err = raftLog.Snapshot(); err != nil {
		return nil, err
	}
	if snapshotIndex, lastIndex := r.snapshot.GetMetadata().GetIndex(), getLastIndex(raftLog); lastIndex > snapshotIndex {
		r.entries, err = raftLog.Entries(snapshotIndex+1, lastIndex+1, math.MaxUint64)
	}
	return r, err
}
