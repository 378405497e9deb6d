package coordinator

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// reportLeaseCount is the leases for which a wire.ReportMissingSources counts. Servers repeat it once a lease.
	reportLeaseCount = 3
	// maxFlagCount keeps a remedy readable.
	maxFlagCount = 16
)

// missingSources is what the members have lately reported that only a waiver ends.
type missingSources struct {
	// reportTimes has the removed servers that some member waits for.
	reportTimes map[*roster.Server]time.Duration
	// rangeWaiverEnd is when the latest report of NeedsRangeWaiver stops counting.
	rangeWaiverEnd time.Duration
	remedy         string
	remedyEpoch    view.Epoch
}

func (l *leader) recordMissingSources(caller identity.PeerID, report *wire.ReportMissingSources) wire.Message {
	membership, now, reply := l.roster.GetMembership(report.Keyspace), l.host.Uptime(), &wire.WaivedSources{}
	if !membership.FindServer(caller).IsMember() {
		return wire.NewFailure(wire.FailureForbidden, "peer %s is no member of keyspace %d", caller, report.Keyspace)
	}
	if report.NeedsRangeWaiver {
		l.missing.rangeWaiverEnd = now + reportLeaseCount*l.network.MembershipLease
	}
	for _, id := range report.Servers {
		if server := membership.FindServer(id); server.IsWaived() {
			reply.Servers = append(reply.Servers, id)
		} else if server != nil && !server.IsMember() {
			l.missing.reportTimes[server] = now
		}
	}
	return reply
}

// listMissingSources returns the removed servers that members still wait for, in no order.
func (l *leader) listMissingSources() (servers []identity.Endpoint) {
	maps.DeleteFunc(l.missing.reportTimes, func(server *roster.Server, reportTime time.Duration) bool {
		return server.IsMember() || server.IsWaived() || l.host.Uptime()-reportTime >= reportLeaseCount*l.network.MembershipLease
	})
	for server := range l.missing.reportTimes {
		servers = append(servers, server.GetEndpoint())
	}
	return servers
}

// getRemedy returns wire.NetworkStatus.Remedy. It is cached for an epoch, because anyone may ask for it.
func (l *leader) getRemedy() string {
	if epoch := l.roster.GetEpoch(); l.missing.remedyEpoch != epoch {
		l.missing.remedy, l.missing.remedyEpoch = l.describeRemedy(), epoch
	}
	return l.missing.remedy
}

// describeRemedy names the command that gives up the least.
func (l *leader) describeRemedy() string {
	if l.host.Uptime() < l.missing.rangeWaiverEnd {
		return "Disks that may have had the only copies of stored records were replaced, or the coordinators were rebuilt. Once no other server will return, run `wayfern membership waive`"
	}
	lost, kind := l.listMissingSources(), policy.CommandWaive
	if len(lost) == 0 {
		kind = policy.CommandDeclareCrashed
	}
	for _, membership := range l.roster.GetMemberships() {
		for _, suspect := range membership.ListSuspects() {
			lost = append(lost, suspect.GetEndpoint())
		}
	}
	if len(lost) == 0 {
		return ""
	}
	slices.SortFunc(lost, func(a, b identity.Endpoint) int { return a.ID.Compare(b.ID) })
	lost = slices.CompactFunc(lost, func(a, b identity.Endpoint) bool { return a.ID == b.ID })
	command := "wayfern membership " + kind.String()
	if selection := newSelection(lost); !selection.IsEmpty() {
		command += " " + selection.String()
	}
	return fmt.Sprintf("Removed servers may hold records (%d). Start them or, if they are gone for good, run `%s`", len(lost), command)
}

// newSelection names servers by their ids, hosts or subnets, whichever is the first to need few flags. It is empty if none does.
func newSelection(servers []identity.Endpoint) (selection policy.Selection) {
	if len(servers) <= maxFlagCount/4 { // an id is four times as long as a host
		return policy.Selection{Servers: getIDs(servers)}
	}
	getHost := func(address netip.AddrPort) netip.Prefix {
		return netip.PrefixFrom(address.Addr(), address.Addr().BitLen())
	}
	for _, getGroup := range []func(netip.AddrPort) netip.Prefix{getHost, getSubnet} {
		groups := map[netip.Prefix]bool{}
		for _, server := range servers {
			groups[getGroup(server.Address)] = true
		}
		if len(groups) <= maxFlagCount {
			return policy.Selection{Subnets: slices.SortedFunc(maps.Keys(groups), netip.Prefix.Compare)}
		}
	}
	return selection
}

// checkSelection refuses a selection without effect, which is likely a mistyped one.
func (l *leader) checkSelection(selection *policy.Selection) error {
	if slices.ContainsFunc(l.roster.GetMemberships(), func(m *roster.Membership) bool { return len(m.ListRemoved(selection)) > 0 }) {
		return nil
	}
	return wire.NewFailure(wire.FailureRefused, `the selection matches no removed server; a silent one is removed after a lease, and "membership list" shows both`)
}

func getIDs(servers []identity.Endpoint) (ids []identity.PeerID) {
	for _, server := range servers {
		ids = append(ids, server.ID)
	}
	return ids
}
