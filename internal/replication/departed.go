package replication

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// pushToSurvivors is the handoff of a server that stops while too many replicas or the coordinators are down
// for a full one. The replicas that get its records stand for it when the others return and verify their stores.
func (h *Holder) pushToSurvivors(stopTimeout time.Duration, done func()) {
	v := h.Member.GetView()
	if v == nil || !h.Member.HasLeft() || h.Member.NewSource(keyspace.Set{}, v.Epoch, true) == nil { // the disk is unchecked
		done()
		return
	}
	var survivors []neighbor
	replicas := h.listLiveReplicas(v, h.Member.GetKeysIn(h.Member.GetCredential()))
	timer := host.NewTimer(h.Router, func() { compareWithSample(slices.Clone(survivors), quorum.MinHolderCount, h.pushToSurvivor, done) })
	timer.Schedule(min(h.Router.Network.RequestTimeout/4, stopTimeout/8)) // a stop does not wait for silent replicas
	host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
		probe := h.newSession(wire.PurposeHandoff, replicas[index].endpoint, v, replicas[index].keys)
		probe.isProbe = true
		probe.start(func(result outcome) {
			if result.err == nil {
				survivors = append(survivors, replicas[index])
			}
			finish()
		})
	}, timer.Expedite)
}

func (h *Holder) pushToSurvivor(survivor neighbor, finish func(outcome)) {
	push := h.newSession(wire.PurposeHandoff, survivor.endpoint, h.Member.GetView(), survivor.keys)
	push.canPush, push.needsSource = true, true
	push.start(func(result outcome) {
		if result.source == nil || result.comparedKeys.IsEmpty() {
			finish(result)
			return
		}
		notice := h.newSession(wire.PurposeHandoff, survivor.endpoint, push.view, result.comparedKeys)
		notice.isProbe, notice.departureNotice = true, h.Member.NewDepartureNotice(result.source.Generation)
		notice.start(finish)
	})
}

// recordDeparture takes note of the wire.Departure of a member's request.
func (h *Holder) recordDeparture(caller host.Caller, request *wire.Reconcile) {
	if request.Departure == nil || request.Departure.Generation != h.Member.GetGeneration() || request.Context.ViewEpoch == 0 {
		return
	}
	holder := wire.PossibleHolder{Endpoint: identity.Endpoint{ID: caller.ID, Address: caller.Address}, Keys: request.Keys, LastEpoch: request.Context.ViewEpoch - 1}
	if isReportable(append(h.listDeparted(keyspace.FullSet()), holder)) {
		h.Member.PutDeparture(membership.Departure{PossibleHolder: holder, Incarnation: request.Departure.Incarnation, Counter: request.Departure.Counter})
	}
}

// isReportable reports whether the keys of departed leave room for the other sets of a reply.
func isReportable(departed wire.PossibleHolders) bool {
	return keyspace.NewOverlay(maxMessageNodeCount / 4).TryAdd(departed.ListKeys()...)
}

// listDeparted returns the stopped servers whose records in keys are all here.
func (h *Holder) listDeparted(keys keyspace.Set) (departed wire.PossibleHolders) {
	for _, d := range h.Member.GetDepartures() {
		if d.LastEpoch > h.Member.GetHorizon() && isReportable(append(departed, d.PossibleHolder)) {
			departed = append(departed, d.PossibleHolder)
		}
	}
	return departed.MapKeys(func(holder wire.PossibleHolder) keyspace.Set { return holder.Keys.Intersect(keys) })
}

// checkDepartures runs after each grant. A notice covers only the views before the leaver's, because that server
// could restart under the same one. The coordinators' history shows through which later view it has not.
func (h *Holder) checkDepartures() {
	for _, d := range h.Member.GetDepartures() {
		h.checkDeparture(d.Endpoint.ID)
	}
}

func (h *Holder) checkDeparture(id identity.PeerID) {
	departures := h.Member.GetDepartures()
	index := slices.IndexFunc(departures, func(d membership.Departure) bool { return d.Endpoint.ID == id && d.Counter != 0 })
	if index < 0 {
		return
	}
	request := &wire.GetHistory{Keyspace: h.version, Position: id.Position(), Epoch: h.Member.GetNextEpoch(departures[index])}
	membership.CallCoordinator(h.Client, request, h.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err == nil && h.Member.AdvanceDeparture(id, request.Epoch, history) {
			h.checkDeparture(id)
		}
	})
}

// countDeparted counts the stopped servers that a pulled source stands for as pulled too.
func (h *Holder) countDeparted(run *verifierRun, pull outcome) {
	if pull.source == nil { // it may have lost those records since its first reply
		return
	}
	h.visitUncountedDepartures(run, pull, func(state *pullState, keys keyspace.Set) { state.handedOffKeys = state.handedOffKeys.Union(keys) })
}

// visitUncountedDepartures calls visit for each source that pull reports as departed with keys beyond its handedOffKeys.
func (h *Holder) visitUncountedDepartures(run *verifierRun, pull outcome, visit func(*pullState, keyspace.Set)) {
	for _, past := range h.Member.GetVerification().Sources {
		for _, departed := range pull.departed {
			if departed.Endpoint.ID != past.Member.Endpoint.ID || departed.LastEpoch < past.RestartEpoch {
				continue
			}
			state := run.getSource(departed.Endpoint.ID)
			if keys := departed.Keys.Intersect(pull.comparedKeys); isUsableResult(keys, state.handedOffKeys) && !keys.Subtract(state.handedOffKeys).IsEmpty() {
				visit(state, keys)
			}
		}
	}
}
