package wire

// Purpose says why a request is sent. It labels the caller's counters, and is never encoded.
type Purpose string

// The purposes. docs/monitoring.md describes them.
const (
	PurposeRead      Purpose = "read"
	PurposeWalk      Purpose = "walk"
	PurposeView      Purpose = "view"
	PurposeProbe     Purpose = "probe"
	PurposeHealth    Purpose = "health"
	PurposeCensus    Purpose = "census"
	PurposeSample    Purpose = "sample"
	PurposeAnnounce  Purpose = "announce"
	PurposeRenewal   Purpose = "renewal"
	PurposeRefresh   Purpose = "refresh"
	PurposeBridge    Purpose = "bridge"
	PurposeRepair    Purpose = "repair"
	PurposeCatchUp   Purpose = "catch-up"
	PurposeHandoff   Purpose = "handoff"
	PurposeControl   Purpose = "control"
	PurposeConsensus Purpose = "consensus"
	PurposeRelay     Purpose = "relay"
)

// GetPurpose returns the purpose that the sender has set in request, or else
// the one that follows from its type and fields.
func GetPurpose(request Message) Purpose {
	var purpose Purpose
	switch request := request.(type) {
	case *Query:
		purpose = request.getPurpose()
	case *Store:
		purpose = request.Purpose
	case *Intent:
		purpose = request.Purpose
	case *Reconcile:
		purpose = request.Purpose
	case *DelegatedRead, *WithdrawalCheck:
		purpose = PurposeRead
	case *Convert:
		purpose = PurposeBridge
	case *Reserve:
		if request.EntryCount == 0 {
			purpose = PurposeProbe
		}
	case *Extend:
		purpose = PurposeRenewal
	case *Scan, *Presence:
		purpose = PurposeSample
	case *Heartbeat, *GetOldPeers:
		purpose = PurposeCensus
	}
	if purpose != "" {
		return purpose
	}
	switch GetClass(request) {
	case ClassWrite:
		return PurposeAnnounce
	case ClassReconcile:
		return PurposeCatchUp
	case ClassRelay:
		return PurposeRelay
	case ClassConsensus:
		return PurposeConsensus
	default:
		return PurposeControl
	}
}

func (m *Query) getPurpose() Purpose {
	switch {
	case m.IsHealthQuery():
		return PurposeHealth
	case m.Read != nil:
		return PurposeRead
	case m.NeedsContacts:
		return PurposeWalk
	case m.NeedsView:
		return PurposeView
	default:
		return PurposeProbe
	}
}
