package simulation

import (
	"time"

	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/memory"
)

const (
	// fsyncTime is one fsync of a healthy disk.
	fsyncTime = 500 * time.Microsecond
	// fsyncsPerCommit is the log and the watermark of a database, or a state file and its
	// directory. A record store syncs only its log.
	fsyncsPerCommit = 2
)

// Disk is what a node keeps across restarts.
type Disk struct {
	Stores  map[keyspace.Version]*memory.Records
	Catalog *memory.Catalog
	State   *memory.State
	Raft    coordinator.Storage
}

// Clone returns an independent copy, like a backup.
func (d Disk) Clone() Disk {
	clone := Disk{Stores: map[keyspace.Version]*memory.Records{}, Catalog: d.Catalog.Clone(), State: d.State.Clone()}
	for version, records := range d.Stores {
		clone.Stores[version] = records.Clone()
	}
	if d.Raft != nil {
		clone.Raft, _ = coordinator.CopyToMemory(d.Raft) // memory never fails
	}
	return clone
}

// getFsyncCount returns the fsyncs of all durable writes so far, if none shared one.
func (d Disk) getFsyncCount() uint64 {
	count := fsyncsPerCommit * (d.Catalog.GetCommitCount() + d.State.GetCommitCount())
	for _, records := range d.Stores {
		count += records.GetCommitCount()
	}
	if log, isCounted := d.Raft.(*countingStorage); isCounted {
		count += fsyncsPerCommit * log.commitCount
	}
	return count
}

// countLogCommits makes getFsyncCount include a coordinator's log.
func (d *Disk) countLogCommits() {
	if _, isCounted := d.Raft.(*countingStorage); d.Raft != nil && !isCounted {
		d.Raft = &countingStorage{Storage: d.Raft}
	}
}

// countingStorage counts the writes to a coordinator's log.
type countingStorage struct {
	coordinator.Storage
	commitCount uint64
}

func (s *countingStorage) Append(record []byte) error {
	s.commitCount++
	return s.Storage.Append(record)
}

func (s *countingStorage) Replace(record []byte) error {
	s.commitCount++
	return s.Storage.Replace(record)
}

// runDiskWork runs work, and returns the time until all its commits are durable. As in
// a group commit, work that arrives during an fsync shares the next one.
func (h *linkedHost) runDiskWork(work func()) time.Duration {
	before := h.node.Disk.getFsyncCount()
	work()
	fsyncCount := h.node.Disk.getFsyncCount() - before
	if fsyncCount == 0 {
		return 0
	}
	now, duration := h.getTrueTime(), fsyncTime+h.node.conditions.FsyncDelay
	if now > h.fsyncStartTime {
		h.fsyncStartTime = max(now, h.fsyncEndTime)
		h.fsyncEndTime = h.fsyncStartTime + duration
	}
	return h.fsyncStartTime - now + time.Duration(fsyncCount)*duration
}

// Offload implements host.Host.
func (h *linkedHost) Offload(work, done func()) {
	var syncDelay time.Duration
	h.Host.Offload(func() { syncDelay = h.runDiskWork(work) }, func() { h.runAfterSync(syncDelay, done) })
}

// OffloadMetered implements host.Host.
func (h *linkedHost) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	var syncDelay time.Duration
	h.Host.OffloadMetered(func() { syncDelay = h.runDiskWork(work) }, func(cpuTime time.Duration) {
		h.runAfterSync(syncDelay, func() { done(cpuTime) })
	})
}

func (h *linkedHost) runAfterSync(syncDelay time.Duration, done func()) {
	if syncDelay > 0 {
		h.AfterFunc(syncDelay, done)
	} else {
		done()
	}
}

// Offload implements host.Host. The fsyncs are a second job, so that done stays in its lane.
func (p *process) Offload(work, done func()) {
	var syncDelay time.Duration
	hasPriority := p.SetPriority(false)
	p.SetPriority(hasPriority)
	p.Stepped.Offload(func() { syncDelay = p.linked.runDiskWork(work) }, func() {
		if syncDelay == 0 {
			done()
			return
		}
		previous := p.SetPriority(hasPriority)
		p.syncDelay = syncDelay
		p.Stepped.Offload(func() {}, done)
		p.SetPriority(previous)
	})
}

// OffloadMetered implements host.Host. It reports the modelled CPU time, so that a seed still determines the run.
func (p *process) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	var syncDelay time.Duration
	cpuTime := storeAccessTime + p.recordTime
	p.Stepped.OffloadMetered(func() { syncDelay = p.linked.runDiskWork(work) }, func(time.Duration) {
		if syncDelay == 0 {
			done(cpuTime)
			return
		}
		p.syncDelay = syncDelay
		p.Stepped.OffloadMetered(func() {}, func(time.Duration) { done(cpuTime) })
	})
}
