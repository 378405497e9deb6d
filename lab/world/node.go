package world

import (
	"crypto/ed25519"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// NodeID is the engine's number for one key. Numbers are small, not negative,
// and may have gaps.
type NodeID int32

// Operator is the world's own endpoint, which no link condition affects.
const Operator NodeID = -1

// KeySeed is the serializable form of a key.
type KeySeed [ed25519.SeedSize]byte

// NewKey derives the key.
func (seed KeySeed) NewKey() identity.Key { return identity.NewKey(seed) }

// DiskMode selects the disk that a node starts with.
type DiskMode string

// The disk modes. A first start uses DiskWiped.
const (
	DiskKept  DiskMode = "kept"
	DiskWiped DiskMode = "wiped"
	// DiskSnapshot restores a copy of the node's last SaveSnapshot.
	DiskSnapshot DiskMode = "snapshot"
)

// NodeSpec describes one start of a node. Key and Role are the same in all
// starts of an ID.
type NodeSpec struct {
	ID   NodeID
	Key  KeySeed
	Role config.Role
	// Version selects the software. A coordinator ignores it.
	Version keyspace.Version
	// HasNewAddress asks for an address that the node has not had before.
	// Otherwise the node keeps the address of its previous start.
	HasNewAddress bool
	Disk          DiskMode
	// Conditions apply from the first instruction. IsPaused is false.
	Conditions Conditions
	// Machine is the index of a peer's machine in a simulation. It never changes.
	Machine int
	// MaxEntriesPerWriter, unless it is zero, replaces that quota of a server. It never changes.
	MaxEntriesPerWriter int
}

// Started describes a running node.
type Started struct {
	// ProviderAddresses are the binary multiaddrs in the node's records.
	ProviderAddresses [][]byte
}

// StopMode selects how a node stops.
type StopMode string

// The stop modes.
const (
	// StopCrash stops the node at once. It sends nothing more, not even the
	// close of a connection.
	StopCrash StopMode = "crash"
	// StopPowerLoss is StopCrash, and also drops the writes that were not
	// synced, as far as the world can.
	StopPowerLoss StopMode = "power_loss"
	// StopGraceful runs peer.Peer.Leave with HandoffTimeout first. A coordinator
	// just stops.
	StopGraceful StopMode = "graceful"
	// StopForDowngrade runs peer.Peer.PrepareDowngrade with HandoffTimeout, and
	// stops the node only if that succeeds.
	StopForDowngrade StopMode = "downgrade"
)

// HandoffTimeout bounds the handoff of a graceful stop or a downgrade.
const HandoffTimeout = 30 * time.Second

// Behavior selects how a server treats the requests that it receives. Its own
// requests, membership renewals included, are unaffected.
type Behavior string

// The behaviors.
const (
	BehaviorCorrect Behavior = ""
	// BehaviorMute never answers.
	BehaviorMute Behavior = "mute"
	// BehaviorPingOnly answers liveness probes and nothing else.
	BehaviorPingOnly Behavior = "ping_only"
	// BehaviorBadReplies answers with forged, expired, cross-scheme or malformed
	// records, useless contacts, or the wrong message type.
	BehaviorBadReplies Behavior = "bad_replies"
)

// ClockStepInterval is how often a drifting wall clock is corrected.
const ClockStepInterval = time.Second

// Conditions are the faults of one node. The zero value is a healthy node.
type Conditions struct {
	// IsPaused suspends the node's callbacks and replies. Its clocks keep
	// counting, and the engine's calls on it wait.
	IsPaused bool
	// ClockOffset is added to the node's wall clock.
	ClockOffset time.Duration
	// ClockDrift is the relative error of the rate of its clocks and timers:
	// 0.01 runs 1% fast. The wall clock is stepped back to ClockOffset once per
	// ClockStepInterval. A real world may fail with ErrUnsupported.
	ClockDrift float64
	// IsDiskFull makes every write to a server's stores fail.
	IsDiskFull bool
	// FsyncDelay is added to every fsync of the node.
	FsyncDelay time.Duration
	Behavior   Behavior
}
