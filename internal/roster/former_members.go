package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
)

// formerMembersExtension is the codec.Extension of snapshots that has the formerMembers.
const formerMembersExtension = 106

// formerMembers is the servers that the history before a rebuild had admitted with a routable
// address, and that the rebuild has not listed. They keep that admission for a horizon.
type formerMembers struct {
	rebuildEpoch view.Epoch
	// ids is sorted.
	ids []identity.PeerID
}

func (f *formerMembers) Code(c *codec.Codec) {
	codec.Uint(c, &f.rebuildEpoch)
	codec.Slice(c, &f.ids, unbounded)
}

// IsFormerMember reports whether id had a routable address before a rebuild within the horizon, which did not list it.
func (r *Roster) IsFormerMember(id identity.PeerID) bool {
	if r.formerMembers == nil {
		return false
	}
	_, exists := slices.BinarySearchFunc(r.formerMembers.ids, id, identity.PeerID.Compare)
	return exists
}

// inheritAdmissions runs on a rebuilt roster. shown is the members of the last views that the servers have of previous.
func (r *Roster) inheritAdmissions(previous *Roster, shown []identity.Endpoint, rebuildEpoch view.Epoch) {
	r.admissions = previous.admissions
	var ids []identity.PeerID
	if previous.formerMembers != nil {
		ids = slices.Clone(previous.formerMembers.ids)
	}
	shown = slices.Clip(shown)
	for _, m := range previous.memberships {
		for _, server := range m.byID {
			shown = append(shown, server.endpoint)
		}
	}
	for _, endpoint := range shown {
		if admission.IsRoutable(endpoint.Address) {
			ids = append(ids, endpoint.ID)
		}
	}
	ids = slices.DeleteFunc(ids, func(id identity.PeerID) bool {
		return slices.ContainsFunc(r.memberships[:], func(m *Membership) bool {
			return m.byID[id] != nil && admission.IsRoutable(m.byID[id].endpoint.Address)
		})
	})
	if slices.SortFunc(ids, identity.PeerID.Compare); len(ids) > 0 {
		r.formerMembers = &formerMembers{rebuildEpoch, slices.Compact(ids)}
	}
}
