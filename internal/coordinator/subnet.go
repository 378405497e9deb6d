package coordinator

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

type subnetKey struct {
	keyspace keyspace.Version
	subnet   netip.Prefix
}

// countSubnetMembers returns the members and the pending joins of each subnet.
func (l *leader) countSubnetMembers() map[subnetKey]int {
	counts := map[subnetKey]int{}
	for _, membership := range l.roster.GetMemberships() {
		for region := range membership.GetRegions() {
			for _, server := range region.GetServers() {
				if server.IsMember() {
					counts[subnetKey{membership.GetVersion(), census.GetSubnet(server.GetEndpoint().Address.Addr())}]++
				}
			}
		}
	}
	for key, pending := range l.changes {
		if pending.join != nil && l.isEnteringSubnet(key, pending.join.Endpoint.Address) {
			counts[subnetKey{key.keyspace, census.GetSubnet(pending.join.Endpoint.Address.Addr())}]++
		}
	}
	return counts
}

func (l *leader) isEnteringSubnet(key serverKey, address netip.AddrPort) bool {
	server := l.findServer(key)
	return !server.IsMember() || census.GetSubnet(server.GetEndpoint().Address.Addr()) != census.GetSubnet(address.Addr())
}

// admitToSubnet fails if listing the server at address would exceed
// MaxServersPerSubnet. With isJoining, the server counts from now on.
func (l *leader) admitToSubnet(key serverKey, address netip.AddrPort, isJoining bool) *wire.Failure {
	limit := l.network.MaxServersPerSubnet
	if limit == 0 || !l.isEnteringSubnet(key, address) {
		return nil
	}
	if l.subnetSizes == nil {
		l.subnetSizes = l.countSubnetMembers()
	}
	counted := subnetKey{key.keyspace, census.GetSubnet(address.Addr())}
	if l.subnetSizes[counted] >= limit {
		return wire.NewFailure(wire.FailureRefused, "the subnet %s has %d members, the limit max_servers_per_subnet of the network file", counted.subnet, limit)
	}
	if isJoining {
		l.subnetSizes[counted]++
	}
	return nil
}
