package replication

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxDepartedCount bounds Holder.departed. Only a stop during an outage adds to it.
const maxDepartedCount = keyspace.ReplicaCount

// pushToSurvivors is the handoff of a server that stops while too many replicas are down for a full
// one. The replicas that get its records stand for it when the others return and verify their stores.
func (h *Holder) pushToSurvivors(done func()) {
	h.pushToSurvivorsBefore(h.Router.Uptime()+2*h.Router.Network.MembershipLease, done)
}

// pushToSurvivorsBefore waits until deadline for a view without the silent replicas, if too few
// others can vouch for the present one. A departure covers only the views before its own.
func (h *Holder) pushToSurvivorsBefore(deadline time.Duration, done func()) {
	v := h.Member.GetView()
	if v == nil || h.Member.NewSource(keyspace.Set{}, v.Epoch, true) == nil { // the disk is unchecked
		done()
		return
	}
	var survivors []neighbor
	replicas := h.listLiveReplicas(v, h.Member.GetKeysIn(h.Member.GetCredential()))
	timer := host.NewTimer(h.Router, func() {
		rules := h.Router.Network.GetQuorums()
		needsView := len(survivors) > 0 && len(survivors) < rules.GetSourceQuorum() && len(v.Members) >= rules.GetMinMemberCount() && v.FindMember(h.self) != nil
		compareWithSample(slices.Clone(survivors), quorum.MinHolderCount, h.pushToSurvivor, func() {
			if needsView && h.Router.Uptime() < deadline {
				h.Router.AfterFunc(h.Router.Network.RenewInterval/2, func() { h.pushToSurvivorsBefore(deadline, done) })
			} else {
				done()
			}
		})
	})
	timer.Schedule(h.Router.Network.RequestTimeout / 4) // a stop does not wait for silent replicas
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
		notice.isProbe, notice.departureNotice = true, &wire.Departure{Generation: result.source.Generation}
		notice.start(finish)
	})
}

// recordDeparture takes note of the wire.Departure of a member's request.
func (h *Holder) recordDeparture(caller host.Caller, request *wire.Reconcile) {
	if request.Departure == nil || request.Departure.Generation != h.Member.GetGeneration() || request.Context.ViewEpoch == 0 {
		return
	}
	departed := slices.DeleteFunc(h.listDeparted(keyspace.FullSet()), func(known wire.PossibleHolder) bool { return known.Endpoint.ID == caller.ID })
	departed = append(departed[max(len(departed)-maxDepartedCount+1, 0):],
		wire.PossibleHolder{Endpoint: identity.Endpoint{ID: caller.ID, Address: caller.Address}, Keys: request.Keys, LastEpoch: request.Context.ViewEpoch - 1})
	if keyspace.NewOverlay(maxMessageNodeCount / 4).TryAdd(departed.ListKeys()...) {
		h.departed, h.departedGeneration = departed, request.Departure.Generation
	}
}

// listDeparted returns the stopped servers whose records in keys are all here.
func (h *Holder) listDeparted(keys keyspace.Set) wire.PossibleHolders {
	return h.departed.MapKeys(func(departed wire.PossibleHolder) keyspace.Set {
		if departed.LastEpoch <= h.Member.GetHorizon() || h.departedGeneration != h.Member.GetGeneration() {
			return keyspace.Set{}
		}
		return departed.Keys.Intersect(keys)
	})
}

// countDeparted counts the stopped servers that a pulled source stands for as pulled too.
func (h *Holder) countDeparted(run *verifierRun, pull outcome) {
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
