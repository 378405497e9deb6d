package wire

import (
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// MaxServerCount is the highest number of servers in one reply.
	MaxServerCount = 1000
	// LossWindow is for how long a removed server is listed as lost.
	LossWindow = time.Hour
)

// ServerState is a server's standing with the coordinators.
type ServerState uint8

// The values of ServerState.
const (
	// ServerActive is listed and renews its lease.
	ServerActive ServerState = iota
	// ServerSilent is listed, and its renewal is overdue.
	ServerSilent
	// ServerSuspected was removed from some keyspace in a suspected split.
	ServerSuspected
	// ServerLost has left or expired within LossWindow, or is a missing source, and has not returned.
	ServerLost
	ServerStateCount
)

// GetServers asks the leader for the servers that match all of its fields.
type GetServers struct {
	// States has bit i set to include ServerState i.
	States uint8
	// IsOld includes only the servers that no keyspace but the base one lists.
	IsOld  bool
	Prefix keyspace.Prefix
	// After skips the servers up to and including this position, unless it is zero.
	After keyspace.Position
	Limit int
}

// Code implements codec.Value.
func (m *GetServers) Code(c *codec.Codec) {
	codec.Uint(c, &m.States)
	c.Flags(&m.IsOld)
	m.Prefix.Code(c)
	c.Fixed(m.After[:])
	codec.Uint(c, &m.Limit)
}

// ServerStatus describes one server.
type ServerStatus struct {
	Endpoint identity.Endpoint
	State    ServerState
	Software keyspace.Version
	// Age is the time since the last renewal of a listed server, or since the removal of another.
	Age time.Duration
	// Owner is that of its certificate, or empty without one.
	Owner string
}

// Code implements codec.Value.
func (m *ServerStatus) Code(c *codec.Codec) {
	m.Endpoint.Code(c)
	codec.Uint(c, &m.State)
	m.Software.Code(c)
	codec.Uint(c, &m.Age)
	admission.CodeOwner(c, &m.Owner)
}

// Servers answers GetServers.
type Servers struct {
	// Counts has the servers of the whole network in each ServerState.
	Counts [ServerStateCount]int
	// UnreplacedCount is by how many the lost servers exceed those that have joined since the first loss.
	UnreplacedCount int
	// List is in ascending order of position.
	List    []ServerStatus
	HasMore bool
}

// Code implements codec.Value.
func (m *Servers) Code(c *codec.Codec) {
	for state := range m.Counts {
		codec.Uint(c, &m.Counts[state])
	}
	codec.Uint(c, &m.UnreplacedCount)
	codec.Slice(c, &m.List, MaxServerCount)
	c.Flags(&m.HasMore)
}

// GetHealth asks one coordinator about itself.
type GetHealth struct{}

// Code implements codec.Value.
func (*GetHealth) Code(*codec.Codec) {}

// Health answers GetHealth.
type Health struct {
	IsLeader, IsReady bool
	Operators         *Operators
}

// Code implements codec.Value.
func (m *Health) Code(c *codec.Codec) {
	c.Flags(&m.IsLeader, &m.IsReady)
	codec.Optional(c, &m.Operators)
}

// Operators is the operators in a coordinator's network file.
type Operators []identity.PeerID

// Code implements codec.Value.
func (m *Operators) Code(c *codec.Codec) {
	codec.Slice(c, (*[]identity.PeerID)(m), config.MaxOperatorCount)
}
