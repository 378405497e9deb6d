package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// holds pulls from the suspects that have returned while others have not. Such a server
// may be the only listed holder of a record, and an absence quorum can omit it.
type holds struct {
	timer *host.Timer
	// isLocating means that a call to a coordinator is in flight.
	isLocating bool
	// returnTimes has when each of those suspects was first seen to be listed again.
	returnTimes map[identity.PeerID]time.Duration
	pulled      pulledSuspects
	expiry      lossExpiry
	// removals is those of the last expiry window.
	removals []recentRemoval
}

// pulledSuspects has the keys in which each member of view was pulled, in that view and generation.
// Servers that copy from each other would otherwise pass a released suspect back and forth, and pull from it each time.
type pulledSuspects struct {
	view       *view.View
	generation uint64
	keys       map[identity.PeerID]keyspace.Set
}

// getPulledSuspects starts over in each view, since a member may have been removed again before it.
func (rv *Recoverer) getPulledSuspects() pulledSuspects {
	if v, generation := rv.Member.GetView(), rv.Member.GetGeneration(); rv.holds.pulled.view != v || rv.holds.pulled.generation != generation {
		rv.holds.pulled = pulledSuspects{v, generation, map[identity.PeerID]keyspace.Set{}}
	}
	return rv.holds.pulled
}

func (p pulledSuspects) getUnpulledKeys(suspect wire.Suspect) keyspace.Set {
	if suspect.FindListing(p.view) == nil {
		return suspect.Keys
	}
	return suspect.Keys.Subtract(p.keys[suspect.ID])
}

func (rv *Recoverer) scheduleHoldCheck() {
	if !rv.Member.GetHeldKeys().IsEmpty() {
		rv.holds.timer.Schedule(rv.Router.Network.RenewInterval)
	}
}

// checkHolds pulls a lease after a return. The whole far side of a healed split is back by then, and needs no pull.
func (rv *Recoverer) checkHolds() {
	previous, now := rv.holds.returnTimes, rv.Router.Uptime()
	rv.holds.returnTimes = map[identity.PeerID]time.Duration{}
	if rv.scheduleHoldCheck(); !rv.Member.CanCopy() || !rv.Member.IsLeased() {
		return
	}
	rv.expireLosses()
	var foreign []identity.PeerID
	var foreignKeys keyspace.Set
	var due wire.SuspectList
	for _, suspect := range rv.listHeldSuspects(keyspace.FullSet()) {
		v := rv.Member.FindRegionView(suspect.ID)
		if v != rv.Member.GetView() {
			foreign = append(foreign, suspect.ID)
		}
		returned := suspect.FindListing(v)
		if returned == nil {
			if v != rv.Member.GetView() {
				foreignKeys = foreignKeys.Union(suspect.Keys)
			}
			continue
		}
		rv.holds.returnTimes[suspect.ID] = cmp.Or(previous[suspect.ID], now)
		if now-rv.holds.returnTimes[suspect.ID] >= rv.Router.Network.MembershipLease {
			due = append(due, suspect)
		}
	}
	rv.Router.Random().Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] }) // so that unreachable suspects block no other
	for _, suspect := range due {
		rv.queuePull(pullSuspect, suspect.ID, func() { rv.pullFromSuspect(suspect) })
	}
	rv.expediteSuccessors(foreignKeys)
	if len(foreign) > 0 && !rv.holds.isLocating {
		rv.holds.isLocating = true
		rv.fetchPresentView(foreign[rv.Router.Random().IntN(len(foreign))].Position(), func(v *view.View, _ view.Epoch) {
			if rv.holds.isLocating = false; v != nil {
				rv.Member.SetForeignView(v)
			}
		})
	}
}

// fetchPresentView passes done the view of position in the latest epoch that the server knows, or nil.
func (rv *Recoverer) fetchPresentView(position keyspace.Position, done func(*view.View, view.Epoch)) {
	request := &wire.GetHistory{Keyspace: rv.Version, Position: position, Epoch: rv.Member.GetKnownEpoch()}
	membership.CallCoordinator(rv.Client, request, rv.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err != nil {
			done(nil, 0)
			return
		}
		done(&history.View, request.Epoch)
	})
}

// listHeldSuspects returns the suspects of the held ones among keys.
func (rv *Recoverer) listHeldSuspects(keys keyspace.Set) wire.SuspectList {
	keys = keys.Intersect(rv.Member.GetHeldKeys())
	return rv.Member.GetSuspects().MapKeys(func(suspect wire.Suspect) keyspace.Set { return suspect.Keys.Intersect(keys) })
}

