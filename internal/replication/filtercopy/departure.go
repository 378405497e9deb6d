package filtercopy

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// departure is the wait of a removed server for its successors' filters. A successor needs Q sources.
// Each server stays until Q replicas of a later view cover its epochs, so graceful stops alone never leave fewer.
type departure struct {
	*Copier
	keys   keyspace.Set
	epochs coverage.Interval
	// coveredKeys has the keys in which each replica that has answered covers epochs.
	coveredKeys map[identity.PeerID]keyspace.Set
	// done is nil once it has run.
	done func()
}

// WaitForFilterSuccessors runs done once Q replicas of each of keys cover the epochs for which this removed server
// is a source, or after timeout. It does not wait for keys with fewer than Q replicas that answer.
func (c *Copier) WaitForFilterSuccessors(keys keyspace.Set, timeout time.Duration, done func()) {
	credential := c.Member.GetCredential()
	if credential == nil || keys.IsEmpty() {
		done()
		return
	}
	d := &departure{Copier: c, keys: keys, epochs: coverage.Interval{Last: credential.Epoch}, coveredKeys: map[identity.PeerID]keyspace.Set{}, done: done}
	c.Router.AfterFunc(timeout, d.finish)
	d.startRound()
}

func (d *departure) finish() {
	if done := d.done; done != nil {
		d.done = nil
		done()
	}
}

// startRound asks the replicas of the latest known view that are not known to cover their keys.
func (d *departure) startRound() {
	v := d.Member.GetView()
	if cached := d.Router.Directory.FindView(d.Version, d.keys.First()); cached != nil && (v == nil || cached.Epoch > v.Epoch) {
		v = cached
	}
	if d.done == nil || v == nil {
		d.finish()
		return
	}
	replicas := d.ListLiveReplicas(v, d.keys)
	if d.isComplete(replicas) {
		d.finish()
		return
	}
	asked := slices.DeleteFunc(slices.Clone(replicas), func(n replica.Neighbor) bool { return n.Keys.Subtract(d.coveredKeys[n.Endpoint.ID]).IsEmpty() })
	host.ForEach(len(asked), len(asked), func(index int, finish func()) {
		d.askCoverage(v, asked[index], d.Router.Network.RequestTimeout/2, func(state *wire.Source, err error) {
			if state != nil {
				d.coveredKeys[asked[index].Endpoint.ID] = state.Coverage.GetKeys(d.epochs).Intersect(asked[index].Keys)
			} else if err != nil {
				replicas = slices.DeleteFunc(replicas, func(n replica.Neighbor) bool { return n.Endpoint == asked[index].Endpoint })
			}
			if d.done != nil && d.isComplete(replicas) {
				d.finish()
			}
			finish()
		})
	}, func() {
		d.Router.AfterFunc(max(2*d.Router.GetHedgeDelay(), d.Router.Network.RenewInterval/4), d.startRound)
	})
}

// isComplete reports whether Q of replicas cover each key that has as many.
func (d *departure) isComplete(replicas []replica.Neighbor) bool {
	var held, covered []keyspace.Set
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	for _, n := range replicas {
		if held = append(held, n.Keys); overlay.TryAdd(d.coveredKeys[n.Endpoint.ID]) {
			covered = append(covered, d.coveredKeys[n.Endpoint.ID])
		}
	}
	return keyspace.SelectAtLeast(quorum.FilterSourceQuorum, held).Subtract(keyspace.SelectAtLeast(quorum.FilterSourceQuorum, covered)).IsEmpty()
}
