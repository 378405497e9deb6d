package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// splitProbability is the chance under ordinary churn below which a number of
	// losses is a suspected split.
	splitProbability = 1e-6
	// churnHeadroom multiplies the churn rate in that test. Among thousands of
	// losses, a rate that is a tenth too low would make every window unlikely.
	churnHeadroom = 2
)

// splitDetector tells losses that churn explains from a suspected split.
type splitDetector struct {
	parameters *config.Parameters
	// churnRate is the share of servers that crash in an hour.
	churnRate float64
}

func (l *leader) newSplitDetector() splitDetector {
	return splitDetector{&l.network.Parameters, l.churn.getRate(&l.network.Parameters)}
}

// exceedsChurn reports whether churn among serverCount servers is too unlikely to
// cause lossCount losses: expiries within the expiry window, and overdue members.
func (d splitDetector) exceedsChurn(lossCount, serverCount int) bool {
	window := roster.GetExpiryWindow(d.parameters) + d.parameters.GetLeaseBound() - getOverdueSilence(d.parameters)
	mean := churnHeadroom * d.churnRate * window.Hours() * float64(serverCount)
	return lossCount >= quorum.MinHolderCount && boundPoissonTail(mean, lossCount) < splitProbability
}

// boundPoissonTail bounds from above, by a geometric series, the chance that a
// Poisson variable with mean is at least minCount.
func boundPoissonTail(mean float64, minCount int) float64 {
	count := float64(minCount)
	if count <= mean {
		return 1
	}
	logFactorial, _ := math.Lgamma(count + 1)
	return math.Exp(count*math.Log(mean)-mean-logFactorial) / (1 - mean/(count+1))
}

// newSplitTest returns whether a server lies where the losses exceed churn, may be one of the last 3 holders of
// a record, or may take writes. removed is the expiries of the expiry window, and earlier those before it.
// replaced is the members whose disks this epoch replaces.
func (l *leader) newSplitTest(membership *roster.Membership, removed, earlier, replaced []*roster.Server, silent []silentMember) func(*roster.Server) bool {
	detector := l.newSplitDetector()
	if detector.exceedsChurn(len(removed)+len(silent), len(removed)+membership.GetMemberCount()) {
		return func(*roster.Server) bool { return true }
	}
	lost := slices.Clone(removed)
	for _, member := range silent {
		lost = append(lost, member.server)
	}
	lossCounts, removedCounts := map[*roster.Region]int{}, map[*roster.Region]int{}
	for _, server := range lost {
		region := membership.FindRegion(server.GetPosition())
		if lossCounts[region]++; !server.IsMember() {
			removedCounts[region]++
		}
	}
	lost = append(lost, earlier...)
	isConcurrent, canTakeWrites := l.findConcurrentLosses(membership, slices.Concat(lost, replaced)), l.findLostListingQuorums(membership, lost)
	return func(server *roster.Server) bool {
		region := membership.FindRegion(server.GetPosition())
		return isConcurrent[server] || canTakeWrites[server] || l.isUnspreadReturn(server) || detector.exceedsChurn(lossCounts[region], removedCounts[region]+region.GetMemberCount())
	}
}

// findConcurrentLosses applies quorum.SelectConcurrentLosses to lost, and to the disks
// that were replaced in their regions since getReplacementCutoff.
func (l *leader) findConcurrentLosses(membership *roster.Membership, lost []*roster.Server) map[*roster.Server]bool {
	epoch, window := l.roster.GetEpoch(), roster.GetExpiryWindow(&l.network.Parameters)
	var servers []*roster.Server
	var prefixes []keyspace.Prefix
	var endEpochs []view.Epoch
	addLoss := func(server *roster.Server, endEpoch view.Epoch) { // joins may have split its region since it fell silent
		length := min(membership.FindWidestRegion(server, endEpoch.Subtract(window), endEpoch).Len(), server.GetListingPrefix().Len())
		servers, prefixes, endEpochs = append(servers, server), append(prefixes, keyspace.NewPrefix(server.GetPosition(), length)), append(endEpochs, endEpoch)
	}
	for _, server := range lost {
		addLoss(server, cmp.Or(server.GetRemovalEpoch(), epoch))
	}
	var regions []*roster.Region
	minCutoffs := map[*roster.Region]view.Epoch{}
	for index, server := range lost {
		cutoff := l.getReplacementCutoff(server)
		for _, region := range membership.ListRegions(prefixes[index]) {
			if _, isListed := minCutoffs[region]; !isListed {
				regions, minCutoffs[region] = append(regions, region), cutoff
			}
			minCutoffs[region] = min(minCutoffs[region], cutoff)
		}
	}
	for _, region := range regions {
		for server := range membership.GetHistoricServersIn(region) {
			if endEpoch := server.FindReplacedDisk(minCutoffs[region]); endEpoch != 0 {
				addLoss(server, endEpoch)
			}
		}
	}
	isConcurrent := map[*roster.Server]bool{}
	for index, isSelected := range quorum.SelectConcurrentLosses(len(servers), func(a, b int) bool {
		if !prefixes[a].Overlaps(prefixes[b]) || servers[a] == servers[b] {
			return false
		}
		if b >= len(lost) { // it is replaced, so its confirmations may be those of the new disk
			return a >= len(lost) || endEpochs[b] > l.getReplacementCutoff(servers[a])
		}
		return !l.isLaterLoss(membership, servers[a], servers[b]) && !l.isLaterLoss(membership, servers[b], servers[a])
	}) {
		if isSelected {
			isConcurrent[servers[index]] = true
		}
	}
	return isConcurrent
}

