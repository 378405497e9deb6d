package history

import "time"

// PeerState is what a running peer still waits for.
type PeerState string

// The states. A peer has the first that applies.
const (
	// StateLease is a server without a membership lease in one of its keyspaces.
	StateLease PeerState = "lease"
	// StateSettling is a server that waits until the earlier views of its region have expired.
	StateSettling PeerState = "settling"
	// StateCatchUp is a server that has copies to make or to verify.
	StateCatchUp PeerState = "catch-up"
	// StateRouting lacks a bootstrapped routing table, or a connection.
	StateRouting PeerState = "routing"
	StateReady   PeerState = "ready"
)

// PeerProgress is emitted for the first poll after a start, and when a later poll shows a change.
// The checker judges no promise by it.
type PeerProgress struct {
	Peer  Peer      `json:"peer"`
	State PeerState `json:"state"`
	// PolicySequence is that of the newest policy that the peer has.
	PolicySequence uint64 `json:"policy,omitempty"`
	// HasUnconfirmed means that the peer is announcing or retrying ids.
	HasUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// HostUsage is what the kernel has counted for a whole machine since it booted, other programs included.
type HostUsage struct {
	// The times are sums over all cores. KernelTime includes interrupts. DiskWaitTime is idle
	// time during which a thread waited for a disk, and IdleTime the rest of the idle time.
	UserTime     time.Duration `json:"user"`
	KernelTime   time.Duration `json:"kernel"`
	StealTime    time.Duration `json:"steal"`
	DiskWaitTime time.Duration `json:"disk_wait"`
	IdleTime     time.Duration `json:"idle"`
	// The disk figures are sums over the devices that have hardware behind them.
	DiskBusyTime     time.Duration `json:"disk_busy,omitempty"`
	DiskWrittenBytes int64         `json:"disk_written_bytes,omitempty"`
	DiskFlushCount   int64         `json:"disk_flushes,omitempty"`
	// DroppedDatagramCount is the UDP datagrams that found a full receive buffer.
	DroppedDatagramCount int64 `json:"dropped_datagrams,omitempty"`
}
