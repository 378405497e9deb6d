// Package readpath answers a server's queries: the records under a prefix, and the
// keys in which the reply proves absence. It never waits for a copy or a coordinator.
package readpath

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// Recovery describes the keys that the server does not fully cover.
type Recovery interface {
	NewStanding(query *wire.Query, prefix keyspace.Prefix, snapshot membership.Snapshot, authoritative keyspace.Set) *wire.Standing
	NewRequirements(standing *wire.Standing, prefix keyspace.Prefix, snapshot membership.Snapshot) *wire.Requirements
}

// ReadHandler serves the queries of one keyspace.
type ReadHandler struct {
	*replica.Replica
	recovery    Recovery
	keyEstimate keyEstimate
}

// New returns the read handler of local.
func New(local *replica.Replica, recovery Recovery) *ReadHandler {
	return &ReadHandler{Replica: local, recovery: recovery}
}