// getReplacementCutoff returns the epoch after which a replaced disk counts together with lost: the start
// of the expiry window, or that of its last reported view if earlier, since elections delay an expiry.
func (l *leader) getReplacementCutoff(lost *roster.Server) view.Epoch {
	reportedEpoch, _ := lost.GetReportedView()
	viewEpoch := l.removedViewEpochs[lost]
	if lost.IsMember() {
		viewEpoch = l.getLease(lost).viewEpoch
	}
	return min(l.roster.GetEpoch().Subtract(roster.GetExpiryWindow(&l.network.Parameters)), max(viewEpoch, reportedEpoch, lost.GetFirstStatusEpoch()))
}

// isLaterLoss reports whether server and lost cannot both be among the last 3 holders of a record.
func (l *leader) isLaterLoss(membership *roster.Membership, server, lost *roster.Server) bool {
	return l.hasConfirmedSpread(membership, server, lost) || !lost.IsMember() && !server.WasListedBy(lost.GetRemovalEpoch())
}

// listEarlierExpiries returns the suspects and pending losses until lastEpoch in the regions of silent and of replaced.
func listEarlierExpiries(membership *roster.Membership, lastEpoch view.Epoch, silent []silentMember, replaced []*roster.Server) []*roster.Server {
	hasLoss := map[*roster.Region]bool{}
	for _, member := range silent {
		hasLoss[membership.FindRegion(member.server.GetPosition())] = true
	}
	for _, server := range replaced {
		hasLoss[membership.FindRegion(server.GetPosition())] = true
	}
	return slices.DeleteFunc(membership.GetExpiries(0), func(server *roster.Server) bool {
		return server.GetRemovalEpoch() > lastEpoch ||
			!slices.ContainsFunc(membership.ListRegions(server.GetListingPrefix()), func(region *roster.Region) bool { return hasLoss[region] })
	})
}

// judgeExpiries returns the silent members to remove now, and the servers to
// mark as suspects.
//
// Servers that are cut off together expire up to a renewal interval apart. So
// overdue members count as losses before they expire, and the expiries of a
// suspected split wait that long for each other.
func (l *leader) judgeExpiries(membership *roster.Membership, silent []silentMember, replaced []*roster.Server) (expired, suspects []*roster.Server) {
	parameters := &l.network.Parameters
	windowStart := l.roster.GetEpoch().Subtract(roster.GetExpiryWindow(parameters))
	removed, earlier := membership.GetExpiries(windowStart), listEarlierExpiries(membership, windowStart, silent, replaced)
	isInSplit := l.newSplitTest(membership, removed, earlier, replaced, silent)
	var longestSilence time.Duration
	var hasUnexpired bool
	for _, member := range silent {
		switch isSuspect := isInSplit(member.server); {
		case !l.hasExpired(member):
			hasUnexpired = hasUnexpired || isSuspect
		case isSuspect:
			suspects, longestSilence = append(suspects, member.server), max(longestSilence, member.silence)
		default:
			expired = append(expired, member.server)
		}
	}
	if hasUnexpired && longestSilence < parameters.GetLeaseBound()+parameters.RenewInterval*3/2 {
		suspects = nil
	}
	expired = append(expired, suspects...)
	for _, server := range slices.Concat(removed, earlier) {
		if !server.IsSuspect() && isInSplit(server) {
			suspects = append(suspects, server)
		}
	}
	return expired, suspects
}
