package filtercopy

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// backoff is the uptimes of the first and the latest call to a server that have brought nothing.
type backoff struct{ firstTime, lastTime time.Duration }

func (e *evidence) backOff(id identity.PeerID, now time.Duration) {
	if e.backoffs == nil {
		e.backoffs = map[identity.PeerID]backoff{}
	}
	e.backoffs[id] = backoff{cmp.Or(e.backoffs[id].firstTime, now), now}
}

// isBackedOff reports whether a round must omit the server id. Under churn, new gaps
// keep the rounds frequent, while one that awaits a lost replica can last for days.
func (c *Copier) isBackedOff(id identity.PeerID) bool {
	b, exists := c.evidence.backoffs[id]
	return exists && c.Router.Uptime() < b.lastTime+min((b.lastTime-b.firstTime)/2, c.Router.Network.RepairInterval)
}

// selectUnpulledKeys returns the keys of neighbor in which earlier pulls have not brought all that it had for gaps.
func (c *Copier) selectUnpulledKeys(neighbor replica.Neighbor, gaps []coverage.Gap) (keys keyspace.Set) {
	s := c.evidence.findSource(neighbor.Endpoint.ID)
	if s == nil {
		return neighbor.Keys
	}
	for _, gap := range gaps {
		keys = keys.Union(gap.Keys.Intersect(neighbor.Keys).Subtract(s.pulled.GetKeys(coverage.Interval{Last: gap.Epoch})))
	}
	return keys
}

// repeatPull pulls again only from a server that has another disk, or has gained the coverage of a gap.
// Servers that wait for each other would otherwise scan their filters in every round.
func (c *Copier) repeatPull(neighbor replica.Neighbor, scope scope) {
	id := neighbor.Endpoint.ID
	c.probed[id] = true
	c.askCoverage(c.Member.GetView(), neighbor, c.Router.Network.RequestTimeout, func(state *wire.Source, _ error) {
		delete(c.probed, id)
		s := c.evidence.findSource(id)
		if s != nil {
			s.pullCount++
		}
		if c.evidence.backOff(id, c.Router.Uptime()); state == nil || !c.Member.CanCopy() {
			return
		}
		var keys keyspace.Set
		for _, gap := range c.listDueGaps() {
			if s != nil && s.incarnation == state.Incarnation {
				gap.Keys = gap.Keys.Subtract(c.evidence.getCoveredKeys(id, gap.Epoch))
				if gap.Keys.Intersect(neighbor.Keys).Intersect(state.Coverage.GetKeys(coverage.Interval{First: gap.Epoch, Last: gap.Epoch})).IsEmpty() {
					continue
				}
			}
			keys = keys.Union(gap.Keys.Intersect(neighbor.Keys))
		}
		if !keys.IsEmpty() {
			c.queuePull(neighbor.Endpoint, keys, scope)
		}
	})
}

// askCoverage sends a pull without probes, which costs no scan. It passes done nil if the server is no source.
func (c *Copier) askCoverage(v *view.View, asked replica.Neighbor, timeout time.Duration, done func(*wire.Source, error)) {
	request := &wire.PullFilter{Context: c.Router.Directory.NewContext(c.Version, v, nil), Keys: asked.Keys, MaxEntryCount: 1}
	if v.FindMember(asked.Endpoint.ID) == nil || v.FindMember(c.Self) == nil {
		request.Credential = c.Member.GetCredential()
	}
	host.Call(c.Router, asked.Endpoint, request, timeout, func(reply *wire.PullFilterReply, err error) {
		if err == nil {
			c.absorbReply(reply)
		}
		if err != nil || reply.Source == nil || checkCoverage(asked.Keys, reply.Source.Coverage) != nil {
			done(nil, err)
		} else {
			done(reply.Source, nil)
		}
	})
}
