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

// subnetSize counts the members and the pending joins of a subnet.
type subnetSize struct {
	// expiredCount is the members that are listed only because expiries are postponed.
	activeCount, expiredCount int
}

// isFull leaves room for replacements of the expired members, whose removal may depend on
// those joins. A subnet still cannot list more than twice the limit by falling silent.
func (s subnetSize) isFull(limit int) bool {
	return s.activeCount >= limit || s.activeCount+s.expiredCount >= 2*limit
}

// countSubnetMembers returns the members and the pending joins of each subnet.
func (l *leader) countSubnetMembers() map[subnetKey]subnetSize {
	counts, now := map[subnetKey]subnetSize{}, l.host.Uptime()
	add := func(version keyspace.Version, address netip.AddrPort, hasExpired bool) {
		key := subnetKey{version, census.GetSubnet(address.Addr())}
		size := counts[key]
		if hasExpired {
			size.expiredCount++
		} else {
			size.activeCount++
		}
		counts[key] = size
	}
	for _, membership := range l.roster.GetMemberships() {
		for region := range membership.GetRegions() {
			for _, server := range region.GetServers() {
				if server.IsMember() {
					add(membership.GetVersion(), server.GetEndpoint().Address, l.hasExpired(silentMember{server: server, silence: now - l.getLease(server).renewalTime}))
				}
			}
		}
	}
	for key, pending := range l.changes {
		if pending.join != nil && l.isEnteringSubnet(key, pending.join.Endpoint.Address) {
			add(key.keyspace, pending.join.Endpoint.Address, false)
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
	size := l.subnetSizes[counted]
	if size.isFull(limit) {
		return wire.NewFailure(wire.FailureRefused, "the subnet %s has %d members, the limit max_servers_per_subnet of the network file", counted.subnet, limit)
	}
	if isJoining {
		size.activeCount++
		l.subnetSizes[counted] = size
	}
	return nil
}
