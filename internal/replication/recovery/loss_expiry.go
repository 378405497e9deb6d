package recovery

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
func (rv *Recoverer) findNextScanEpoch(suspect wire.Suspect) (epoch view.Epoch, isDue bool) {
	v, horizon := rv.Member.FindRegionView(suspect.ID), rv.Member.GetHorizon()
	scan := rv.holds.expiry.scans[diskID{suspect.ID, suspect.Incarnation}]
	return max(scan.scannedEpoch, horizon) + 1, v != nil && !showsDisk(v, suspect) && scan.lastSeenEpoch <= horizon
}

// expireLosses removes the suspects whose scans are complete, and fetches the oldest view that another one needs.
func (rv *Recoverer) expireLosses() {
	s := &rv.holds.expiry
	if s.isFetching || !rv.Member.IsLeased() {
		return
	}
	maps.DeleteFunc(s.scans, func(_ diskID, scan historyScan) bool { return scan.scannedEpoch <= rv.Member.GetHorizon() })
	rv.Member.RemoveSuspects(func(suspect wire.Suspect) bool {
		epoch, isDue := rv.findNextScanEpoch(suspect)
		return isDue && epoch > rv.Member.GetKnownEpoch()
	})
	var request *wire.GetHistory
	for _, suspect := range rv.Member.GetSuspects() {
		if epoch, isDue := rv.findNextScanEpoch(suspect); isDue && (request == nil || epoch < request.Epoch) {
			request = &wire.GetHistory{Keyspace: rv.Version, Position: suspect.ID.Position(), Epoch: epoch}
		}
	}
	if request == nil {
		return
	}
	s.isFetching = true
	membership.CallCoordinator(rv.Client, request, rv.Router.Network.RenewInterval, func(history *wire.History, err error) {
		// After a failure, the next checkHolds resumes the scans.
		if s.isFetching = false; err == nil && rv.advanceScans(history) {
			rv.expireLosses()
		}
	})
}

// advanceScans applies history to each scan that has reached it, and reports whether there is one.
func (rv *Recoverer) advanceScans(history *wire.History) (hasAdvanced bool) {
	for _, suspect := range rv.Member.GetSuspects() {
		epoch, isDue := rv.findNextScanEpoch(suspect)
		if !isDue || epoch < history.View.Epoch || epoch > history.LastEpoch || !history.View.Prefix.Contains(suspect.ID.Position()) {
			continue
		}
		scan := historyScan{scannedEpoch: history.LastEpoch}
		if showsDisk(&history.View, suspect) {
			scan.lastSeenEpoch = history.LastEpoch
		}
		rv.holds.expiry.scans[diskID{suspect.ID, suspect.Incarnation}], hasAdvanced = scan, true
	}
	return hasAdvanced
}
