package roster

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

// EncodeRebuild returns the first snapshot of the history that the last of revisions starts, with the rules of latest.
//
// r may be stale or empty, so no proof of absence may depend on it: the new history has no view
// before the rebuild, and every server rejoins without coverage. The members and suspects of r are
// kept, so that those that do not rejoin count in the write quorum and are judged as losses.
// shownMembers, from the servers' last views, only keep their admission.
func (r *Roster) EncodeRebuild(revisions config.Revisions, latest policy.Policy, shownMembers []identity.Endpoint) ([]byte, error) {
	epoch := view.Epoch(revisions.GetLatest().RebuildEpoch)
	rebuilt := New(r.parameters)
	rebuilt.configuration = configuration{revisions: revisions, revisionEpoch: epoch, proposalEpoch: epoch}
	rebuilt.updateParameters()
	rebuilt.legacyDeadline = r.legacyDeadline
	if end := r.GetFilterSuspensionEnd(); end > r.epoch {
		rebuilt.filterSuspension = &filterSuspension{epoch + end - r.epoch}
	}
	// No sequence of an earlier history is used again. Statuses name the predecessor of a policy until it is installed.
	latest.Sequence, latest.Certificate = uint64(epoch), nil
	rebuilt.previousPolicy, rebuilt.policy, rebuilt.policyEpoch, rebuilt.commandSequence = latest, latest, epoch, uint64(epoch)
	rebuilt.policy.Sequence++
	listing, removal := &Entry{Epoch: epoch}, &Entry{Base: epoch, Epoch: epoch + 1}
	for _, m := range r.memberships {
		listed, removed := Changes{Keyspace: m.version}, Changes{Keyspace: m.version}
		for server := range m.byPosition.scan(keyspace.Prefix{}) {
			if server.IsMember() || server.IsSuspect() {
				listed.Joins = append(listed.Joins, Join{Endpoint: server.endpoint, Incarnation: server.GetIncarnation()})
			}
			if server.IsSuspect() {
				removed.Expiries = append(removed.Expiries, server.endpoint.ID)
			}
		}
		rebuilt.GetMembership(m.version).root.isDirty = true // an empty keyspace also starts a view, which ends the lost epochs
		removed.Suspects = removed.Expiries
		listing.Changes, removal.Changes = append(listing.Changes, listed), append(removal.Changes, removed)
	}
	listing.getReports()
	for _, entry := range []*Entry{listing, removal} {
		if err := rebuilt.Apply(entry); err != nil {
			return nil, err
		}
	}
	rebuilt.inheritAdmissions(r, shownMembers, epoch) // after Apply, which would prune them
	return rebuilt.Encode(), nil
}
