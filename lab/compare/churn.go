package compare

import (
	"context"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// movementSampleSize is the content ids from which the copies that must move are estimated.
const movementSampleSize = 10_000

// entrySizes is the bytes of one copy without its lease: its key and its claim.
var entrySizes = map[keyspace.Version]float64{world.OldVersion: 118, world.NewVersion: 128}

// runChurn crashes one random server for each of the cohort, which joins in its place with another id.
func (d *driver) runChurn(ctx context.Context, stage scenario.Stage) (Figures, error) {
	if len(d.catalog.stored) == 0 {
		return nil, errNoContent
	}
	members := d.listMembers(stage.Cohort)
	sample := drawSample(d.random, d.catalog.stored, movementSampleSize)
	before := d.listReplicaSets(sample)
	var after []world.CopyQuery
	var m measurement
	total, err := d.measureUsage(func() (err error) {
		m, err = d.measureAddedUsage(ctx, func() error {
			var joined []*fleet.Node
			for _, member := range members {
				index := d.random.IntN(len(d.servers))
				if err := d.servers[index].Stop(world.StopCrash); err != nil {
					return err
				}
				node, err := d.system.start(member)
				if err != nil {
					return err
				}
				d.servers, joined = slices.Delete(d.servers, index, index+1), append(joined, node)
				if err := sleep(ctx, stage.Duration.Get()/time.Duration(len(members))); err != nil {
					return err
				}
			}
			d.servers = append(d.servers, joined...)
			after = d.listReplicaSets(sample)
			return d.waitForRepair(ctx, listGainers(before, after))
		}, func() error { return nil })
		return err
	})
	if err != nil {
		return nil, err
	}
	recordCount, movedBytes := float64(len(d.catalog.stored)), 0.0
	for _, query := range listGainers(before, after) {
		movedBytes += float64(len(query.Servers)) * entrySizes[query.Keyspace] * recordCount / float64(len(sample))
	}
	replacementsPerDay := 24 * d.plan.Config.Parameters.ChurnRate * float64(len(d.servers))
	return Figures{
		{"replaced_servers", float64(len(members))}, {"moved_bytes", movedBytes}, {"added_bytes", m.added.bytes}, {"added_over_moved", m.added.bytes / movedBytes},
		{"repair_messages_over_moved", sumRepairBytes(total.calls) / movedBytes},
		{repairBytesPerRecordDay, m.added.bytes / float64(len(members)) * replacementsPerDay / recordCount},
		{repairCPUPerRecordDay, 1e6 * m.added.cpuSeconds / float64(len(members)) * replacementsPerDay / recordCount},
		{idleBytesPerRecordDay, m.baseline.bytes * secondsPerDay / recordCount}, {idleCPUPerRecordDay, 1e6 * m.baseline.cpuSeconds * secondsPerDay / recordCount},
	}, nil
}

// listGainers returns the queries of after, each with only the servers that are new in it.
func listGainers(before, after []world.CopyQuery) (gainers []world.CopyQuery) {
	for index, query := range after {
		query.Servers = slices.DeleteFunc(slices.Clone(query.Servers), func(server world.NodeID) bool { return slices.Contains(before[index].Servers, server) })
		if len(query.Servers) > 0 {
			gainers = append(gainers, query)
		}
	}
	return gainers
}

// waitForRepair waits until every server in gainers has its copy and all servers
// have caught up, and then for the lease after which displaced holders hand off.
func (d *driver) waitForRepair(ctx context.Context, gainers []world.CopyQuery) error {
	lease := d.plan.Config.Parameters.MembershipLease
	if err := sleep(ctx, lease); err != nil {
		return err
	}
	if err := waitUntil(ctx, "the copies that must move", func() (bool, error) {
		held, err := d.readHoldings(gainers)
		gainers = nil
		for index, query := range held.queries {
			if err == nil && len(held.copies[index]) < len(query.Servers) {
				gainers = append(gainers, query)
			}
		}
		return len(gainers) == 0, err
	}); err != nil {
		return err
	}
	if err := fleet.ForEach(ctx, d.servers, startConcurrency, func(node *fleet.Node) error { return d.system.settle(ctx, node) }); err != nil {
		return err
	}
	return sleep(ctx, lease)
}
