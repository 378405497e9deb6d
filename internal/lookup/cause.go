package lookup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/quorum"
)

// cause is why a replica does not count towards the absence quorum.
type cause int

const (
	causeSilent cause = iota
	causePageMissing
	causeUnleased
	causeOutdated
	causeLapsed
	causeHeld
	causeGap
	causeOther
	causeCount
)

// causePhrases follow a number of replicas.
var causePhrases = [causeCount]string{
	causeSilent:      "did not reply",
	causePageMissing: "with a page that has not arrived",
	causeUnleased:    "without a membership lease",
	causeOutdated:    "with another membership list or policy",
	causeLapsed:      "with an answer that expired during the lookup",
	causeHeld:        "held by a suspected split",
	causeGap:         "new to the key, with earlier replicas unread",
	causeOther:       "restarting, repairing or sending incomplete replies",
}

func (s *directSearch) isHeld() bool {
	return s.view.GetSuspectKeys(quorum.MinHolderCount).Contains(s.position)
}

func (s *directSearch) findCause(state *server, isHeld bool) cause {
	switch {
	case state.received == nil && state.hasKey:
		return causePageMissing
	case s.hasAnswered(state):
		return causeGap
	case state.received == nil:
		return causeSilent
	case !state.lastReply.isLeased:
		return causeUnleased
	case state.received.ViewEpoch != s.view.Epoch || state.received.PolicySequence < s.router.Directory.GetPolicy().Sequence:
		return causeOutdated
	case !state.lastReply.isBlocker && s.tracker.HasLapsed(&state.Server):
		return causeLapsed
	case isHeld || len(s.view.Suspects) > 0 && !state.GetEvidence().HasStanding(): // servers also hold the suspects' earlier keys
		return causeHeld
	}
	return causeOther
}

// describe counts the answers. Without a quorum, it names the causes and the remedy.
func (s *directSearch) describe() string {
	if s.view == nil {
		return "no server that replied has a signed membership list of the key's region. Check that a majority of the coordinators is running, and that servers of this version have joined"
	}
	rules, gaps, isHeld := s.router.Network.GetQuorums(), s.tracker.JudgeGaps(), s.isHeld()
	var counts [causeCount]int
	answerCount, neededCount := 0, rules.GetAbsenceQuorum(len(s.replicas))
	for _, state := range s.replicas {
		if state.received != nil && s.tracker.IsCounted(&state.Server, gaps) {
			answerCount++
		} else {
			counts[s.findCause(state, isHeld)]++
		}
	}
	text := fmt.Sprintf("%d of %d replicas gave a conclusive answer, and %d are needed", answerCount, len(s.replicas), neededCount)
	switch {
	case answerCount < neededCount && s.tracker.IsAbsentFromFilters():
		return "the replicas' key filters show that the content was not announced"
	case len(s.replicas) < neededCount:
		return text + fmt.Sprintf(". Start more servers of this version: a keyspace needs %d", rules.GetMinMemberCount())
	case answerCount >= neededCount && s.isFetching():
		return text + fmt.Sprintf(", but a server has named a page of providers that has not arrived. Retry with a timeout above %v", s.router.Network.RequestTimeout)
	case answerCount >= neededCount || !s.isReading || !s.hasAskedAll:
		return text
	}
	var phrases []string
	for c, count := range counts {
		if count > 0 {
			phrases = append(phrases, fmt.Sprintf("%d %s", count, causePhrases[c]))
		}
	}
	main := cause(slices.Index(counts[:], slices.Max(counts[:])))
	return fmt.Sprintf("%s (%s). %s", text, strings.Join(phrases, ", "), s.describeRemedy(main, gaps))
}

func (s *directSearch) describeRemedy(main cause, gaps *quorum.Evidence) string {
	network, prefixOption := s.router.Network, ""
	if s.view.Prefix.Len() > 0 {
		prefixOption = " --prefix " + strings.TrimSuffix(s.view.Prefix.String(), "*")
	}
	switch main {
	case causeSilent:
		return fmt.Sprintf("Retry in %v, when servers that have stopped are replaced. If that fails too, check this peer's connection and `wayfern membership list`", network.MembershipLease)
	case causeUnleased:
		return "These servers cannot reach a majority of the coordinators: restart the coordinators, or repair the network between them"
	case causeHeld:
		losses := fmt.Sprintf("%d suspects, which", len(s.view.Suspects))
		if len(s.view.Suspects) == 1 {
			losses = "1 suspect, which"
		}
		if len(s.view.Suspects) < quorum.MinHolderCount {
			losses += " together with other lost servers or replaced disks"
		}
		return fmt.Sprintf("The key's region has %s may hold a record. The hold ends when they return, %v after they could last take writes, or when an operator runs `wayfern membership declare-crashed%s`",
			losses, network.GetHorizon(), prefixOption)
	case causeGap:
		for _, shortfall := range gaps.Shortfalls {
			if listedCount := shortfall.SourceCount - shortfall.RemovedCount; shortfall.RemovedCount > 0 && max(listedCount, shortfall.CompleteCount) < gaps.GetSourceQuorum() {
				return fmt.Sprintf("%d of the key's %d earlier replicas are lost, and %d must answer. Restart them with their disks, or have an operator give up their records with `wayfern membership waive%s`",
					shortfall.RemovedCount, shortfall.SourceCount, gaps.GetSourceQuorum(), prefixOption)
			}
		}
		return fmt.Sprintf("Too few of the servers that they replace have answered. Retry in %v, when servers that have stopped are removed", network.MembershipLease)
	}
	if main == causeOther && s.view.Prefix.Len() > 0 { // the view lacks the suspects of a region that has split
		return fmt.Sprintf("Retry in %v. If that fails too and `wayfern membership list` shows suspected servers, restart them or have an operator run `wayfern membership declare-crashed`", network.RenewInterval)
	}
	return fmt.Sprintf("Retry in %v", network.RenewInterval)
}
