package coordinator

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// notifiedCount is the silent members that are sent the revisions in one epoch. They tell the others.
	notifiedCount = 3
	// declarationLeaseCount is the lease bounds for which a declaration lets members expire.
	declarationLeaseCount = 4
)

// handleMassSilence runs in each epoch in which over two thirds of the servers are overdue.
// This leader may be the one that is cut off, so only an operator can let them expire.
func (l *leader) handleMassSilence(silent []silentMember) {
	if !l.isSilenceDeclared() {
		l.holdExpiries()
	}
	// They may be calling the addresses of an earlier revision.
	if l.configuration.GetSequence() <= 1 {
		return
	}
	for range min(notifiedCount, len(silent)) {
		endpoint := silent[l.host.Random().IntN(len(silent))].server.GetEndpoint()
		query := wire.NewHealthQuery(keyspace.BaseVersion, endpoint.ID.Position())
		query.Context.Update = l.configuration.NewUpdate(0)
		l.relays.Host.Call(endpoint, query, host.CallOptions{Timeout: l.network.RenewInterval}, func(wire.Message, error) {})
	}
}

// isSilenceDeclared reports whether a recent declaration covers the present mass silence. The members
// that it lets expire become suspects as after any large loss, so it gives up none of their records.
func (l *leader) isSilenceDeclared() bool {
	epoch := l.roster.GetDeclarationEpoch()
	return epoch > l.renewingEpoch && l.roster.GetEpoch().Since(epoch) < declarationLeaseCount*l.network.GetLeaseBound()
}