// pullFromSuspect pulls the keys that suspect still holds, if it is still listed.
func (rv *Recoverer) pullFromSuspect(suspect wire.Suspect) {
	var keys keyspace.Set
	for _, held := range rv.listHeldSuspects(suspect.Keys) {
		if held.ID == suspect.ID && held.Incarnation == suspect.Incarnation {
			keys = keys.Union(held.Keys)
		}
	}
	returned := suspect.FindListing(rv.Member.FindRegionView(suspect.ID))
	if returned == nil || keys.IsEmpty() {
		return
	}
	endpoint, pulled := returned.Endpoint, rv.getPulledSuspects()
	generation, pull := rv.Member.GetGeneration(), rv.reconciler.NewPullSession(wire.PurposeCatchUp, endpoint, keys)
	release := func(released keyspace.Set) {
		if generation == rv.Member.GetGeneration() {
			rv.Member.ReleaseSuspect(returned, released)
		}
	}
	pull.GetNeededKeys = rv.Member.GetHeldKeys
	rv.startPull(pullSuspect, pull, func(result reconcile.Outcome) {
		if errors.Is(result.Err, store.ErrQuota) && rv.Member.CanCopy() {
			rv.findReleasedKeys(keys, release)
		} else {
			pulled.keys[endpoint.ID] = pulled.keys[endpoint.ID].Union(result.ComparedKeys)
			if release(result.ComparedKeys); !result.ComparedKeys.IsEmpty() {
				rv.holds.timer.Schedule(0)
			}
		}
	})
}

// releasePulledSource lets a finished copy or verification pull, begun in generation, serve as that of a returned suspect.
func (rv *Recoverer) releasePulledSource(generation uint64, pull *reconcile.Session) {
	pulled, id, result := rv.getPulledSuspects(), pull.Server.ID, pull.Outcome
	if pulled.view != pull.View || pulled.generation != generation || result.Source == nil {
		return
	}
	member := pull.View.FindMember(id)
	if member == nil || member.Incarnation != result.Source.Incarnation || !reconcile.IsUsableResult(result.ComparedKeys, pulled.keys[id]) {
		return
	}
	pulled.keys[id] = pulled.keys[id].Union(result.ComparedKeys)
	suspects := rv.Member.GetSuspects()
	if slices.ContainsFunc(suspects, func(suspect wire.Suspect) bool {
		return suspect.ID == id && !suspect.Keys.Intersect(result.ComparedKeys).IsEmpty()
	}) {
		rv.Member.ReleaseSuspect(member, result.ComparedKeys)
	}
}

// findReleasedKeys passes done those of keys that 3 complete replicas no longer hold. They
// have every record of the returned suspects, so a server with a full store needs none.
func (rv *Recoverer) findReleasedKeys(keys keyspace.Set, done func(keyspace.Set)) {
	v, overlay := rv.Member.GetView(), keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	replicas := rv.ListReplicas(v, keys)
	var released []keyspace.Set
	host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
		probe := rv.reconciler.NewPullSession(wire.PurposeCatchUp, replicas[index].Endpoint, replicas[index].Keys)
		probe.NeedsSource, probe.IsProbe = true, true
		probe.Start(func(result reconcile.Outcome) {
			if result.Source != nil && overlay.TryAdd(append(reconcile.ListCellKeys(result.Source.Coverage), result.Suspects.ListKeys()...)...) {
				completeKeys := result.Source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(result.ComparedKeys)
				released = append(released, completeKeys.Subtract(keyspace.SelectAtLeast(1, result.Suspects.ListKeys())))
			}
			finish()
		})
	}, func() { done(keyspace.SelectAtLeast(quorum.MinHolderCount, released)) })
}

// InheritSuspects takes over the holds of a source, unless their sets are too large together with the known ones.
func (rv *Recoverer) InheritSuspects(suspects wire.SuspectList) error {
	known := rv.Member.GetSuspects()
	suspects = slices.DeleteFunc(suspects.MapKeys(rv.getPulledSuspects().getUnpulledKeys), func(suspect wire.Suspect) bool {
		return slices.ContainsFunc(known, func(other wire.Suspect) bool {
			return other.ID == suspect.ID && other.Incarnation == suspect.Incarnation && suspect.Keys.Subtract(other.Keys).IsEmpty()
		})
	})
	if len(suspects) == 0 {
		return nil
	}
	if len(known)+len(suspects) > wire.MaxSuspectCount || !keyspace.NewOverlay(reconcile.MaxCombinedNodeCount).TryAdd(append(known.ListKeys(), suspects.ListKeys()...)...) {
		return errors.New("the source's suspects exceed the limits together with the known ones")
	}
	rv.Member.InheritSuspects(suspects)
	rv.scheduleHoldCheck()
	return nil
}
