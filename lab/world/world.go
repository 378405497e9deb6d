// Package world is the boundary between the scenario engine and a running
// network, so that one engine drives both virtual time and real sockets.
package world

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
)

// ErrStopped ends a call on a node that is not running, or that stops before
// the call ends.
var ErrStopped = errors.New("the node is not running")

// ErrUnsupported is wrapped by the error of a request that a world cannot carry out.
var ErrUnsupported = errors.New("not supported by this world")

// Config is what a world is created from. A new world has no running node.
type Config struct {
	// Seed determines a simulated run, and the link model's draws in a real one.
	Seed       uint64
	NetworkID  identity.NetworkID
	Parameters config.Parameters
	// Coordinators has the keys of nodes 0 to len-1, in committee order. The
	// world allocates their addresses, which never change, and an operator key.
	Coordinators []KeySeed
	// PeerCount is the number of servers and clients that start first.
	PeerCount int
	// Machines, if not nil, limits the CPU time and the links of simulated peers.
	Machines *Machines
}

// World is a running network. It is single-threaded: Run calls every callback
// on its own goroutine, and the other methods, except Close, may be called only
// from callbacks or before Run. They never block and never run a callback
// before they return. Each done runs exactly once, and is never nil.
//
// The engine does not overlap Start, Stop, SaveSnapshot and SetConditions on
// one node, except that it may crash a node whose graceful stop or downgrade is
// pending. Arguments are immutable once passed.
type World interface {
	// Run runs callbacks until isDone, which it evaluates after each, returns
	// true. It fails if the world breaks, as when a node panics.
	Run(isDone func() bool) error
	// Close stops every node and releases all processes and files. Pending
	// callbacks never run.
	Close() error

	// Now returns the true wall clock, which no node's clock offset affects.
	Now() time.Time
	// AfterFunc runs callback after delay. Equal deadlines run in call order.
	AfterFunc(delay time.Duration, callback func())

	// Start starts a node that is not running. done runs once the node accepts
	// calls, without waiting until it is ready.
	Start(spec NodeSpec, done func(Started, error))
	// Stop stops a running node, paused or not. Its pending calls end with
	// ErrStopped. When done runs, the node can be started again, whatever the
	// error; only after an error of StopForDowngrade is it still running.
	Stop(node NodeID, mode StopMode, done func(error))
	// SaveSnapshot copies the disk of a node, running or not, for DiskSnapshot.
	// The copy is what a crash could have left. It replaces the previous one.
	SaveSnapshot(node NodeID, done func(error))
	// SetConditions replaces the conditions of a running node.
	SetConditions(node NodeID, conditions Conditions, done func(error))
	// SetLinks replaces the link model. done runs once it applies to all nodes.
	// The engine sets one that lists a node before it starts that node.
	SetLinks(links *Links, done func(error))

	// Find runs peer.Peer.Find for NewMultihash(content).
	Find(node NodeID, content Content, options FindOptions, done func(FindResult, error))
	// Provide runs peer.Peer.Provide, for at most announce.MaxCallSize contents.
	Provide(node NodeID, contents []Content, timeout time.Duration, done func([]announce.Result, error))
	// Withdraw runs peer.Peer.Withdraw. done gets how many of contents were provided.
	Withdraw(node NodeID, contents []Content, done func(int, error))
	// WithdrawAtExpiry runs peer.Peer.WithdrawAtExpiry.
	WithdrawAtExpiry(node NodeID, contents []Content, done func(int, error))
	// GetPeerStatus runs peer.Peer.GetStatus. Status.Policy may be nil.
	GetPeerStatus(node NodeID, done func(peer.Status, error))

	// GetNetworkStatus asks the leading coordinator, from the node Operator. It
	// fails if no leader answers within about Parameters.RequestTimeout.
	GetNetworkStatus(done func(*wire.NetworkStatus, error))
	// Execute signs a command for the whole keyspace with the next sequence
	// number, and sends it from the node Operator.
	Execute(kind policy.CommandKind, done func(error))

	// GetCopies reads the stores of servers directly, whatever their conditions
	// and links. done gets, for each query, the result of ReadCopies on each of
	// its servers that is running and speaks the keyspace.
	GetCopies(queries []CopyQuery, done func([][]Copy, error))
	// Plant runs SignedPlanting.Write on the stores of the running servers it names.
	Plant(planting Planting, done func(error))

	// DrainProbes returns what the world's probes saw since the previous call.
	// Every request that a peer serves, and its reply, pass through a Probe
	// before they are handled or sent.
	DrainProbes(done func(ProbeReport, error))
	// GetCost returns the totals since the world was created.
	GetCost(done func(Cost, error))
}

// LeaderFinder is a World that can tell at once which coordinator leads.
type LeaderFinder interface {
	// FindLeader returns the running coordinator with the latest epoch among
	// those that consider themselves the leader.
	FindLeader() (NodeID, bool)
}

// FindOptions are the serializable fields of lookup.Options.
type FindOptions struct {
	Timeout time.Duration
	Limit   int
}

// FindResult is the end of a lookup. Its times are those of World.Now, taken
// as close to the peer as possible.
type FindResult struct {
	lookup.Result
	// FirstProviderTime is zero if no provider was delivered.
	FirstProviderTime time.Time
	EndTime           time.Time
	// Streamed has the providers that were delivered before the end.
	Streamed []lookup.Provider
}

// AddStreamed notes a provider that is delivered at now.
func (r *FindResult) AddStreamed(provider lookup.Provider, now time.Time) {
	if r.Streamed = append(r.Streamed, provider); len(r.Streamed) == 1 {
		r.FirstProviderTime = now
	}
}

// Cost is what all nodes, stopped ones included, have used. A world leaves zero
// what it cannot measure.
type Cost struct {
	// PacketCount and ByteCount count what was sent, lost or not: UDP payloads
	// on real sockets, and an estimate of them in virtual time.
	PacketCount int64 `json:"packet_count"`
	ByteCount   int64 `json:"byte_count"`
	// CPUTime is the user and system time of the processes that run nodes.
	CPUTime time.Duration `json:"cpu_nanoseconds,omitempty"`
	// ResidentBytes is the current memory of those processes.
	ResidentBytes int64 `json:"resident_bytes,omitempty"`
	history.UsageShares
	// Calls has the outbound calls by request type and purpose. A result has them in its timeline.
	Calls callstats.Totals `json:"-"`
	// Host is the machine that runs the lab, and nil in virtual time.
	Host *history.HostUsage `json:"-"`
}
