package replication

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
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSuspectPullCount bounds the pulls from suspects at one time. After a power loss, every server of a region is one.
const maxSuspectPullCount = 8

// holds pulls from the suspects that have returned while others have not. Such a server
// may be the only listed holder of a record, and an absence quorum can omit it.
type holds struct {
	timer *host.Timer
	// isPulling has the suspects with a session, and isLocating means that a call to a coordinator is in flight.
	isPulling  map[identity.PeerID]bool
	isLocating bool
	// returnTimes has when each of those suspects was first seen to be listed again.
	returnTimes map[identity.PeerID]time.Duration
	pulled      pulledSuspects
	expiry      lossExpiry
	// removals is those of the last expiry window, and isSpreading means that Spread is running.
	removals    []recentRemoval
	isSpreading bool
}

// pulledSuspects has the keys in which each member of view was pulled, in that view and generation.
// Servers that copy from each other would otherwise pass a released suspect back and forth, and pull from it each time.
type pulledSuspects struct {
	view       *view.View
	generation uint64
	keys       map[identity.PeerID]keyspace.Set
}

// getPulledSuspects starts over in each view, since a member may have been removed again before it.
func (h *Holder) getPulledSuspects() pulledSuspects {
	if v, generation := h.Member.GetView(), h.Member.GetGeneration(); h.holds.pulled.view != v || h.holds.pulled.generation != generation {
		h.holds.pulled = pulledSuspects{v, generation, map[identity.PeerID]keyspace.Set{}}
	}
	return h.holds.pulled
}

func (p pulledSuspects) getUnpulledKeys(suspect wire.Suspect) keyspace.Set {
	if suspect.FindListing(p.view) == nil {
		return suspect.Keys
	}
	return suspect.Keys.Subtract(p.keys[suspect.ID])
}

func (h *Holder) scheduleHoldCheck() {
	if !h.Member.GetHeldKeys().IsEmpty() {
		h.holds.timer.Schedule(h.Router.Network.RenewInterval)
	}
}

// checkHolds pulls a lease after a return. The whole far side of a healed split is back by then, and needs no pull.
func (h *Holder) checkHolds() {
	previous, now := h.holds.returnTimes, h.Router.Uptime()
	h.holds.returnTimes = map[identity.PeerID]time.Duration{}
	if h.scheduleHoldCheck(); !h.Member.CanCopy() || !h.Member.IsLeased() {
		return
	}
	h.expireLosses()
	var foreign []identity.PeerID
	var foreignKeys keyspace.Set
	var due wire.SuspectList
	for _, suspect := range h.listHeldSuspects(keyspace.FullSet()) {
		v := h.Member.FindRegionView(suspect.ID)
		if v != h.Member.GetView() {
			foreign = append(foreign, suspect.ID)
		}
		returned := suspect.FindListing(v)
		if returned == nil {
			if v != h.Member.GetView() {
				foreignKeys = foreignKeys.Union(suspect.Keys)
			}
			continue
		}
		h.holds.returnTimes[suspect.ID] = cmp.Or(previous[suspect.ID], now)
		if now-h.holds.returnTimes[suspect.ID] >= h.Router.Network.MembershipLease && !h.holds.isPulling[suspect.ID] {
			due = append(due, suspect)
		}
	}
	h.startSuspectPulls(due)
	h.expediteSuccessors(foreignKeys)
	if len(foreign) > 0 && !h.holds.isLocating {
		h.holds.isLocating = true
		h.fetchPresentView(foreign[h.Router.Random().IntN(len(foreign))].Position(), func(v *view.View, _ view.Epoch) {
			if h.holds.isLocating = false; v != nil {
				h.Member.SetForeignView(v)
			}
		})
	}
}

// fetchPresentView passes done the view of position in the latest epoch that the server knows, or nil.
func (h *Holder) fetchPresentView(position keyspace.Position, done func(*view.View, view.Epoch)) {
	request := &wire.GetHistory{Keyspace: h.version, Position: position, Epoch: h.Member.GetKnownEpoch()}
	membership.CallCoordinator(h.Client, request, h.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err != nil {
			done(nil, 0)
			return
		}
		done(&history.View, request.Epoch)
	})
}

// listHeldSuspects returns the suspects of the held ones among keys.
func (h *Holder) listHeldSuspects(keys keyspace.Set) wire.SuspectList {
	keys = keys.Intersect(h.Member.GetHeldKeys())
	return h.Member.GetSuspects().MapKeys(func(suspect wire.Suspect) keyspace.Set { return suspect.Keys.Intersect(keys) })
}

