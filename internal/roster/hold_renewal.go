package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// maxEarlyRenewalCount divides the renewals of a large split among entries of about 128 KiB per keyspace.
const maxEarlyRenewalCount = 1024

// RenewHolds adds to entry the decisions that keep each suspect until H after its removal,
// when its records have expired. entry must have all its other Changes.
//
// Apply clears a suspect WriteGrace after its last expiry. A renewal lists the server, and
// expires and suspects it again in the same epoch. That changes no view, and coordinators
// of all releases apply it alike. It comes first, so a real join or a declaration overrides it.
func (r *Roster) RenewHolds(entry *Entry) {
	for _, m := range r.memberships {
		listing, removal := Changes{Keyspace: m.version}, Changes{Keyspace: m.version}
		for _, server := range r.listDueSuspects(m, entry.Epoch) {
			listing.Joins = append(listing.Joins, Join{Endpoint: server.endpoint, Incarnation: server.getStatusAt(server.GetRemovalEpoch() - 1).incarnation})
			removal.Expiries = append(removal.Expiries, server.endpoint.ID)
		}
		if removal.Suspects = removal.Expiries; !removal.IsEmpty() && len(entry.Changes)+2 <= int(keyspace.MaxVersion) {
			entry.Changes = slices.Insert(entry.Changes, 0, listing, removal)
		}
	}
}

// listDueSuspects returns the suspects to renew in epoch. A renewal is due after half of
// WriteGrace, and the last one WriteGrace before the end of the hold.
func (r *Roster) listDueSuspects(m *Membership, epoch view.Epoch) []*Server {
	grace := r.parameters.WriteGrace
	lastRenewalAge := r.parameters.GetHorizon() - grace
	var early, lapsing []*Server
	for server := range m.expired {
		switch removalEpoch, age := server.GetRemovalEpoch(), epoch.Since(server.expiryEpoch); {
		case !server.IsSuspect() || server.expiryEpoch.Since(removalEpoch) >= lastRenewalAge:
		case r.GetMembership(keyspace.BaseVersion).FindServer(server.endpoint.ID).IsMember(): // downgraded, and not cut off
		case age >= grace:
			lapsing = append(lapsing, server)
		case age >= grace/2 || epoch.Since(removalEpoch) >= lastRenewalAge:
			early = append(early, server)
		}
	}
	slices.SortFunc(early, comparePositions)
	slices.SortFunc(lapsing, comparePositions)
	return append(lapsing, early[:min(len(early), maxEarlyRenewalCount)]...)
}
