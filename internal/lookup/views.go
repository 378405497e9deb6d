package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/routing"
)

// minDistantRoundTrip is that from which a handshake is worth the bytes of a view.
const minDistantRoundTrip = 80 * time.Millisecond

// prekeyFetch is the state of a search's request for the prekeys of a cached view's members.
type prekeyFetch uint8

const (
	// prekeysUnchecked lasts until the search asks all replicas, or gets a view.
	prekeysUnchecked prekeyFetch = iota
	// prekeysAwaited postpones the reads that would need a handshake.
	prekeysAwaited
	prekeysDone
)

// needsViewEarly reports whether the view is worth its bytes before any replica has
// replied: for the quorum, for the later lookups of a busy reader, or for a read of all replicas.
func (s *directSearch) needsViewEarly() bool {
	return s.canProve() || s.lookup.interval < busyInterval || s.lookup.isStalled()
}

func (s *directSearch) requestView(from identity.Endpoint) {
	s.send(from, s.router.NewViewQuery(s.scheme.Version(), s.position), true, nil)
}

// isBestViewSource reports whether fewer than width other requests should bring the view as soon
// as one to server. A view is larger than all else in a reply, so an overdue request is repeated only
// once some server has replied. Under load it is probably queued, so at most maxOverdueCount may be overdue.
func (s *directSearch) isBestViewSource(server identity.Endpoint, width, maxOverdueCount int) bool {
	overdueCount := s.viewRequests.CountOverdue(s.router)
	if s.isUnderLoad() {
		return overdueCount <= maxOverdueCount && s.viewRequests.CountRivals(s.router, s.router.Network.RequestTimeout) == 0
	}
	roundTrip, _ := s.router.EstimateRoundTrip(server)
	return s.viewRequests.CountRivals(s.router, roundTrip) < width && (s.lookup.hasReply || overdueCount == 0)
}

// isUnderLoad reports whether further requests would cost more time than they may save.
func (s *directSearch) isUnderLoad() bool {
	return s.lookup.mayBeQueued() || s.router.HasOverloadSigns()
}

// prepareWalkQuery makes a query of a walk, or one beside it, ask for the view if that is due.
func (s *directSearch) prepareWalkQuery(to identity.Endpoint, query *routing.Query, mayBeInRegion bool) {
	needsView := mayBeInRegion && (!s.walk.IsApproaching() || s.needsViewEarly() && (s.view == nil || s.router.IsOutgrown(s.view))) &&
		s.isBestViewSource(to, s.getViewRaceWidth(to), 0)
	// A view takes several packets, and the loss of one must not delay a page. Under load a second call costs more.
	isSeparate := needsView && query.Read != nil && !s.isUnderLoad()
	if s.prepareQuery(to, query, needsView && !isSeparate); isSeparate {
		s.requestView(to)
	}
}

// fetchView asks a server that has announced a newer view for it.
func (s *directSearch) fetchView() {
	s.viewSources = slices.DeleteFunc(s.viewSources, func(source viewSource) bool {
		if s.view != nil && source.epoch <= s.view.Epoch {
			return true
		}
		if !s.needsViewEarly() || !s.isBestViewSource(source.endpoint, 1, 1) {
			return false
		}
		s.requestView(source.endpoint)
		return true
	})
}

// getViewRaceWidth returns the width for a server that a walk asks. A distant one joins the race
// of a near server, which may be outside the region, or of a distant one, which may lose a packet.
func (s *directSearch) getViewRaceWidth(server identity.Endpoint) int {
	roundTrip, isKnown := s.router.EstimateRoundTrip(server)
	if isKnown && roundTrip > maxSerialReadTime && s.walk.IsApproaching() && !s.lookup.mayBeQueued() {
		return routing.RaceWidth
	}
	return 1
}

// fetchPrekeys asks the nearest replica for the view again, if handshakes with distant replicas would
// delay the quorum by much more than that round trip. A view comes with the prekeys near one key, and they expire.
func (s *directSearch) fetchPrekeys() {
	if s.prekeyFetch != prekeysUnchecked {
		return
	}
	s.prekeyFetch = prekeysDone
	nearest := s.replicas[0].Endpoint
	nearRoundTrip, isKnown := s.router.EstimateRoundTrip(nearest)
	handshakeCount := 0
	for _, state := range s.replicas {
		if roundTrip, _ := s.router.EstimateRoundTrip(state.Endpoint); roundTrip > max(2*nearRoundTrip, minDistantRoundTrip) && s.router.NeedsHandshake(state.Endpoint) {
			handshakeCount++
		}
	}
	if !isKnown || handshakeCount < quorum.MinHolderCount || s.lookup.mayBeQueued() {
		return
	}
	s.prekeyFetch = prekeysAwaited
	s.requestView(nearest)
}

// endPrekeyFetch sends the postponed reads once no request for the view is in flight, or all are overdue.
func (s *directSearch) endPrekeyFetch() {
	if _, isInFlight := s.viewRequests.GetNextOverdueDelay(s.router); s.prekeyFetch != prekeysAwaited || isInFlight {
		return
	}
	s.prekeyFetch = prekeysDone
	for _, state := range s.replicas {
		if s.hasAskedAll && state.readState == readUnsent {
			s.read(state.Endpoint, nil, true)
		}
	}
}
