// Package peernet is the protocol of the workers that run go-libp2p-kad-dht, "the
// peer". They are built from the module lab/kaddht.
package peernet

import "github.com/wayfern/wayfern/internal/identity"

// The methods that the peer's worker adds to the fleet's protocol. Start only
// binds the node's socket.
const (
	// JoinMethod takes a Join. It creates the node, and returns once the node can take calls.
	JoinMethod = "Join"
	// WarmUpMethod returns once the node has the routing table and the connections of a settled one.
	WarmUpMethod = "WarmUp"
	// PadTableMethod takes a count of contacts that do not run, and adds them to the routing table.
	PadTableMethod = "PadTable"
)

// ClientKind selects the peer's implementation of a client.
type ClientKind int

// The client kinds.
const (
	// StandardClient is IpfsDHT.
	StandardClient ClientKind = iota
	// FullTableClient is fullrt with Kubo's connection limits.
	FullTableClient
	// WarmFullTableClient is fullrt without connection limits.
	WarmFullTableClient
)

// Join is the argument of the worker's method Join.
type Join struct {
	Kind ClientKind
	// Contacts are servers, in random order.
	Contacts []identity.Endpoint
	// IsSeeded fills the routing table from Contacts without traffic. Otherwise
	// the node bootstraps from them.
	IsSeeded bool
	// Protected are the peers whose connections the node never trims.
	Protected []identity.PeerID
	// HasSteadyRefresh makes the node refresh its table at a random phase, as in a
	// network whose nodes did not start together. Otherwise it does so only at start.
	HasSteadyRefresh bool
}
