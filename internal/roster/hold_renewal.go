package roster

import (
	"maps"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// holdRenewalsExtension is the codec.Extension of entries that has the holdRenewals.
	holdRenewalsExtension = 55
	// maxEarlyRenewalCount divides the renewals of a large split among several entries.
	maxEarlyRenewalCount = 1024
)

// holdRenewals is the removed servers whose expiryEpoch becomes that of the entry.
type holdRenewals []serverNumber

func (list *holdRenewals) Code(c *codec.Codec) { codec.Slice(c, (*[]serverNumber)(list), unbounded) }

func (r *Roster) applyHoldRenewals(renewals holdRenewals) {
	for _, renewal := range renewals {
		if server := r.GetMembership(renewal.keyspace).byNumber[renewal.number]; server.HasExpiry() {
			if server.IsSuspect() && server.expiryEpoch.Since(server.GetRemovalEpoch()) >= r.parameters.GetHorizon()-r.parameters.WriteGrace {
				r.suspendFilterHorizon(r.parameters)
			}
			server.expiryEpoch = r.epoch
		}
	}
}

// Reports is what a leader has heard from the servers. It is not replicated, and a missing report only prolongs a hold.
type Reports struct {
	// IsPending reports whether a removed server that is no suspect may still have to become one.
	IsPending func(*Membership, *Server) bool
	// ViewEpochs has the last view that each removed server had reported.
	ViewEpochs map[*Server]view.Epoch
}

// RenewHolds adds to entry the decisions that keep each suspect until its records have expired: H after
// its removal, or after its side of the split could last take writes. entry must have all its other Changes and its Reconfiguration.
//
// Apply clears a suspect WriteGrace after its expiry or its last renewal, and forgets another
// expiry after the expiry window. That one is renewed likewise, if it is pending.
func (r *Roster) RenewHolds(entry *Entry, reports Reports) {
	parameters := r.parameters
	if step := entry.Reconfiguration; step != nil && step.Proposal == nil { // Apply ages the suspects by the certified revision
		parameters = r.getRevisedParameters(r.configuration.proposal)
	}
	var renewals holdRenewals
	for _, m := range r.memberships {
		for _, server := range slices.Concat(r.listDueSuspects(parameters, m, entry.Epoch, reports), m.listDueExpiries(parameters, entry, reports.IsPending)) {
			renewals = append(renewals, serverNumber{m.version, server.number})
		}
	}
	if len(renewals) > 0 {
		entry.renewedHolds = &renewals
	}
}

// listDueExpiries returns the expiries that Apply would forget although they are pending and
// within the horizon, and those that entry makes suspects but Apply would clear at once.
func (m *Membership) listDueExpiries(parameters *config.Parameters, entry *Entry, isPending func(*Membership, *Server) bool) (due []*Server) {
	isNewSuspect := map[*Server]bool{}
	for _, changes := range entry.Changes {
		for _, id := range changes.Suspects {
			if changes.Keyspace == m.version {
				isNewSuspect[m.byID[id]] = true
			}
		}
	}
	for server := range m.expired {
		switch age := entry.Epoch.Since(server.expiryEpoch); {
		case server.IsSuspect():
		case isNewSuspect[server] && age >= parameters.WriteGrace,
			age >= GetExpiryWindow(parameters) && entry.Epoch.Since(server.GetRemovalEpoch()) < parameters.GetHorizon() && isPending(m, server):
			due = append(due, server)
		}
	}
	slices.SortFunc(due, comparePositions)
	return due
}

