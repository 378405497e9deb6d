package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
)

const (
	// splitProbability is the chance under ordinary churn below which a number of
	// expiries is a suspected split.
	splitProbability = 1e-6
	// coincidenceProbability is the same for servers of one region that fell silent
	// within one renewal interval. It admits any 3 in a region of up to 120.
	coincidenceProbability = 1e-5
)

// exceedsChurn reports whether churn among serverCount servers is too unlikely
// to cause lossCount expiries within the expiry window.
func exceedsChurn(parameters *config.Parameters, lossCount, serverCount int) bool {
	return computeLossProbability(parameters, lossCount, serverCount, roster.GetExpiryWindow(parameters)) < splitProbability
}

// isCoincident reports whether too many of silences, in a region of memberCount
// servers, began together.
func isCoincident(parameters *config.Parameters, silences []time.Duration, memberCount int) bool {
	window, maxCount, first := parameters.RenewInterval*11/10, 0, 0
	slices.Sort(silences)
	for last := range silences {
		for silences[last]-silences[first] > window {
			first++
		}
		maxCount = max(maxCount, last-first+1)
	}
	return computeLossProbability(parameters, maxCount, memberCount, window) < coincidenceProbability
}

// computeLossProbability bounds the chance that churn takes at least lossCount of
// serverCount servers within window. Fewer than 3 losses are never unlikely.
func computeLossProbability(parameters *config.Parameters, lossCount, serverCount int, window time.Duration) float64 {
	mean, count := parameters.ChurnRate*window.Hours()*float64(serverCount), float64(lossCount)
	if lossCount < quorum.MinHolderCount || count <= mean {
		return 1
	}
	// A geometric series bounds the Poisson tail from above.
	logFactorial, _ := math.Lgamma(count + 1)
	return math.Exp(count*math.Log(mean)-mean-logFactorial) / (1 - mean/(count+1))
}

// losses counts the servers that a keyspace or region has lost or is about to lose.
type losses struct{ removedCount, silentCount int }

// newSplitTest returns whether a server lies where the losses exceed churn.
func newSplitTest(parameters *config.Parameters, membership *roster.Membership, removed []*roster.Server, silent []silentMember) func(*roster.Server) bool {
	isExcessive := func(lost losses, memberCount int) bool {
		return exceedsChurn(parameters, lost.removedCount+lost.silentCount, memberCount+lost.removedCount)
	}
	if isExcessive(losses{len(removed), len(silent)}, membership.GetMemberCount()) {
		return func(*roster.Server) bool { return true }
	}
	removedCounts, silences := map[*roster.Region]int{}, map[*roster.Region][]time.Duration{}
	for _, server := range removed {
		removedCounts[membership.FindRegion(server.GetPosition())]++
	}
	for _, member := range silent {
		region := membership.FindRegion(member.server.GetPosition())
		silences[region] = append(silences[region], member.silence)
	}
	return func(server *roster.Server) bool {
		region := membership.FindRegion(server.GetPosition())
		return isExcessive(losses{removedCounts[region], len(silences[region])}, region.GetMemberCount()) ||
			isCoincident(parameters, silences[region], region.GetMemberCount())
	}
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
	isInSplit := newSplitTest(parameters, membership, removed, silent)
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
