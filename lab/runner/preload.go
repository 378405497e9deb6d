package runner

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// planPreload returns one planting for each provider of the scenario's preload.
func (r *runner) planPreload() (plantings []world.Planting) {
	preload, servers := r.scenario.Preload, world.Candidates{}
	if preload.Count == 0 {
		return nil
	}
	for _, s := range r.population.slots {
		for version := world.OldVersion; version <= s.version && s.node.role == config.RoleServer; version++ {
			servers.AddServer(version, s.node.id, s.node.position)
		}
	}
	expiry := r.origin.Add(r.parameters.RecordLifetime).Truncate(time.Millisecond)
	for index := range preload.ProviderCount {
		count := (preload.Count + index) / preload.ProviderCount
		plantings = append(plantings, world.Planting{
			Content: r.contents.count, Count: count, Servers: servers, Provider: r.drawKeySeed(), Addresses: listPlantedAddresses(), Expiry: expiry,
			Deadline: r.getIntentExpiry(r.origin),
		})
		r.contents.count += world.Content(count)
	}
	if r.isObserver() {
		r.record(history.Event{Preload: &history.Preload{
			IDCount: preload.Count, V1EntrySize: world.GetEntrySize(world.OldVersion), V2EntrySize: world.GetEntrySize(world.NewVersion),
		}})
	}
	return plantings
}

// preloadStores writes plantings to the servers of this machine.
func (r *runner) preloadStores(plantings []world.Planting, done func()) {
	if len(plantings) == 0 || len(r.population.localSlots[""]) == 0 {
		done()
		return
	}
	host.ForEach(len(plantings), 1, func(index int, finish func()) {
		r.world.Plant(plantings[index], func(err error) {
			if !r.failOnError("preload the stores", err) {
				finish()
			}
		})
	}, func() {
		if r.loadStart > 0 {
			r.addWarning("the preload ended after ready_timeout (%v)", r.getReadyTimeout())
		}
		r.reportDetail("the stores are preloaded")
		done()
	})
}