// listDueSuspects returns the suspects to renew in epoch. A renewal is due after half of
// WriteGrace, and the last one WriteGrace before the end of the hold.
func (r *Roster) listDueSuspects(parameters *config.Parameters, m *Membership, epoch view.Epoch, reports Reports) []*Server {
	grace := parameters.WriteGrace
	lastRenewalAge := parameters.GetHorizon() - grace
	horizon := epoch.Subtract(parameters.GetHorizon())
	getQuorumMembers := sync.OnceValue(func() quorumMembers { return r.findQuorumMembers(m, horizon, reports) })
	isRedundant := r.IsRedundant(m.version)
	var early, lapsing []*Server
	for server := range m.expired {
		switch removalEpoch, age := server.GetRemovalEpoch(), epoch.Since(server.expiryEpoch); {
		case !server.IsSuspect():
		case isRedundant && r.GetMembership(keyspace.BaseVersion).FindServer(server.endpoint.ID).IsMember(): // downgraded, and not cut off
		case server.expiryEpoch.Since(removalEpoch) >= lastRenewalAge:
			if age >= grace && (getQuorumMembers().mayHaveRepaired(server) || r.hadListingQuorum(m, server, horizon, reports)) {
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

// suspicion is one period in which a server was a suspect.
type suspicion struct {
	server       *Server
	removalEpoch view.Epoch
	// isCleared means that it ended without a return.
	isCleared bool
	reportState
}

// listSuspicions returns those that lasted beyond epoch.
func (s *Server) listSuspicions(epoch view.Epoch) (suspicions []suspicion) {
	for i, change := range s.changes {
		isLast := i == len(s.changes)-1
		if !change.status.isSuspect || !isLast && s.changes[i+1].epoch <= epoch {
			continue
		}
		if i > 0 && !s.changes[i-1].status.isMember {
			change = s.changes[i-1]
		}
		suspicions = append(suspicions, suspicion{s, change.epoch, !isLast && !s.changes[i+1].status.isMember, s.changes[i].reportState})
	}
	return suspicions
}

// getParentPrefix returns the parent of the region of server.
func (m *Membership) getParentPrefix(server *Server) keyspace.Prefix {
	return keyspace.NewPrefix(server.position, max(m.FindRegion(server.position).prefix.Len()-1, 0))
}

// getNeighborPrefix returns the wider of getParentPrefix and getSuspectPrefix.
func (m *Membership) getNeighborPrefix(server *Server) keyspace.Prefix {
	return keyspace.NewPrefix(server.position, min(m.getParentPrefix(server).Len(), server.getSuspectPrefix().Len()))
}

// hadListingQuorum reports whether server and enough members of one view to pass a listing check among themselves were
// suspects after epoch. Those take writes for as long as they are cut off, however far apart their removals were.
func (r *Roster) hadListingQuorum(m *Membership, server *Server, epoch view.Epoch, reports Reports) bool {
	neighbors := slices.Collect(m.byPosition.scan(m.getNeighborPrefix(server)))
	var suspicions []suspicion
	for _, other := range neighbors {
		if added := other.listSuspicions(epoch); len(added) > 0 && server.mayHaveSharedViewAsSuspect(other) {
			suspicions = append(suspicions, added...)
		}
	}
	for i, other := range suspicions {
		if other.minViewSize == 0 {
			suspicions[i].minViewSize = other.boundViewSize(neighbors)
		}
	}
	isChecked := map[view.Epoch]bool{}
	for _, first := range suspicions {
		if first.isCleared || isChecked[first.removalEpoch] {
			continue
		}
		isChecked[first.removalEpoch] = true
		side := map[*Server]int{} // the values are minViewSize
		for _, other := range suspicions {
			mayHaveBeenListed := other.server.WasListedBy(max(first.removalEpoch-1, r.floor)) // pruning may have removed earlier listings
			hasReportedRemoval := other.reportedEpoch >= first.removalEpoch ||
				other.removalEpoch == other.server.GetRemovalEpoch() && reports.ViewEpochs[other.server] >= first.removalEpoch
			if other.removalEpoch >= first.removalEpoch && !hasReportedRemoval && mayHaveBeenListed {
				if size, isInSide := side[other.server]; !isInSide || int(other.minViewSize) < size {
					side[other.server] = int(other.minViewSize)
				}
			}
		}
		if size, isInSide := side[server]; isInSide && r.parameters.GetQuorums().MayBeInListingQuorum(size, slices.Collect(maps.Values(side))) {
			return true
		}
	}
	return false
}

// boundViewSize replaces an unknown minViewSize. It counts the neighbors that were members
// from the server's first known listing until its removal, and returns 0 if that is pruned.
func (s suspicion) boundViewSize(neighbors []*Server) uint8 {
	listing, memberCount := s.server.changes[0], 0
	for _, other := range neighbors {
		if listing.status.isMember && other.getStatusAt(listing.epoch).isMember && !slices.ContainsFunc(other.changes, func(change statusChange) bool {
			return !change.status.isMember && change.epoch > listing.epoch && change.epoch < s.removalEpoch
		}) {
			memberCount++
		}
	}
	return uint8(min(memberCount, keyspace.ReplicaCount))
}

// HasSuspectWithoutRevision reports whether a suspect, or one that has returned within the horizon, may have been
// cut off before the latest revision. It can accept records under the earlier parameters, and those need their retention.
func (r *Roster) HasSuspectWithoutRevision(reports Reports) bool {
	// One window is for the expiry. After pruning, the removal epoch is that of the suspicion, up to another window later.
	maxDelay, revisionEpoch, horizon := 2*GetExpiryWindow(r.parameters), r.GetRevisionEpoch(), r.GetHorizon()
	for _, m := range r.memberships {
		for region := range m.GetRegions() {
			for _, server := range region.servers {
				suspicions := server.listSuspicions(horizon)
				if len(suspicions) > 0 && (suspicions[0].removalEpoch.Since(revisionEpoch) <= maxDelay || r.hadListingQuorum(m, server, horizon, reports)) {
					return true
				}
			}
		}
	}
	return false
}
