package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxDependencyCount bounds the dependencies that a server inherits. A correct one has those of a few regions.
const maxDependencyCount = 4 * maxSourceCellCount

// dependencyUpkeep ends the member's dependencies: by a pull once the store has
// room, by the server's removal, or when the records have expired.
type dependencyUpkeep struct {
	timer     *host.Timer
	isPulling bool
	// pullTime is the earliest start of the next pulls, and retryCount the rounds since a dependency was added.
	pullTime   time.Duration
	retryCount int
}

func (h *Holder) addDependencies(added wire.PossibleHolders) {
	if len(added) > 0 {
		h.Member.AddDependencies(added)
		h.dependencies.pullTime, h.dependencies.retryCount = 0, 0
		h.dependencies.timer.Schedule(h.Router.Network.RenewInterval)
	}
}

// inheritDependencies takes over those of a source, unless they are too large together with the known ones.
func (h *Holder) inheritDependencies(inherited wire.PossibleHolders) error {
	if len(inherited) == 0 || h.Member.GetView() == nil { // a new incarnation gains nothing from the session
		return nil
	}
	known := h.Member.GetDependencies()
	inherited = h.selectListed(inherited)
	if len(known)+len(inherited) > maxDependencyCount || !keyspace.NewOverlay(maxMessageNodeCount/2).TryAdd(append(known.ListKeys(), inherited.ListKeys()...)...) {
		return errors.New("the source's dependencies exceed the limits together with the known ones")
	}
	for i := range inherited { // the session fenced the source, so this server needs no later epoch from it
		inherited[i].LastEpoch = min(inherited[i].LastEpoch, h.Member.GetKnownEpoch())
	}
	h.addDependencies(inherited)
	return nil
}

// selectListed returns a copy of holders, without the servers that the member's view shows to be removed.
func (h *Holder) selectListed(holders wire.PossibleHolders) wire.PossibleHolders {
	return selectListedIn(h.Member.GetView(), holders, nil)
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

func (h *Holder) scheduleDependencyCheck() {
	if len(h.Member.GetDependencies()) > 0 {
		h.dependencies.timer.Schedule(h.Router.Network.MembershipLease)
	}
}

// checkDependencies keeps a removed server of the member's own region, which readers skip until it returns.
func (h *Holder) checkDependencies() {
	if h.scheduleDependencyCheck(); !h.Member.CanCopy() {
		return
	}
	relevantKeys := h.Member.GetKeys().Union(h.Member.GetCoveredKeys())
	h.Member.SetDependencies(h.Member.GetDependencies().MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
		if holder.LastEpoch <= h.Member.GetHorizon() {
			return keyspace.Set{}
		}
		return holder.Keys.Intersect(relevantKeys)
	}))
	h.locateForeignDependencies()
	u, listed := &h.dependencies, h.selectListed(h.Member.GetDependencies())
	if u.isPulling || h.isCopying() || h.Router.Uptime() < u.pullTime {
		return
	}
	u.isPulling, u.pullTime = true, h.Router.Uptime()+flow.GetBackoff(h.Router.Network.MembershipLease, h.Router.Network.RepairInterval, u.retryCount)
	u.retryCount++
	host.ForEach(len(listed), repairConcurrency, func(index int, finish func()) {
		h.pullDependency(listed[index], finish)
	}, func() { u.isPulling = false })
}

func (h *Holder) pullDependency(dependency wire.PossibleHolder, done func()) {
	generation := h.Member.GetGeneration()
	h.newPullSession(wire.PurposeCatchUp, dependency.Endpoint, dependency.Keys).start(func(result outcome) {
		h.Member.SetDependencies(h.Member.GetDependencies().MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
			if holder.Endpoint.ID == dependency.Endpoint.ID && generation == h.Member.GetGeneration() {
				return holder.Keys.Subtract(result.comparedKeys)
			}
			return holder.Keys
		}))
		done()
	})
}

// locateForeignDependencies asks a coordinator about one other region, since no reader's view shows its removals.
func (h *Holder) locateForeignDependencies() {
	foreign := slices.DeleteFunc(slices.Clone(h.Member.GetDependencies()), func(holder wire.PossibleHolder) bool {
		return h.Member.GetView().Prefix.Contains(holder.Endpoint.ID.Position())
	})
	if len(foreign) == 0 {
		return
	}
	h.fetchPresentView(foreign[h.Router.Random().IntN(len(foreign))].Endpoint.ID.Position(), func(v *view.View, _ view.Epoch) {
		if v != nil {
			h.Member.SetDependencies(selectListedIn(v, h.Member.GetDependencies(), v.Suspects))
		}
	})
}
