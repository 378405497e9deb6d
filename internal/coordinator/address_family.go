package coordinator

import (
	"net/netip"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// familySampleCount is the members that stand for the network if no coordinator is listed by address.
const familySampleCount = 8

// checkAddressFamily refuses a server that only peers with both IP versions could call. It would count
// in the quorums of the others, and a dial-back from a dual-stack coordinator does not show that.
// Every peer has the family of a coordinator's listed address. A name shows none, since it may have both.
func (l *leader) checkAddressFamily(endpoint identity.Endpoint) *wire.Failure {
	hasFamily := func(other identity.Endpoint) bool { return isIPv4(other.Address) == isIPv4(endpoint.Address) }
	base := l.roster.GetMembership(keyspace.BaseVersion)
	if listed := base.FindServer(endpoint.ID); l.network.MixedAddressFamilies || listed != nil && hasFamily(listed.GetEndpoint()) {
		return nil
	}
	references := slices.DeleteFunc(slices.Clone(l.network.Coordinators), func(other identity.Endpoint) bool {
		_, hasName := l.network.HostNames[other.ID]
		return hasName
	})
	if len(references) == 0 {
		references = base.SampleMembers(l.host.Random(), keyspace.Prefix{}, familySampleCount)
	}
	if len(references) == 0 { // the servers of a new network join in one epoch
		for _, pending := range l.changes {
			if pending.join != nil {
				references = append(references, pending.join.Endpoint)
			}
		}
		slices.SortFunc(references, func(a, b identity.Endpoint) int { return a.Address.Compare(b.Address) })
	}
	if len(references) == 0 || slices.ContainsFunc(references, hasFamily) {
		return nil
	}
	return wire.NewFailure(wire.FailureRefused,
		"the address %s has another IP version than %s, so some peers may be unable to call it; change advertise or, if every peer has both versions, run `wayfern network set mixed_address_families=true`",
		endpoint.Address, references[0].Address)
}

func isIPv4(address netip.AddrPort) bool { return address.Addr().Unmap().Is4() }
