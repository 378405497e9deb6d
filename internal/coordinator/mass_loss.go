package coordinator

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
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
	if l.host.Uptime() >= l.declarationEnd {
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
		l.relays.Host.Call(endpoint, query, l.network.RenewInterval, func(wire.Message, error) {})
	}
}

// recordDeclaration follows an applied entry. The members that it lets expire become
// suspects as after any large loss, so it gives up none of their records.
func (l *leader) recordDeclaration(entry *roster.Entry) {
	base := l.roster.GetMembership(keyspace.BaseVersion)
	isMassSilence := base.GetMemberCount()-l.overdueCounts[keyspace.BaseVersion] < getMinRenewingCount(base)
	if command := entry.Command; isMassSilence && command != nil && command.Kind == policy.CommandDeclareCrashed && command.Prefix.Len() == 0 {
		l.declarationEnd = l.host.Uptime() + declarationLeaseCount*l.network.GetLeaseBound()
	}
}
