package replication

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// departureProbeCount is the members that one checkHolds asks for their departures. It
	// falls to 1 once each member has been asked fastSearchPassCount times in a view.
	departureProbeCount, fastSearchPassCount = 3, 2
	// maxDepartureSessionCount bounds those probes and the pulls that follow them.
	maxDepartureSessionCount = 8
)

// departureSearch finds the members that have the records of a suspect which has stopped, and so
// never returns to be pulled. A pull from such a member counts as the pull from that suspect.
type departureSearch struct {
	// probeCount selects the next member, in the order of the view from this server on.
	probeCount   int
	sessionCount int
	// viewProbeCount is the probes in the view of viewEpoch.
	viewProbeCount int
	viewEpoch      view.Epoch
}

// addDeparted fills reply.Departed and its disks. A replica that was only pulled has no notice, and so a zero disk.
func (h *Holder) addDeparted(caller identity.PeerID, request *wire.Reconcile, reply *wire.ReconcileReply) {
	stopped := h.listDeparted(request.Keys)
	departed := h.appendPulledReplicas(stopped, caller, request.Awaited, request.Keys)
	if len(departed) == 0 {
		return
	}
	disks := make(wire.DepartedDiskList, len(departed))
	for i, holder := range stopped {
		d := h.Member.FindDeparture(holder.Endpoint.ID)
		disks[i] = wire.DepartedDisk{Incarnation: d.Incarnation, Counter: d.Counter, EmptyKeys: d.EmptyKeys}
	}
	reply.Departed, reply.DepartedDisks = &departed, &disks
}

// listReplyDepartures returns those of reply, which must have no disks or one for each.
func listReplyDepartures(reply *wire.ReconcileReply) (departures []membership.Departure) {
	for i, holder := range reply.Departed.GetList() {
		d := membership.Departure{PossibleHolder: holder}
		if disks := reply.DepartedDisks; disks != nil {
			d.Incarnation, d.Counter, d.EmptyKeys = (*disks)[i].Incarnation, (*disks)[i].Counter, (*disks)[i].EmptyKeys
		}
		departures = append(departures, d)
	}
	return departures
}

// inheritDepartures follows a pull that began in generation. This store then has what its source had from those servers.
func (h *Holder) inheritDepartures(generation uint64, pull outcome) {
	if pull.source == nil || generation != h.Member.GetGeneration() || !h.Member.CanCopy() {
		return
	}
	for _, d := range pull.departed {
		d.Keys = d.Keys.Intersect(pull.comparedKeys).Union(d.EmptyKeys)
		if !h.selectReleasedKeys(h.Member.GetSuspects(), d).IsEmpty() && h.canAddDeparture(d) {
			h.Member.InheritDeparture(d)
		}
	}
}

// selectReleasedKeys returns the keys in which one of departures stands for one of suspects.
func (h *Holder) selectReleasedKeys(suspects wire.SuspectList, departures ...membership.Departure) (keys keyspace.Set) {
	for _, d := range departures {
		for _, suspect := range suspects {
			keys = keys.Union(h.Member.GetReleasedKeys(suspect, d))
		}
	}
	return keys
}

// searchDepartures probes the next members while a suspect that has not returned holds keys.
func (h *Holder) searchDepartures() {
	s, v := &h.holds.search, h.Member.GetView()
	var keys keyspace.Set
	for _, suspect := range h.listHeldSuspects(keyspace.FullSet()) {
		if region := h.Member.FindRegionView(suspect.ID); region != nil && slices.Contains(region.Suspects, suspect.ID) {
			keys = keys.Union(suspect.Keys)
		}
	}
	ownIndex := slices.IndexFunc(v.GetEndpoints(), func(endpoint identity.Endpoint) bool { return endpoint.ID == h.self })
	if keys.IsEmpty() || ownIndex < 0 || h.isVerifying() {
		return
	}
	if s.viewEpoch != v.Epoch {
		s.viewEpoch, s.viewProbeCount = v.Epoch, 0
	}
	otherCount, count := len(v.Members)-1, departureProbeCount
	if s.viewProbeCount >= fastSearchPassCount*otherCount {
		count = 1
	}
	for range min(count, maxDepartureSessionCount-s.sessionCount, otherCount) {
		member := &v.Members[(ownIndex+1+s.probeCount%otherCount)%len(v.Members)]
		s.probeCount, s.viewProbeCount, s.sessionCount = s.probeCount+1, s.viewProbeCount+1, s.sessionCount+1
		h.probeDepartures(member.Endpoint, keys, func() { s.sessionCount-- })
	}
}

// probeDepartures pulls those of keys in which the server at endpoint stands for a suspect.
func (h *Holder) probeDepartures(endpoint identity.Endpoint, keys keyspace.Set, done func()) {
	probe := h.newPullSession(wire.PurposeCatchUp, endpoint, keys)
	probe.needsSource, probe.isProbe = true, true
	probe.start(func(result outcome) {
		released := h.selectReleasedKeys(h.listHeldSuspects(keys), result.departed...)
		if result.source == nil || released.IsEmpty() || !h.Member.CanCopy() {
			done()
			return
		}
		generation, pull := h.Member.GetGeneration(), h.newPullSession(wire.PurposeCatchUp, endpoint, released)
		pull.needsSource, pull.ignoresSuspects = true, true
		pull.start(func(result outcome) {
			h.inheritDepartures(generation, result)
			done()
		})
	})
}
