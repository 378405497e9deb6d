package replication

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// lossExpiry finds the saved suspects that no view after the horizon shows, as a member or as
// a suspect. Their writes have all expired. The ages come from the coordinators' history,
// so neither a restart nor an inheritance resets them.
type lossExpiry struct {
	// scans outlast their suspects, which a copy may add again.
	scans      map[diskID]historyScan
	isFetching bool
}

type diskID struct {
	server      identity.PeerID
	incarnation uint64
}

// historyScan says that no view after lastSeenEpoch and the horizon, through scannedEpoch, shows a disk.
type historyScan struct{ lastSeenEpoch, scannedEpoch view.Epoch }

func showsDisk(v *view.View, suspect wire.Suspect) bool {
	return slices.Contains(v.Suspects, suspect.ID) || suspect.FindListing(v) != nil
}

// findNextScanEpoch returns the first epoch whose view must still be checked for
// suspect. isDue is false if it is known to be shown after the horizon, or its region is unknown.
func (h *Holder) findNextScanEpoch(suspect wire.Suspect) (epoch view.Epoch, isDue bool) {
	v, horizon := h.Member.FindRegionView(suspect.ID), h.Member.GetHorizon()
	scan := h.holds.expiry.scans[diskID{suspect.ID, suspect.Incarnation}]
	return max(scan.scannedEpoch, horizon) + 1, v != nil && !showsDisk(v, suspect) && scan.lastSeenEpoch <= horizon
}

// expireLosses removes the suspects whose scans are complete, and fetches the oldest view that another one needs.
func (h *Holder) expireLosses() {
	s := &h.holds.expiry
	if s.isFetching || !h.Member.IsLeased() {
		return
	}
	maps.DeleteFunc(s.scans, func(_ diskID, scan historyScan) bool { return scan.scannedEpoch <= h.Member.GetHorizon() })
	h.Member.RemoveSuspects(func(suspect wire.Suspect) bool {
		epoch, isDue := h.findNextScanEpoch(suspect)
		return isDue && epoch > h.Member.GetKnownEpoch()
	})
	var request *wire.GetHistory
	for _, suspect := range h.Member.GetSuspects() {
		if epoch, isDue := h.findNextScanEpoch(suspect); isDue && (request == nil || epoch < request.Epoch) {
			request = &wire.GetHistory{Keyspace: h.version, Position: suspect.ID.Position(), Epoch: epoch}
		}
	}
	if request == nil {
		return
	}
	s.isFetching = true
	membership.CallCoordinator(h.Client, request, h.Router.Network.RenewInterval, func(history *wire.History, err error) {
		// After a failure, the next checkHolds resumes the scans.
		if s.isFetching = false; err == nil && h.advanceScans(history) {
			h.expireLosses()
		}
	})
}

// advanceScans applies history to each scan that has reached it, and reports whether there is one.
func (h *Holder) advanceScans(history *wire.History) (hasAdvanced bool) {
	for _, suspect := range h.Member.GetSuspects() {
		epoch, isDue := h.findNextScanEpoch(suspect)
		if !isDue || epoch < history.View.Epoch || epoch > history.LastEpoch || !history.View.Prefix.Contains(suspect.ID.Position()) {
			continue
		}
		scan := historyScan{scannedEpoch: history.LastEpoch}
		if showsDisk(&history.View, suspect) {
			scan.lastSeenEpoch = history.LastEpoch
		}
		h.holds.expiry.scans[diskID{suspect.ID, suspect.Incarnation}], hasAdvanced = scan, true
	}
	return hasAdvanced
}
