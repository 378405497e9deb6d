package worker

import (
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/world"
)

// ServiceName prefixes the names of the methods of Service in net/rpc calls.
const ServiceName = "Worker"

// None is the argument or result of a method that has none.
type None struct{}

// Setup is the argument of the first call.
type Setup struct {
	Network *config.Network
	Seed    uint64
	// Directory has the disks and snapshots of the nodes of the worker's machine.
	Directory string
	Links     LinksUpdate
	// HasProbe passes every request and reply through a world.Probe.
	HasProbe bool
	// IsVerbose writes the logs of nodes to standard error.
	IsVerbose bool
	// IsUnshaped gives nodes plain sockets.
	IsUnshaped bool
	// IsCoordinator means that the worker runs one coordinator and no peer.
	IsCoordinator bool
}

// LinksUpdate replaces the link model, unless one with a higher Sequence has arrived.
type LinksUpdate struct {
	Sequence int
	Links    world.Links
}

// Run names one start of a node, so that a late call cannot reach the next one.
type Run struct {
	Node   world.NodeID
	Number int
}

// Request is the argument of a method that acts on a running node.
type Request[T any] struct {
	Run      Run
	Argument T
}

// Start is the argument of Service.Start.
type Start struct {
	Spec    world.NodeSpec
	Address netip.AddrPort
	// Parameters, if not nil, replaces those of the network for this node.
	Parameters *config.Parameters
}

// Find is the argument of Service.Find.
type Find struct {
	Content world.Content
	Options world.FindOptions
}

// Provide is the argument of Service.Provide.
type Provide struct {
	Contents []world.Content
	Timeout  time.Duration
}

// Walk is the argument of Service.FindClosest.
type Walk struct {
	Keyspace keyspace.Version
	Target   keyspace.Position
}
