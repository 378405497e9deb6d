package replication

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// laterLosses finds the crashed disks that had confirmed a spread for every suspect that shares their
// keys. Each of their records was then on 3 other servers, so they count with none of those suspects.
type laterLosses struct {
	bySuspect  map[identity.PeerID]laterDisks
	isFetching bool
}

// laterDisks is wire.History.LaterDisks. It is valid only in view, since the suspect may return and be lost again.
type laterDisks struct {
	view  view.ID
	disks wire.LaterDisks
}

func (later laterDisks) containsDisk(loss wire.Suspect) bool {
	return slices.ContainsFunc(later.disks, func(disk view.Member) bool {
		return disk.Endpoint.ID == loss.ID && disk.Incarnation == loss.Incarnation
	})
}

func (h *Holder) isPresumedCrashed(loss wire.Suspect) bool {
	v := h.Member.FindRegionView(loss.ID)
	return v != nil && !showsDisk(v, loss)
}

// forgetLaterLosses removes those losses, and asks for the later disks of one suspect that keeps another loss.
func (h *Holder) forgetLaterLosses() {
	s := &h.holds.later
	maps.DeleteFunc(s.bySuspect, func(id identity.PeerID, later laterDisks) bool {
		v := h.Member.FindRegionView(id)
		return v == nil || v.ID != later.view
	})
	uncrashed := slices.DeleteFunc(slices.Clone(h.Member.GetSuspects()), h.isPresumedCrashed)
	var blockers []identity.PeerID
	h.Member.RemoveSuspects(func(loss wire.Suspect) bool {
		if !h.isPresumedCrashed(loss) {
			return false
		}
		index := slices.IndexFunc(uncrashed, func(other wire.Suspect) bool {
			return other.ID != h.self && !s.bySuspect[other.ID].containsDisk(loss) && !other.Keys.Intersect(loss.Keys).IsEmpty()
		})
		if index >= 0 {
			blockers = append(blockers, uncrashed[index].ID)
		}
		return index < 0
	})
	if len(blockers) > 0 && !s.isFetching {
		h.fetchLaterDisks(blockers[h.Router.Random().IntN(len(blockers))])
	}
}

func (h *Holder) fetchLaterDisks(id identity.PeerID) {
	s, v := &h.holds.later, h.Member.FindRegionView(id)
	if v == nil || !slices.Contains(v.Suspects, id) {
		return
	}
	s.isFetching = true
	request := &wire.GetHistory{Keyspace: h.version, Position: id.Position(), Epoch: max(h.Member.GetKnownEpoch(), v.Epoch)}
	membership.CallCoordinator(h.Client, request, h.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if s.isFetching = false; err != nil || history.LaterDisks == nil {
			return
		}
		if s.bySuspect == nil {
			s.bySuspect = map[identity.PeerID]laterDisks{}
		}
		s.bySuspect[id] = laterDisks{v.ID, *history.LaterDisks}
	})
}
