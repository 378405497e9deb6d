package coordinator

import (
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// reuseTimePerServer keeps a listing for 50 times as long as it took to build,
// because anyone may ask for it.
const reuseTimePerServer = 100 * time.Microsecond

// listing is the leader's description of every present and recently lost server.
type listing struct {
	// summary has no List.
	summary wire.Servers
	// servers and positions are in ascending order of position.
	servers   []wire.ServerStatus
	positions []keyspace.Position
	epoch     view.Epoch
	endTime   time.Duration
}

func (l *leader) listServers(request *wire.GetServers) *wire.Servers {
	if l.listing == nil || l.listing.epoch != l.roster.GetEpoch() && l.host.Uptime() >= l.listing.endTime {
		l.listing = l.buildListing()
	}
	reply, positions := l.listing.summary, l.listing.positions
	for index := sort.Search(len(positions), func(i int) bool { return positions[i].Compare(request.After) > 0 }); index < len(positions); index++ {
		server := &l.listing.servers[index]
		if request.States>>server.State&1 == 0 || request.IsOld && server.Software > keyspace.BaseVersion || !request.Prefix.Contains(positions[index]) {
			continue
		}
		if reply.HasMore = len(reply.List) >= min(request.Limit, wire.MaxServerCount); reply.HasMore {
			break
		}
		reply.List = append(reply.List, *server)
	}
	return &reply
}

func (l *leader) buildListing() *listing {
	built, firstLoss := &listing{epoch: l.roster.GetEpoch(), endTime: l.host.Uptime()}, l.roster.GetEpoch()
	var joinEpochs []view.Epoch
	missingIDs := getIDs(l.listMissingSources())
	isMissing := (&policy.Selection{Servers: missingIDs}).NewMatcher()
	for _, server := range l.roster.GetMembership(keyspace.BaseVersion).ListRecentServers(built.epoch.Subtract(wire.LossWindow), missingIDs) {
		built.endTime += reuseTimePerServer
		if !server.IsMember() && !server.IsSuspect() && built.epoch.Since(server.GetRemovalEpoch()) > wire.LossWindow && !isMissing(server.GetEndpoint()) {
			continue
		}
		status := l.describeServer(server)
		if status.State == wire.ServerLost {
			firstLoss = min(firstLoss, server.GetRemovalEpoch())
		}
		built.summary.Counts[status.State]++
		built.servers, built.positions, joinEpochs = append(built.servers, status), append(built.positions, server.GetPosition()), append(joinEpochs, server.FindArrivalEpoch(wire.LossWindow))
	}
	joinCount := len(slices.DeleteFunc(joinEpochs, func(epoch view.Epoch) bool { return epoch < firstLoss }))
	built.summary.UnreplacedCount = max(built.summary.Counts[wire.ServerLost]-joinCount, 0)
	return built
}

// describeServer takes a server of the base keyspace. As in the measured adoption, its version
// is that of the newest keyspace that lists it, whatever software it runs.
func (l *leader) describeServer(server *roster.Server) wire.ServerStatus {
	status := wire.ServerStatus{Endpoint: server.GetEndpoint(), State: wire.ServerLost, Software: keyspace.BaseVersion, Age: l.roster.GetEpoch().Since(server.GetRemovalEpoch())}
	status.Owner = l.roster.GetAdmissions().GetCertificate(status.Endpoint.ID).Owner
	if server.IsMember() {
		held, now := l.getLease(server), l.host.Uptime()
		status.State, status.Age = wire.ServerActive, now-held.renewalTime
		if l.isOverdue(held, now) {
			status.State = wire.ServerSilent
		}
	}
	for _, membership := range l.roster.GetMemberships() {
		other := membership.FindServer(status.Endpoint.ID)
		if other.IsSuspect() {
			status.State = wire.ServerSuspected
		}
		// A server that is gone had the keyspaces that it left at about the same time.
		if other.IsMember() || other != nil && !server.IsMember() && server.GetRemovalEpoch().Since(other.GetRemovalEpoch()) < l.network.GetLeaseBound() {
			status.Software = max(status.Software, membership.GetVersion())
		}
	}
	return status
}
