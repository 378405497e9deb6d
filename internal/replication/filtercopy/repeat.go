package filtercopy

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// isPulled reports whether earlier pulls have brought all that neighbor had for gaps.
func (c *Copier) isPulled(neighbor replica.Neighbor, gaps []coverage.Gap) bool {
	s := c.evidence.findSource(neighbor.Endpoint.ID)
	return s != nil && !slices.ContainsFunc(gaps, func(gap coverage.Gap) bool {
		return !gap.Keys.Intersect(neighbor.Keys).Subtract(s.pulled.GetKeys(coverage.Interval{Last: gap.Epoch})).IsEmpty()
	})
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
		if state == nil || !c.Member.CanCopy() {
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
			c.startPull(neighbor.Endpoint, keys, scope, func(error) {})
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
