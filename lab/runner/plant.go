package runner

import (
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// plantedAddress is in the records of providers that never run. Nothing dials it.
const plantedAddress = "/ip4/127.0.0.1/udp/9"

func listPlantedAddresses() [][]byte { return [][]byte{multiaddr.StringCast(plantedAddress).Bytes()} }

// plant writes a record of c to a few of its closest servers in each required keyspace.
func (r *runner) plant(c *content) {
	versions, holders, intentServers := r.monitor.getRequiredKeyspaces(), map[keyspace.Version][]*node{}, world.Candidates{}
	spread(r, versions, 0, func(version keyspace.Version, finish func()) {
		r.findListedReplicas(c, version, func(replicas []*node) {
			for _, n := range replicas {
				intentServers.AddServer(version, n.id, n.position)
			}
			holders[version] = drawSubset(r.random, replicas, c.group.PlantedHolderCount)
			finish()
		})
	}, func() {
		if slices.ContainsFunc(versions, func(version keyspace.Version) bool { return len(holders[version]) < c.group.PlantedHolderCount }) {
			r.addWarning("too few of the closest servers have a lease to plant a record of the group %q", c.group.Name)
		} else {
			r.writePlanted(c, versions, holders, intentServers)
		}
	})
}

// findListedReplicas passes done servers that are certainly among the 20 closest
// listed ones, among which absence is proven. Any server that has ever
// spoken the keyspace may still be listed. It passes none if they are too few for an intent.
func (r *runner) findListedReplicas(c *content, version keyspace.Version, done func([]*node)) {
	closest := r.findClosest(c.locate(version), keyspace.ReplicaCount, func(n *node) bool { return n.maxVersion >= version })
	replicaCount := len(closest)
	closest = slices.DeleteFunc(closest, func(n *node) bool { return !n.isAvailable() })
	var leased []*node
	spread(r, closest, 0, func(n *node, finish func()) {
		r.world.GetPeerStatus(n.id, func(status peer.Status, err error) {
			r.failOnCallError("read a server's status", err)
			if slices.ContainsFunc(status.Keyspaces, func(space peer.KeyspaceStatus) bool { return space.Keyspace == version && space.IsLeased }) {
				leased = append(leased, n)
			}
			finish()
		})
	}, func() {
		if len(leased) < r.parameters.GetQuorums().GetIntentQuorum(replicaCount) {
			leased = nil
		}
		done(leased)
	})
}

// getIntentExpiry returns the deadline of a record that is announced at now.
func (r *runner) getIntentExpiry(now time.Time) int64 {
	return (&config.Network{Parameters: r.parameters}).GetIntentExpiry(now)
}

func (r *runner) writePlanted(c *content, versions []keyspace.Version, holdersByVersion map[keyspace.Version][]*node, intentServers world.Candidates) {
	provider := r.createNode(config.RoleClient, "", world.NodeLink{})
	provider.version, provider.addresses = world.OldVersion, []string{plantedAddress}
	planting := world.Planting{
		Content: c.id, Count: 1, Provider: provider.seed, Addresses: listPlantedAddresses(),
		Expiry: r.world.Now().Add(r.parameters.RecordLifetime).Truncate(time.Millisecond), Deadline: r.getIntentExpiry(r.world.Now()),
	}
	expiry := r.convertTime(planting.Expiry)
	r.recordStart(provider, world.DiskWiped)
	r.recordAnnounceStart(provider, []*content{c})
	r.record(history.Event{LeaseSigned: &history.LeaseSigned{Provider: provider.getPeer(), Expiry: expiry, Addresses: provider.addresses}})
	r.record(history.Event{PeerStop: &history.PeerStop{Peer: provider.getPeer()}})
	storedExpiry := expiry
	spread(r, versions, 0, func(version keyspace.Version, finish func()) {
		holders, planting := holdersByVersion[version], planting
		planting.Servers, planting.IntentServers = world.Candidates{}, world.Candidates{version: intentServers[version]}
		for _, n := range holders {
			planting.Servers.AddServer(version, n.id, n.position)
		}
		r.world.Plant(planting, func(err error) {
			if r.failOnCallError("plant a record", err); err == nil {
				holders = slices.DeleteFunc(holders, func(n *node) bool { return !n.isRunning })
				list := newHolderList(c, provider, version)
				list.Holders, list.Expiry, list.Planted = listPeers(holders), expiry, true
				r.record(history.Event{Holders: list})
			}
			if err != nil || len(holders) < quorum.MinHolderCount {
				storedExpiry = 0
			}
			finish()
		})
	}, func() { r.markAnnounced(c, storedExpiry) })
}
