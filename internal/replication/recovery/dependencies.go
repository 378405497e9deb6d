package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxDependencyCount bounds the dependencies that a server inherits. A correct one has those of a few regions.
const maxDependencyCount = 4 * reconcile.MaxSourceCellCount

// dependencyUpkeep ends the member's dependencies: by a pull once the store has
// room, by the server's removal, or when the records have expired.
type dependencyUpkeep struct {
	timer *host.Timer
	// pullTime is the earliest start of the next pulls, and retryCount the rounds since a dependency was added.
	pullTime   time.Duration
	retryCount int
}

func (rv *Recoverer) addDependencies(added wire.PossibleHolders) {
	if len(added) > 0 {
		rv.Member.AddDependencies(added)
		rv.dependencies.pullTime, rv.dependencies.retryCount = 0, 0
		rv.dependencies.timer.Schedule(rv.Router.Network.RenewInterval)
	}
}

// InheritDependencies takes over those of a source, unless they are too large together with the known ones.
func (rv *Recoverer) InheritDependencies(inherited wire.PossibleHolders) error {
	if len(inherited) == 0 || rv.Member.GetView() == nil { // a new incarnation gains nothing from the session
		return nil
	}
	known := rv.Member.GetDependencies()
	inherited = rv.selectListed(inherited)
	if len(known)+len(inherited) > maxDependencyCount || !keyspace.NewOverlay(reconcile.MaxMessageNodeCount/2).TryAdd(append(known.ListKeys(), inherited.ListKeys()...)...) {
		return errors.New("the source's dependencies exceed the limits together with the known ones")
	}
	for i := range inherited { // the session fenced the source, so this server needs no later epoch from it
		inherited[i].LastEpoch = min(inherited[i].LastEpoch, rv.Member.GetKnownEpoch())
	}
	rv.addDependencies(inherited)
	return nil
}

// selectListed returns a copy of holders, without the servers that the member's view shows to be removed.
func (rv *Recoverer) selectListed(holders wire.PossibleHolders) wire.PossibleHolders {
	return selectListedIn(rv.Member.GetView(), holders, nil)
}

// selectListedIn is selectListed for v, which may be nil, and keeps suspects. It takes the addresses from v.
func selectListedIn(v *view.View, holders wire.PossibleHolders, suspects []identity.PeerID) (listed wire.PossibleHolders) {
	for _, holder := range holders {
		if id := holder.Endpoint.ID; v == nil || !v.Prefix.Contains(id.Position()) || slices.Contains(suspects, id) {
			listed = append(listed, holder)
		} else if member := v.FindMember(id); member != nil {
			holder.Endpoint = member.Endpoint
			listed = append(listed, holder)
		}
	}
	return listed
}

func (rv *Recoverer) scheduleDependencyCheck() {
	if len(rv.Member.GetDependencies()) > 0 {
		rv.dependencies.timer.Schedule(rv.Router.Network.MembershipLease)
	}
}

// checkDependencies keeps a removed server of the member's own region, which readers skip until it returns.
func (rv *Recoverer) checkDependencies() {
	if rv.scheduleDependencyCheck(); !rv.Member.CanCopy() {
		return
	}
	relevantKeys := rv.Member.GetKeys().Union(rv.Member.GetCoveredKeys())
	rv.Member.SetDependencies(rv.Member.GetDependencies().MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
		if holder.LastEpoch <= rv.Member.GetHorizon() {
			return keyspace.Set{}
		}
		return holder.Keys.Intersect(relevantKeys)
	}))
	rv.locateForeignDependencies()
	u := &rv.dependencies
	if rv.Router.Uptime() < u.pullTime {
		return
	}
	u.pullTime = rv.Router.Uptime() + flow.GetBackoff(rv.Router.Network.MembershipLease, rv.Router.Network.RepairInterval, u.retryCount)
	u.retryCount++
	for _, dependency := range rv.selectListed(rv.Member.GetDependencies()) {
		rv.queuePull(pullDependency, dependency.Endpoint.ID, func() { rv.pullFromDependency(dependency.Endpoint.ID) })
	}
}

// pullFromDependency pulls the keys for which this server still depends on the server id.
func (rv *Recoverer) pullFromDependency(id identity.PeerID) {
	var dependency wire.PossibleHolder
	for _, listed := range rv.selectListed(rv.Member.GetDependencies()) {
		if listed.Endpoint.ID == id {
			dependency.Endpoint, dependency.Keys = listed.Endpoint, dependency.Keys.Union(listed.Keys)
		}
	}
	if dependency.Keys.IsEmpty() {
		return
	}
	generation := rv.Member.GetGeneration()
	rv.startPull(pullDependency, rv.reconciler.NewPullSession(wire.PurposeCatchUp, dependency.Endpoint, dependency.Keys), func(result reconcile.Outcome) {
		rv.Member.SetDependencies(rv.Member.GetDependencies().MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
			if holder.Endpoint.ID == dependency.Endpoint.ID && generation == rv.Member.GetGeneration() {
				return holder.Keys.Subtract(result.ComparedKeys)
			}
			return holder.Keys
		}))
	})
}

// locateForeignDependencies asks a coordinator about one other region, since no reader's view shows its removals.
func (rv *Recoverer) locateForeignDependencies() {
	foreign := slices.DeleteFunc(slices.Clone(rv.Member.GetDependencies()), func(holder wire.PossibleHolder) bool {
		return rv.Member.GetView().Prefix.Contains(holder.Endpoint.ID.Position())
	})
	if len(foreign) == 0 {
		return
	}
	rv.fetchPresentView(foreign[rv.Router.Random().IntN(len(foreign))].Endpoint.ID.Position(), func(v *view.View, _ view.Epoch) {
		if v != nil {
			rv.Member.SetDependencies(selectListedIn(v, rv.Member.GetDependencies(), v.Suspects))
		}
	})
}

// DescribeOtherHolders adds to reply the servers that a copier of the request's keys inherits from this one, or need not await.
func (rv *Recoverer) DescribeOtherHolders(caller identity.PeerID, request *wire.Reconcile, reply *wire.ReconcileReply) {
	if suspects := rv.listHeldSuspects(request.Keys); len(suspects) > 0 {
		reply.Suspects = &suspects
	}
	reply.Dependencies = rv.selectListed(rv.Member.GetDependencies()).MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
		return holder.Keys.Intersect(request.Keys)
	}).GetExtension()
	reply.Departed = rv.appendPulledReplicas(rv.listDeparted(request.Keys), caller, request.Awaited, request.Keys).GetExtension()
}
