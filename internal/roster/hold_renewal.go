package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// maxEarlyRenewalCount divides the renewals of a large split among entries of about 128 KiB per keyspace.
const maxEarlyRenewalCount = 1024

// RenewHolds adds to entry the decisions that keep each suspect until its records have expired: H after
// its removal, or after its side of the split could last take writes. entry must have all its other Changes and its Reconfiguration.
//
// Apply clears a suspect WriteGrace after its last expiry. A renewal lists the server, and
// expires and suspects it again in the same epoch. That changes no view, and coordinators
// of all releases apply it alike. It comes first, so a real join or a declaration overrides it.
func (r *Roster) RenewHolds(entry *Entry) {
	parameters := r.parameters
	if step := entry.Reconfiguration; step != nil && step.Proposal == nil { // Apply ages the suspects by the certified revision
		parameters = r.getRevisedParameters(r.configuration.proposal)
	}
	for _, m := range r.memberships {
		listing, removal := Changes{Keyspace: m.version}, Changes{Keyspace: m.version}
		for _, server := range r.listDueSuspects(parameters, m, entry.Epoch) {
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
func (r *Roster) listDueSuspects(parameters *config.Parameters, m *Membership, epoch view.Epoch) []*Server {
	grace := parameters.WriteGrace
	lastRenewalAge := parameters.GetHorizon() - grace
	var early, lapsing []*Server
	for server := range m.expired {
		switch removalEpoch, age := server.GetRemovalEpoch(), epoch.Since(server.expiryEpoch); {
		case !server.IsSuspect():
		case r.GetMembership(keyspace.BaseVersion).FindServer(server.endpoint.ID).IsMember(): // downgraded, and not cut off
		case server.expiryEpoch.Since(removalEpoch) >= lastRenewalAge:
			if age >= grace && r.hadListingQuorum(m, server, epoch.Subtract(parameters.GetHorizon())) {
				lapsing = append(lapsing, server)
			}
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

// hadListingQuorum reports whether enough neighbors of server to pass a listing check among themselves
// became suspects together with it, and still were after epoch. Those take writes for as long as they are cut off.
func (r *Roster) hadListingQuorum(m *Membership, server *Server, epoch view.Epoch) bool {
	window, ownEpoch, region := GetExpiryWindow(r.parameters), server.changes[len(server.changes)-1].epoch, m.FindRegion(server.position)
	var startEpochs []view.Epoch
	// memberCount is a lower bound of the members in their last views. Pruning can only lower it.
	memberCount, removalEpoch := 0, server.GetRemovalEpoch()
	// The parent prefix allows for joins that have split the region since.
	for other := range m.byPosition.scan(keyspace.NewPrefix(server.position, max(region.prefix.Len()-1, 0))) {
		isMember := other.getStatusAt(removalEpoch.Subtract(window)).isMember && other.getStatusAt(removalEpoch-1).isMember
		for i, change := range other.changes {
			isRecent := i == len(other.changes)-1 || other.changes[i+1].epoch > epoch
			if change.status.isSuspect && isRecent && max(change.epoch.Since(ownEpoch), ownEpoch.Since(change.epoch)) <= window {
				startEpochs, isMember = append(startEpochs, change.epoch), true
			}
		}
		if isMember {
			memberCount++
		}
	}
	slices.Sort(startEpochs)
	minCount := r.parameters.GetQuorums().GetListingQuorum(min(memberCount, keyspace.ReplicaCount))
	for last := minCount - 1; last < len(startEpochs); last++ {
		if startEpochs[last].Since(startEpochs[last-minCount+1]) <= window {
			return true
		}
	}
	return false
}

// HasSuspectWithoutRevision reports whether a suspect may have been cut off before the latest revision.
// It can accept records under the earlier parameters, so its hold needs their retention.
func (r *Roster) HasSuspectWithoutRevision() bool {
	// One window is for the expiry. After pruning, the removal epoch is that of the suspicion, up to another window later.
	maxDelay := 2 * GetExpiryWindow(r.parameters)
	for _, m := range r.memberships {
		for server := range m.expired {
			if server.IsSuspect() && server.GetRemovalEpoch().Since(r.GetRevisionEpoch()) <= maxDelay {
				return true
			}
		}
	}
	return false
}
