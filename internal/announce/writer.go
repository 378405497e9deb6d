package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// regionConcurrency bounds a write to about 160 requests in flight.
const regionConcurrency = 4

// Write stores records in one keyspace that the peer speaks, region by region.
type Write struct {
	Router   *routing.Router
	Keyspace keyspace.Version
	// Records must have one provider and distinct IDs.
	Records []record.Record
	// IsRenewal compares digests first, since holders should have the records.
	IsRenewal bool
	// Timeout ends the retries when no record has been confirmed for this long.
	Timeout time.Duration
	// IsBestEffort allows retries only until the peer has reached the network.
	IsBestEffort bool
	// IsEnabled, if not nil, ends the write as soon as it returns false.
	IsEnabled func() bool
	// GetCredential, if not nil, returns the credential for the members of a view.
	GetCredential func(*view.View) *view.View

	placements []wire.Placement
	deadline   time.Duration
}

// Start begins the write. The result has one placement per record, and keeps
// being updated until done runs, in a later callback.
func (w *Write) Start(done func()) []wire.Placement {
	w.placements, w.deadline = make([]wire.Placement, len(w.Records)), w.Router.Uptime()+w.Timeout
	indexes := make([]int, len(w.Records))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return record.CompareRecords(w.Records[a], w.Records[b]) })
	w.Router.AfterFunc(0, func() { w.sweep(indexes, &regionAttempt{}, done) })
	return w.placements
}

// sweep writes the records at indexes, which ascend by position. previous is
// their last attempt, or the zero value.
func (w *Write) sweep(indexes []int, previous *regionAttempt, done func()) {
	runningCount, isResolving := 0, false
	var advance func()
	advance = func() {
		if isResolving || runningCount == regionConcurrency {
			return
		}
		if len(indexes) == 0 {
			if runningCount == 0 {
				done()
			}
			return
		}
		isResolving = true
		first := w.Records[indexes[0]].Position
		w.resolve(first, func(v *view.View, closest []identity.Endpoint) {
			if w.IsEnabled != nil && !w.IsEnabled() {
				indexes, isResolving = nil, false
				advance()
				return
			}
			prefix := getSharedPrefix(first, v, closest)
			count := 1
			for count < len(indexes) && prefix.Contains(w.Records[indexes[count]].Position) {
				count++
			}
			region := indexes[:count]
			indexes, isResolving = indexes[count:], false
			runningCount++
			w.writeRegion(region, v, closest, previous, func() {
				runningCount--
				advance()
			})
			advance()
		})
	}
	advance()
}

// resolve finds the servers of position. A peer that has not heard from the
// network lately asks first, because its policy may since have stopped it from
// revealing multihashes to the old keyspace.
func (w *Write) resolve(position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	if w.Router.IsConnected() {
		w.Router.Resolve(w.Keyspace, position, done)
		return
	}
	w.Router.Revalidate(w.Keyspace, position, func(v *view.View, closest []identity.Endpoint) {
		if !w.Router.IsConnected() {
			v = nil
		}
		done(v, closest)
	})
}

// getSharedPrefix returns the keys around position that can be written together:
// its region or, without a view, the range that the closest servers span.
func getSharedPrefix(position keyspace.Position, v *view.View, closest []identity.Endpoint) keyspace.Prefix {
	switch {
	case v != nil:
		return v.Prefix
	case len(closest) < keyspace.ReplicaCount:
		return keyspace.Prefix{}
	}
	farthest := closest[len(closest)-1].ID.Position()
	return keyspace.NewPrefix(position, min(position.CountCommonBits(&farthest)+1, keyspace.BitCount))
}

// writeRegion makes one attempt, and sweeps again over what is not confirmed.
// done runs in a later callback.
func (w *Write) writeRegion(indexes []int, v *view.View, closest []identity.Endpoint, previous *regionAttempt, done func()) {
	a := &regionAttempt{write: w, indexes: indexes, view: v, number: previous.number + 1, settled: map[identity.PeerID]bool{}}
	a.isRepeat = w.IsRenewal || previous.number > 0 && len(indexes) > maxBlindRepeatCount
	if v != nil && v == previous.view {
		a.settled = previous.settled
	}
	a.done = func() {
		remaining := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return w.placements[index].IsConfirmed })
		if len(remaining) < len(indexes) {
			w.deadline = w.Router.Uptime() + w.Timeout
		}
		retry := func() { w.sweep(remaining, a, done) }
		isTooSmall := v != nil && len(v.Members) < w.Router.Network.GetMinMemberCount() && a.isAcknowledged
		// The members of a stale view may be gone, or in other regions, whose views
		// do not replace it. A walk finds the present one.
		if v != nil && !a.isAcknowledged && !a.isSuperseded() {
			w.Router.Revalidate(w.Keyspace, w.Records[indexes[0]].Position, func(*view.View, []identity.Endpoint) {})
		}
		switch {
		case len(remaining) == 0 || w.Router.Uptime() >= w.deadline:
			done()
		case (v != nil || len(a.sessions) > 0) && a.isSuperseded():
			retry()
		case isTooSmall || w.IsBestEffort && w.Router.IsConnected():
			done()
		default:
			w.Router.AfterFunc(min(w.Router.GetHedgeDelay()<<min(previous.number, 8), w.Router.Network.RenewInterval), retry)
		}
	}
	a.start(closest)
}
