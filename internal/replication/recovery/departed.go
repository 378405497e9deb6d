package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/wire"
)

// RecordDeparture takes note of the wire.Departure of a member's request.
func (rv *Recoverer) RecordDeparture(caller host.Caller, request *wire.Reconcile) {
	if request.Departure == nil || request.Departure.Generation != rv.Member.GetGeneration() || request.Context.ViewEpoch == 0 {
		return
	}
	holder := wire.PossibleHolder{Endpoint: identity.Endpoint{ID: caller.ID, Address: caller.Address}, Keys: request.Keys, LastEpoch: request.Context.ViewEpoch - 1}
	if isReportable(append(rv.listDeparted(keyspace.FullSet()), holder)) {
		rv.Member.PutDeparture(membership.Departure{PossibleHolder: holder, Incarnation: request.Departure.Incarnation, Counter: request.Departure.Counter})
	}
}

// isReportable reports whether the keys of departed leave room for the other sets of a reply.
func isReportable(departed wire.PossibleHolders) bool {
	return keyspace.NewOverlay(reconcile.MaxMessageNodeCount / 4).TryAdd(departed.ListKeys()...)
}

// listDeparted returns the stopped servers whose records in keys are all here.
func (rv *Recoverer) listDeparted(keys keyspace.Set) (departed wire.PossibleHolders) {
	for _, d := range rv.Member.GetDepartures() {
		if d.LastEpoch > rv.Member.GetHorizon() && isReportable(append(departed, d.PossibleHolder)) {
			departed = append(departed, d.PossibleHolder)
		}
	}
	return departed.MapKeys(func(holder wire.PossibleHolder) keyspace.Set { return holder.Keys.Intersect(keys) })
}

// CheckDepartures runs after each grant. A notice covers only the views before the leaver's, because that server
// could restart under the same one. The coordinators' history shows through which later view it has not.
func (rv *Recoverer) CheckDepartures() {
	for _, d := range rv.Member.GetDepartures() {
		rv.checkDeparture(d.Endpoint.ID)
	}
}

func (rv *Recoverer) checkDeparture(id identity.PeerID) {
	departures := rv.Member.GetDepartures()
	index := slices.IndexFunc(departures, func(d membership.Departure) bool { return d.Endpoint.ID == id && d.Counter != 0 })
	if index < 0 {
		return
	}
	request := &wire.GetHistory{Keyspace: rv.Version, Position: id.Position(), Epoch: rv.Member.GetNextEpoch(departures[index])}
	membership.CallCoordinator(rv.Client, request, rv.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err == nil && rv.Member.AdvanceDeparture(id, request.Epoch, history) {
			rv.checkDeparture(id)
		}
	})
}

// countDeparted counts the servers that the source of the finished pull stands for as pulled too.
func (rv *Recoverer) countDeparted(run *verifierRun, pull *reconcile.Session) {
	if pull.Outcome.Source == nil { // it may have lost those records since its first reply
		return
	}
	rv.visitUncountedDepartures(run, pull, func(counted *keyspace.Set, keys keyspace.Set) { *counted = counted.Union(keys) })
}

// visitUncountedDepartures calls visit for the handedOffKeys and indirectKeys of each source that pull reports with further keys.
func (rv *Recoverer) visitUncountedDepartures(run *verifierRun, pull *reconcile.Session, visit func(counted *keyspace.Set, keys keyspace.Set)) {
	for _, past := range rv.Member.GetVerification().Sources {
		for _, departed := range pull.Outcome.Departed {
			if departed.Endpoint.ID != past.Member.Endpoint.ID || departed.LastEpoch < past.RestartEpoch {
				continue
			}
			state, keys := run.getSource(departed.Endpoint.ID), departed.Keys.Intersect(pull.Outcome.ComparedKeys)
			sets := []*keyspace.Set{&state.handedOffKeys}
			if pull.Awaited != nil && departed.LastEpoch >= pull.Awaited.Epoch { // else it has stopped earlier, and may have taken records since
				sets = append(sets, &state.indirectKeys)
			}
			for _, counted := range sets {
				if reconcile.IsUsableResult(keys, *counted) && !keys.Subtract(*counted).IsEmpty() {
					visit(counted, keys)
				}
			}
		}
	}
}
