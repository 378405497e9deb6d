package migration

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
)

// minReportShare is the share of listed servers that a valid reading needs.
const minReportShare = 0.9

// serverCounts classifies the members and suspects of the base keyspace.
type serverCounts struct {
	total, listed int
	// reporting servers are listed and renewing. The others are suspected or silent.
	reporting int
	// upgraded servers are reporting members of v2.
	upgraded int
	// joining servers are reporting and run the new software, but are not in v2.
	joining int
	// newSuspects is the suspects of v2, however old.
	newSuspects int
}

// getMinUpgradedCount returns the upgraded servers that the step to phase needs. PreferNew
// begins to require v2, whose write quorum counts suspects.
func (c serverCounts) getMinUpgradedCount(parameters *config.Parameters, phase Phase) int {
	rules := parameters.GetQuorums()
	if phase != PreferNew {
		return rules.GetMinMemberCount()
	}
	return rules.GetMinMemberCountWithSuspects(c.newSuspects)
}

func (c serverCounts) getUnknownCount() int { return c.total - c.reporting }

// isSplitSuspected reports whether enough servers are suspects to invalidate a reading if they were only silent.
func (c serverCounts) isSplitSuspected() bool {
	return float64(c.listed) < minReportShare*float64(c.total)
}

// getMaxNewCount returns the number of servers that may run the new software.
func (c serverCounts) getMaxNewCount() int { return c.upgraded + c.joining + c.getUnknownCount() }

func (c serverCounts) getShare(count int) float64 { return float64(count) / float64(max(c.total, 1)) }

// getSoftwareTally classifies the reporting servers as runsNewSoftware does.
func (c serverCounts) getSoftwareTally() tally {
	return tally{old: float64(c.reporting - c.upgraded - c.joining), new: float64(c.upgraded + c.joining)}
}

// reading is one measurement of adoption.
type reading struct {
	servers serverCounts
	clients clientEstimate
	// invalidReason is empty if the reading counts toward the gates.
	invalidReason string
	// low treats every unknown as old and decides forward steps. high treats
	// every unknown as new and decides steps back.
	low, high shares
}

type shares struct{ server, client float64 }

func (s shares) getAdoption() float64 { return min(s.server, s.client) }

// getMaxSilence returns the age above which a server's report is not counted.
func getMaxSilence(parameters *config.Parameters) time.Duration {
	return min(2*parameters.RenewInterval, parameters.MembershipLease)
}

func isReporting(parameters *config.Parameters, server *policy.Server) bool {
	return server.Listed.Contains(oldVersion) && server.HasReport && server.Silence <= getMaxSilence(parameters)
}

// runsNewSoftware is for a reporting server. A suspect of v2 that renews in v1 is not cut off: its binary was swapped.
func runsNewSoftware(server *policy.Server) bool {
	return server.Software >= newVersion && (server.Listed.Contains(newVersion) || !server.Suspected.Contains(newVersion))
}

// takeReading costs one hash per server.
func takeReading(parameters *config.Parameters, observation *policy.Observation, s *state) *reading {
	r := &reading{servers: serverCounts{total: len(observation.Servers), newSuspects: observation.SuspectCounts[newVersion]}}
	samples := make([]sample, 0, len(observation.Servers))
	for i := range observation.Servers {
		server := &observation.Servers[i]
		if !server.Listed.Contains(oldVersion) {
			continue
		}
		r.servers.listed++
		if !isReporting(parameters, server) {
			continue
		}
		r.servers.reporting++
		samples = append(samples, newSample(server.Endpoint.ID.Position(), server.Report))
		switch {
		case !runsNewSoftware(server):
		case server.Listed.Contains(newVersion):
			r.servers.upgraded++
		default:
			r.servers.joining++
		}
	}
	r.clients = estimateClients(samples)
	isCapped := parameters.MaxClientsPerSubnet > 0
	r.low.client, _ = s.lowClientHistory.getShareRange(r.clients.getLow(), isCapped)
	_, r.high.client = s.highClientHistory.getShareRange(r.clients.getHigh(), isCapped)
	r.low.server, r.high.server = r.servers.getShare(r.servers.upgraded), r.servers.getShare(r.servers.getMaxNewCount())
	if r.servers.reporting > 0 {
		software := r.servers.getSoftwareTally()
		low, high := s.serverHistory.getShareRange(software, false)
		low *= float64(r.servers.upgraded) / max(software.new, 1) // joining servers count as old
		r.low.server, r.high.server = min(r.low.server, low), max(r.high.server, high)
	}

	switch {
	case observation.LeaderAge < parameters.MembershipLease:
		r.invalidReason = "the coordinators' leader is new and is still collecting reports"
	case r.servers.listed == 0:
		r.invalidReason = "the network has no servers"
	case float64(r.servers.reporting) < minReportShare*float64(r.servers.listed):
		r.invalidReason = fmt.Sprintf("only %d of %d servers are reporting", r.servers.reporting, r.servers.listed)
	}
	return r
}

// hasNewMembers reports whether at least minCount servers are listed in v2.
func hasNewMembers(servers []policy.Server, minCount int) bool {
	for i := 0; i < len(servers) && minCount > 0; i++ {
		if servers[i].Listed.Contains(newVersion) {
			minCount--
		}
	}
	return minCount <= 0
}
