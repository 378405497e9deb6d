package routing

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

// CountRecentServers asks a coordinator how many servers version has listed within the horizon, up to
// wire.DelegateCount. That tells an empty keyspace from one whose servers are down, which a walk cannot.
func (r *Router) CountRecentServers(version keyspace.Version, done func(count int, err error)) {
	membership.CallCoordinator(r.config.Client, &wire.GetSeeds{Keyspace: version}, r.Network.RequestTimeout, func(seeds *wire.Seeds, err error) {
		if err != nil {
			done(0, err)
			return
		}
		count := len(seeds.Servers)
		if r.offerSample(seeds.Servers, version, routineSeedCount); seeds.FormerCount != nil {
			count += int(min(*seeds.FormerCount, wire.DelegateCount))
		}
		done(min(count, wire.DelegateCount), nil)
	})
}
