package runner

import (
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// plantedAddress is in the records of providers that never run. Nothing dials it.
const plantedAddress = "/ip4/127.0.0.1/udp/9"

// plant writes a record of c to a few of its closest servers in each required keyspace.
func (r *runner) plant(c *content) {
	provider := r.createNode(config.RoleClient, "", world.NodeLink{})
	provider.version, provider.addresses = world.OldVersion, []string{plantedAddress}
	planting := world.Planting{
		Content: c.id, Provider: provider.seed, Addresses: [][]byte{multiaddr.StringCast(plantedAddress).Bytes()},
		Expiry: r.world.Now().Add(r.parameters.RecordLifetime).Truncate(time.Millisecond),
	}
	expiry := r.convertTime(planting.Expiry)
	r.recordStart(provider, world.DiskWiped)
	r.recordAnnounceStart(provider, []*content{c})
	r.record(history.Event{LeaseSigned: &history.LeaseSigned{Provider: provider.getPeer(), Expiry: expiry, Addresses: provider.addresses}})
	r.record(history.Event{PeerStop: &history.PeerStop{Peer: provider.getPeer()}})
	storedExpiry := expiry
	spread(r, r.monitor.getRequiredKeyspaces(), 0, func(version keyspace.Version, finish func()) {
		holders := drawSubset(r.random, r.findClosest(version, c.locate(version), keyspace.ReplicaCount, nil), c.group.PlantedHolderCount)
		planting := planting
		planting.Keyspace, planting.Servers = version, listIDs(holders)
		r.world.Plant(planting, func(err error) {
			if r.failOnCallError("plant a record", err); err == nil {
				holders = slices.DeleteFunc(holders, func(n *node) bool { return !n.isRunning })
				list := newHolderList(c, provider, version)
				list.Holders, list.Expiry, list.Planted = listPeers(holders), expiry, true
				r.record(history.Event{Holders: list})
			}
			if err != nil || len(holders) < config.MinHolderCount {
				storedExpiry = 0
			}
			finish()
		})
	}, func() { r.markAnnounced(c, storedExpiry) })
}
