package coordinator

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// subnetSize counts the servers of a subnet that are members or are joining, each once for all its keyspaces.
type subnetSize struct {
	// expiredCount is the members that are listed only because expiries are postponed.
	activeCount, expiredCount int
}

// isFull leaves room for replacements of the expired members, whose removal may depend on
// those joins. A subnet still cannot list more than twice the limit by falling silent.
func (s subnetSize) isFull(limit int) bool {
	return s.activeCount >= limit || s.activeCount+s.expiredCount >= 2*limit
}

func getSubnet(address netip.AddrPort) netip.Prefix { return census.GetSubnet(address.Addr()) }

// findSubnetKeyspace returns the lowest keyspace that lists id in subnet, or is about to. It returns 0 if there is none.
func (l *leader) findSubnetKeyspace(id identity.PeerID, subnet netip.Prefix) keyspace.Version {
	for _, membership := range l.roster.GetMemberships() {
		server, pending := membership.FindServer(id), l.changes[serverKey{membership.GetVersion(), id}]
		if isListedInSubnet(server, subnet) || pending != nil && pending.join != nil && getSubnet(pending.join.Endpoint.Address) == subnet {
			return membership.GetVersion()
		}
	}
	return 0
}

// countSubnetMembers returns the size of each subnet.
func (l *leader) countSubnetMembers() map[netip.Prefix]subnetSize {
	sizes, now := map[netip.Prefix]subnetSize{}, l.host.Uptime()
	add := func(version keyspace.Version, endpoint identity.Endpoint, hasExpired bool) {
		subnet := getSubnet(endpoint.Address)
		if version != keyspace.BaseVersion && l.findSubnetKeyspace(endpoint.ID, subnet) != version {
			return
		}
		size := sizes[subnet]
		if hasExpired {
			size.expiredCount++
		} else {
			size.activeCount++
		}
		sizes[subnet] = size
	}
	for _, membership := range l.roster.GetMemberships() {
		for region := range membership.GetRegions() {
			for _, server := range region.GetServers() {
				if server.IsMember() {
					add(membership.GetVersion(), server.GetEndpoint(), l.hasExpired(silentMember{server: server, silence: now - l.getLease(server).renewalTime}))
				}
			}
		}
	}
	for key, pending := range l.changes {
		if pending.join != nil && !isListedInSubnet(l.findServer(key), getSubnet(pending.join.Endpoint.Address)) {
			add(key.keyspace, pending.join.Endpoint, false)
		}
	}
	return sizes
}

func isListedInSubnet(server *roster.Server, subnet netip.Prefix) bool {
	return server.IsMember() && getSubnet(server.GetEndpoint().Address) == subnet
}

// admitToSubnet fails if listing the server at address would exceed MaxServersPerSubnet. A server
// that one keyspace has admitted passes in all, so that they list the same ones. With isJoining,
// the server counts from now on.
func (l *leader) admitToSubnet(key serverKey, address netip.AddrPort, isJoining bool) *wire.Failure {
	limit, subnet := l.network.MaxServersPerSubnet, getSubnet(address)
	admittingVersion := l.findSubnetKeyspace(key.id, subnet)
	if limit == 0 || admittingVersion != 0 && admittingVersion <= key.keyspace {
		return nil
	}
	if l.subnetSizes == nil {
		l.subnetSizes = l.countSubnetMembers()
	}
	others := l.subnetSizes[subnet]
	if admittingVersion != 0 { // the limit holds in a stored roster whose keyspaces list different servers too
		others.activeCount--
	}
	if others.isFull(limit) {
		return wire.NewFailure(wire.FailureRefused, "the subnet %s has %d members, the limit max_servers_per_subnet of the network file", subnet, limit)
	}
	if isJoining {
		others.activeCount++
		l.subnetSizes[subnet] = others
	}
	return nil
}
