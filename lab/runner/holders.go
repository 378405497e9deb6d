package runner

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// sampledServerCount leaves the replica set in a sample if servers stop during it.
const sampledServerCount = keyspace.ReplicaCount + 5

func (c *content) locate(version keyspace.Version) keyspace.Position {
	return world.GetScheme(version).Locate(world.NewMultihash(c.id))
}

func newHolderList(c *content, provider *node, version keyspace.Version) *history.Holders {
	return &history.Holders{Content: history.Content(c.id), Provider: provider.getPeer(), Keyspace: history.Version(version), Position: c.locate(version).String()}
}

func (r *runner) newCopyQuery(c *content, version keyspace.Version) world.CopyQuery {
	servers := r.findClosest(c.locate(version), sampledServerCount, func(n *node) bool { return n.isServing(version) })
	return world.CopyQuery{Content: c.id, Keyspace: version, Servers: listIDs(servers)}
}

func (r *runner) startHolderSampling() {
	r.repeatDuringLoad(cmp.Or(r.scenario.Checks.HolderInterval.Get(), r.parameters.RepairInterval/3), func() { r.sampleHolders(func() {}) })
}

// sampleHolders records the holders of every tracked record, in both keyspaces.
func (r *runner) sampleHolders(done func()) {
	var queries []world.CopyQuery
	var contents []*content
	for _, g := range r.groups {
		for _, c := range g.contents {
			if !c.isTracked {
				break
			}
			if len(c.providers) > 0 {
				queries, contents = append(queries, r.newCopyQuery(c, world.OldVersion), r.newCopyQuery(c, world.NewVersion)), append(contents, c, c)
			}
		}
	}
	for i := range queries {
		queries[i].IncludesWithdrawn = true
	}
	start, round := r.getTime(), 0
	if r.lockstep != nil { // the timeline cannot wait for a sample
		r.holderRound++
		r.world.AfterFunc(0, done)
		round, done = r.holderRound, func() {}
	}
	r.world.GetCopies(queries, func(copies [][]world.Copy, err error) {
		if !r.failOnError("sample the holders", err) {
			for i, query := range queries {
				r.recordHolders(start, round, contents[i], query, copies[i])
			}
			done()
		}
	})
}

func (r *runner) recordHolders(start history.Time, round int, c *content, query world.CopyQuery, copies []world.Copy) {
	for _, provider := range c.providers {
		list := newHolderList(c, provider, query.Keyspace)
		// A holder keeps the longest lease of each of the provider's claims.
		expiries, hasWithdrawal := map[world.NodeID]history.Time{}, map[world.NodeID]bool{}
		for _, held := range copies {
			// A server that has restarted since may have another disk.
			switch server := r.population.nodes[held.Server]; {
			case held.Provider != provider.peerID || !server.isRunning || server.startTime > start:
			case held.IsWithdrawn:
				hasWithdrawal[held.Server] = true
			default:
				expiries[held.Server] = max(expiries[held.Server], r.convertTime(held.Expiry))
			}
		}
		for _, server := range query.Servers {
			if expiry, isHolder := expiries[server]; isHolder {
				list.Holders, list.Expiry = append(list.Holders, history.Peer(server)), min(expiry, cmp.Or(list.Expiry, expiry))
			} else if hasWithdrawal[server] {
				list.WithdrawalHolders = append(list.WithdrawalHolders, history.Peer(server))
			}
		}
		if list.Round = round; len(list.Holders)+len(list.WithdrawalHolders) > 0 || r.isObserver() {
			r.record(history.Event{Holders: list})
		}
	}
	if c.isStoredDuring(start, r.getTime()+r.parameters.ClockTolerance) && r.monitor.installed.Required.Contains(query.Keyspace) {
		isMissing := slices.ContainsFunc(query.Servers[:min(len(query.Servers), keyspace.ReplicaCount)], func(server world.NodeID) bool {
			return !slices.ContainsFunc(copies, func(held world.Copy) bool { return held.Server == server && !held.IsWithdrawn })
		})
		r.addSample(scenario.MetricReplicated, start, !isMissing)
	}
}

func (c *content) isStoredDuring(start, end history.Time) bool {
	return c.storedTime <= start && end < c.storedExpiry
}
