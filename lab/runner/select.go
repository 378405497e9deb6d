package runner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// selectNodes resolves each of selections in turn. A node is in at most one result.
func (r *runner) selectNodes(selections []scenario.Selection, done func([][]*node)) {
	results, isSelected := make([][]*node, len(selections)), map[*node]bool{}
	host.ForEach(len(selections), 1, func(side int, finishSide func()) {
		host.ForEach(len(selections[side]), 1, func(index int, finish func()) {
			selector := selections[side][index]
			r.findCandidates(selector, func(n *node) bool { return !isSelected[n] && r.isMatch(n, selector) }, func(candidates []*node) {
				if selector.MachineShare > 0 {
					candidates = r.keepMachines(candidates, selector.MachineShare)
				}
				count := cmp.Or(selector.Count, len(candidates))
				if selector.Share > 0 {
					count = max(scenario.CountShare(selector.Share, len(candidates)), 1)
				}
				for _, n := range drawSubset(r.random, candidates, count) {
					results[side], isSelected[n] = append(results[side], n), true
				}
				finish()
			})
		}, finishSide)
	}, func() { done(results) })
}

// keepMachines returns the peers that run on a random share of the machines.
func (r *runner) keepMachines(peers []*node, share float64) []*node {
	first, count := r.getPeerMachines()
	ranks, keptCount := r.random.Perm(count), max(scenario.CountShare(share, count), 1)
	return slices.DeleteFunc(peers, func(n *node) bool { return ranks[n.slot.machine-first] >= keptCount })
}

func (r *runner) isMatch(n *node, selector scenario.Selector) bool {
	prefix, _ := keyspace.ParsePrefix(selector.IDPrefix) // the scenario is valid
	return n.isRunning && !n.isDowngrading && prefix.Contains(n.position) &&
		(selector.Role == n.role || selector.Role == "" && n.role != config.RoleCoordinator) &&
		(selector.Cohort == "" || n.slot != nil && n.slot.cohort.Name == selector.Cohort) &&
		(selector.Region == "" || r.scenario.Network.Regions[n.link.Region].Name == selector.Region) &&
		(selector.Version == 0 || selector.Version == n.version)
}

// findCandidates passes done the nodes that match filter, among those that selector draws from.
func (r *runner) findCandidates(selector scenario.Selector, filter func(*node) bool, done func([]*node)) {
	finish := func(nodes []*node) { done(slices.DeleteFunc(nodes, func(n *node) bool { return !filter(n) })) }
	version := cmp.Or(selector.Keyspace, r.monitor.installed.Required.List()[0])
	var nodes []*node
	switch {
	case selector.ClosestTo != "":
		position := r.findGroup(selector.ClosestTo).contents[0].locate(version)
		nodes = r.findClosest(position, selector.Count, func(n *node) bool { return n.isServing(version) && filter(n) })
	case selector.HoldersOf != "":
		r.findHolders(r.findGroup(selector.HoldersOf).contents[0], version, finish)
		return
	case selector.IsLeader:
		finder, canFind := r.world.(world.LeaderFinder)
		if !canFind {
			r.failOnError("select nodes", fmt.Errorf("leader: %w", world.ErrUnsupported))
			return
		}
		if leader, hasLeader := finder.FindLeader(); hasLeader {
			nodes = append(nodes, r.population.nodes[leader])
		}
	case selector.Role == config.RoleCoordinator:
		nodes = slices.Clone(r.population.nodes[:r.scenario.GetCoordinatorCount()])
	default:
		for _, s := range r.population.slots {
			nodes = append(nodes, s.node)
		}
	}
	finish(nodes)
}

func (r *runner) findHolders(c *content, version keyspace.Version, done func([]*node)) {
	r.world.GetCopies([]world.CopyQuery{r.newCopyQuery(c, version)}, func(copies [][]world.Copy, err error) {
		if r.failOnError("find the holders", err) {
			return
		}
		var holders []*node
		for _, held := range copies[0] {
			setMembership(&holders, r.population.nodes[held.Server], true)
		}
		done(holders)
	})
}
