// Package replica is the state that all parts of a server share in one keyspace: its
// store and membership, the load on the store, the retained records, and the checks
// of credentials and copied records. It calls none of those parts.
package replica

import (
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
)

// Config is what a Replica is made of.
type Config struct {
	Router  *routing.Router
	Client  *membership.Client
	Member  *membership.Member
	Scheme  record.Scheme
	Records store.Records
	Budget  *Budget
	Logger  *slog.Logger
}

// Replica is a server's store and membership in one keyspace.
type Replica struct {
	Config
	Version keyspace.Version
	Self    identity.PeerID
	// The loads measure the requests that wait for the store.
	ReadLoad, WriteLoad, RenewalLoad int
	Reservations                     flow.Reservations[identity.PeerID]
	// RetainedCount is the retained records at the latest count.
	RetainedCount int
	// OnFailedWrite runs for the first refused write since TakeFailedWrite.
	OnFailedWrite func()
	// OnShortDeadline runs when a request shows that a key's deadline ends before one of its leases.
	OnShortDeadline func()

	retention  retention
	writeError host.LastError
	bulkWrites bulkWrites
	// neighborRecoveryEnd is the uptime at which HasRecoveringNeighbor becomes false.
	neighborRecoveryEnd time.Duration
	// credentialEpochs has an epoch in which a view was still in force, or 0 if it ended before the horizon.
	credentialEpochs map[view.ID]view.Epoch
}

// New returns a replica. The caller must set OnFailedWrite and OnShortDeadline.
func New(config Config) *Replica {
	rp := &Replica{
		Config: config, Version: config.Scheme.Version(), Self: config.Router.GetSelf().Endpoint.ID,
		retention: retention{hiddenKeys: config.Member.GetRetainedKeys()},
	}
	rp.Reservations.Budget, config.Budget.isIndexPending = &config.Budget.budget, func() bool { return rp.Records.IsIndexPending() }
	return rp
}
