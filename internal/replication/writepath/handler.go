// Package writepath serves a server's Reserve, Store and Extend requests. It
// acknowledges a write only once it is durable, and only for keys of which the server
// was a replica throughout.
package writepath

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// Rebalancer passes on the records that were written outside the server's keys.
type Rebalancer interface {
	ScheduleHandoff(delay time.Duration)
}

// WriteHandler serves the writes of one keyspace.
type WriteHandler struct {
	*replica.Replica
	rebalancer   Rebalancer
	listingCheck listingCheck
	// anonymousLoad measures the anonymous intents that wait for the store.
	anonymousLoad int
	// queuedLoad measures the Stores that wait for their admission.
	queuedLoad            int
	sampler               claimSampler
	group                 writeGroup
	bulkLoad              bulkLoad
	groupTimer, loadTimer *host.Timer
}

// New returns the write handler of local.
func New(local *replica.Replica, rebalancer Rebalancer) *WriteHandler {
	h := &WriteHandler{Replica: local, rebalancer: rebalancer}
	h.groupTimer, h.loadTimer = host.NewTimer(local.Router, h.startGroup), host.NewTimer(local.Router, h.checkBulkLoad)
	return h
}
