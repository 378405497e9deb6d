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
)

const (
	// splitProbability is the chance under ordinary churn below which a number of
	// losses is a suspected split.
	splitProbability = 1e-6
	// churnHeadroom multiplies the churn rate in that test. Among thousands of
	// losses, a rate that is a tenth too low would make every window unlikely.
	churnHeadroom = 2
	// maxFalseHoldShare is the share of all keys that may be held because servers
	// of one replica set crashed together by chance.
	maxFalseHoldShare = 2e-4
)

// splitDetector tells losses that churn explains from a suspected split.
type splitDetector struct {
	parameters *config.Parameters
	// churnRate is the share of servers that crash in an hour.
	churnRate float64
}

// exceedsChurn reports whether churn among serverCount servers is too unlikely to
// cause lossCount losses: expiries within the expiry window, and overdue members.
func (d splitDetector) exceedsChurn(lossCount, serverCount int) bool {
	window := roster.GetExpiryWindow(d.parameters) + d.parameters.GetLeaseBound() - getOverdueSilence(d.parameters)
	mean := churnHeadroom * d.churnRate * window.Hours() * float64(serverCount)
	return lossCount >= quorum.MinHolderCount && boundPoissonTail(mean, lossCount) < splitProbability
}

// getCoincidenceWindow returns how far apart the last renewals of servers that
// are cut off together can be.
func (d splitDetector) getCoincidenceWindow() time.Duration {
	return d.parameters.RenewInterval * 11 / 10
}

// getMinCoincidenceCount returns how many servers of one replica set are a suspected
// split if they fall silent together. Each false suspicion holds that set for WriteGrace.
func (d splitDetector) getMinCoincidenceCount() int {
	crashesPerHold := keyspace.ReplicaCount * d.churnRate * d.parameters.WriteGrace.Hours()
	mean := (keyspace.ReplicaCount - 1) * d.churnRate * d.getCoincidenceWindow().Hours()
	count := quorum.MinHolderCount
	for count < keyspace.ReplicaCount && crashesPerHold*boundPoissonTail(mean, count-1) > maxFalseHoldShare {
		count++
	}
	return count
}

// hasCoincidence reports whether too many replicas of one key, among the silent
// members of region, fell silent together. It reorders silent.
func (d splitDetector) hasCoincidence(region *roster.Region, silent []silentMember) bool {
	minCount := d.getMinCoincidenceCount()
	if len(silent) < minCount {
		return false
	}
	var positions []keyspace.Position
	for _, server := range region.GetServers() {
		if server.IsMember() {
			positions = append(positions, server.GetPosition())
		}
	}
	slices.SortFunc(silent, func(a, b silentMember) int { return cmp.Compare(a.silence, b.silence) })
	keys, first := make([]keyspace.Set, len(silent)), 0
	for last, member := range silent {
		keys[last] = keyspace.NewReplicaKeys(member.server.GetPosition(), positions)
		for member.silence-silent[first].silence > d.getCoincidenceWindow() {
			first++
		}
		if !keyspace.SelectAtLeast(minCount, keys[first:last+1]).IsEmpty() {
			return true
		}
	}
	return false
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

// newSplitTest returns whether a server lies where the losses exceed churn.
func (d splitDetector) newSplitTest(membership *roster.Membership, removed []*roster.Server, silent []silentMember) func(*roster.Server) bool {
	if d.exceedsChurn(len(removed)+len(silent), len(removed)+membership.GetMemberCount()) {
		return func(*roster.Server) bool { return true }
	}
	type losses struct {
		removedCount int
		silent       []silentMember
	}
	regions := map[*roster.Region]*losses{}
	getLosses := func(server *roster.Server) *losses {
		region := membership.FindRegion(server.GetPosition())
		if regions[region] == nil {
			regions[region] = &losses{}
		}
		return regions[region]
	}
	for _, server := range removed {
		getLosses(server).removedCount++
	}
	for _, member := range silent {
		lost := getLosses(member.server)
		lost.silent = append(lost.silent, member)
	}
	isSplit := map[*roster.Region]bool{}
	for region, lost := range regions {
		isSplit[region] = d.exceedsChurn(lost.removedCount+len(lost.silent), lost.removedCount+region.GetMemberCount()) ||
			d.hasCoincidence(region, lost.silent)
	}
	return func(server *roster.Server) bool { return isSplit[membership.FindRegion(server.GetPosition())] }
}

// judgeExpiries returns the silent members to remove now, and the servers to
// mark as suspects.
//
// Servers that are cut off together expire up to a renewal interval apart. So
// overdue members count as losses before they expire, and the expiries of a
// suspected split wait that long for each other.
func (l *leader) judgeExpiries(membership *roster.Membership, silent []silentMember) (expired, suspects []*roster.Server) {
	parameters := &l.network.Parameters
	removed := membership.GetExpiries(l.roster.GetEpoch().Subtract(roster.GetExpiryWindow(parameters)))
	isInSplit := splitDetector{parameters, l.churn.getRate(parameters)}.newSplitTest(membership, removed, silent)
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
	for _, server := range removed {
		if !server.IsSuspect() && isInSplit(server) {
			suspects = append(suspects, server)
		}
	}
	return expired, suspects
}