// startSuspectPulls takes due in random order, so that unreachable suspects block no other.
func (h *Holder) startSuspectPulls(due wire.SuspectList) {
	if h.isVerifying() {
		return
	}
	if freeCount := maxSuspectPullCount - len(h.holds.isPulling); len(due) > freeCount {
		h.Router.Random().Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		due = due[:freeCount]
	}
	for _, suspect := range due {
		h.pullFromSuspect(suspect.FindListing(h.Member.FindRegionView(suspect.ID)), suspect.Keys)
	}
}

func (h *Holder) pullFromSuspect(returned *view.Member, keys keyspace.Set) {
	endpoint, pulled := returned.Endpoint, h.getPulledSuspects()
	generation, pull := h.Member.GetGeneration(), h.newPullSession(wire.PurposeCatchUp, endpoint, keys)
	release := func(released keyspace.Set) {
		if delete(h.holds.isPulling, endpoint.ID); generation == h.Member.GetGeneration() {
			h.Member.ReleaseSuspect(returned, released)
		}
	}
	h.holds.isPulling[endpoint.ID], pull.getNeededKeys = true, h.Member.GetHeldKeys
	pull.start(func(result outcome) {
		if errors.Is(result.err, store.ErrQuota) && h.Member.CanCopy() {
			h.findReleasedKeys(keys, release)
		} else {
			pulled.keys[endpoint.ID] = pulled.keys[endpoint.ID].Union(result.comparedKeys)
			if release(result.comparedKeys); !result.comparedKeys.IsEmpty() {
				h.holds.timer.Schedule(0)
			}
		}
	})
}

// releasePulledSource lets a finished copy or verification pull, begun in generation, serve as that of a returned suspect.
func (h *Holder) releasePulledSource(generation uint64, pull *session) {
	h.logPull(generation, pull)
	pulled, id, result := h.getPulledSuspects(), pull.server.ID, pull.outcome
	if pulled.view != pull.view || pulled.generation != generation || result.source == nil {
		return
	}
	member := pull.view.FindMember(id)
	if member == nil || member.Incarnation != result.source.Incarnation || !isUsableResult(result.comparedKeys, pulled.keys[id]) {
		return
	}
	pulled.keys[id] = pulled.keys[id].Union(result.comparedKeys)
	suspects := h.Member.GetSuspects()
	if slices.ContainsFunc(suspects, func(suspect wire.Suspect) bool {
		return suspect.ID == id && !suspect.Keys.Intersect(result.comparedKeys).IsEmpty()
	}) {
		h.Member.ReleaseSuspect(member, result.comparedKeys)
	}
}

// findReleasedKeys passes done those of keys that 3 complete replicas no longer hold. They
// have every record of the returned suspects, so a server with a full store needs none.
func (h *Holder) findReleasedKeys(keys keyspace.Set, done func(keyspace.Set)) {
	v, overlay := h.Member.GetView(), keyspace.NewOverlay(maxCombinedNodeCount)
	replicas := h.listReplicas(v, keys)
	var released []keyspace.Set
	host.ForEach(len(replicas), max(len(replicas), 1), func(index int, finish func()) {
		probe := h.newPullSession(wire.PurposeCatchUp, replicas[index].endpoint, replicas[index].keys)
		probe.needsSource, probe.isProbe = true, true
		probe.start(func(result outcome) {
			if result.source != nil && overlay.TryAdd(append(listCellKeys(result.source.Coverage), result.suspects.ListKeys()...)...) {
				completeKeys := result.source.Coverage.GetKeys(coverage.Interval{Last: v.Epoch}).Intersect(result.comparedKeys)
				released = append(released, completeKeys.Subtract(keyspace.SelectAtLeast(1, result.suspects.ListKeys())))
			}
			finish()
		})
	}, func() { done(keyspace.SelectAtLeast(quorum.MinHolderCount, released)) })
}

// inheritSuspects takes over the holds of a source, unless their sets are too large together with the known ones.
func (h *Holder) inheritSuspects(suspects wire.SuspectList) error {
	known := h.Member.GetSuspects()
	suspects = slices.DeleteFunc(suspects.MapKeys(h.getPulledSuspects().getUnpulledKeys), func(suspect wire.Suspect) bool {
		return slices.ContainsFunc(known, func(other wire.Suspect) bool {
			return other.ID == suspect.ID && other.Incarnation == suspect.Incarnation && suspect.Keys.Subtract(other.Keys).IsEmpty()
		})
	})
	if len(suspects) == 0 {
		return nil
	}
	if len(known)+len(suspects) > wire.MaxSuspectCount || !keyspace.NewOverlay(maxCombinedNodeCount).TryAdd(append(known.ListKeys(), suspects.ListKeys()...)...) {
		return errors.New("the source's suspects exceed the limits together with the known ones")
	}
	h.Member.InheritSuspects(suspects)
	h.scheduleHoldCheck()
	return nil
}
