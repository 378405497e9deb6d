package migration

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/policy"
)

// ResumeCommand is the command line that resumes v1 writes.
const ResumeCommand = "wayfern migration resume-v1-writes"

// OldWritesStatus describes a network whose providers no longer write v1.
type OldWritesStatus struct {
	// IsResumeNeeded means that v2 is losing its servers, so that writes will fail
	// unless servers are upgraded or an operator resumes v1 writes.
	IsResumeNeeded bool `json:"resume_needed"`
	// IsResuming means that an operator has done so, and the policy is not installed yet.
	IsResuming bool `json:"resuming"`
	// Description completes the sentence "v1 writes are".
	Description string `json:"description"`
}

// requestResume runs policy.CommandResumeOldWrites. quorumErr is from checkOldQuorum.
func (s *state) requestResume(input *planInput, quorumErr error) error {
	switch {
	case !input.isOldStopped():
		return errors.New("cannot resume v1 writes: they have not stopped")
	case input.isStopDue:
		return fmt.Errorf("cannot resume v1 writes during the step to %s: run `wayfern migration hold` first", NewOnly)
	case s.target == NewOnly:
		return fmt.Errorf("cannot resume v1 writes in %s: run `wayfern migration step-back` first", NewOnly)
	case quorumErr != nil:
		return fmt.Errorf("cannot resume v1 writes: %w", quorumErr)
	}
	s.planner.isResumeRequested = true
	return nil
}

// checkOldQuorum fails if suspects keep v1 from confirming writes.
func (g *governor) checkOldQuorum(observation *policy.Observation) error {
	rules, suspectCount, memberCount := g.parameters.GetQuorums(), observation.SuspectCounts[oldVersion], 0
	for i := range observation.Servers {
		if server := &observation.Servers[i]; isReporting(g.parameters, server) {
			memberCount++
		} else if server.Listed.Contains(oldVersion) {
			suspectCount++
		}
	}
	if minCount := rules.GetMinMemberCountWithSuspects(suspectCount); minCount > rules.GetMinMemberCount() && memberCount < minCount {
		return fmt.Errorf("v1 has %d servers, but needs %d to confirm writes while %d are silent or suspects: reconnect or add servers, or run `wayfern membership declare-crashed` first",
			memberCount, minCount, suspectCount)
	}
	return nil
}

// isResumeNeeded reports whether servers return to the old software in numbers that
// endanger v2. Clients do not count: anyone can start them, and bridges serve them.
func (g *governor) isResumeNeeded(servers serverCounts) bool {
	newCount := servers.getMaxNewCount()
	return newCount < servers.total &&
		(!meetsThreshold(servers.getShare(newCount), g.parameters.PreferNewGate) || newCount < 2*g.parameters.GetQuorums().GetMinMemberCount())
}

// describeOldWrites returns nil while the installed policy requires v1.
func (g *governor) describeOldWrites(s *state, input *planInput, servers serverCounts) *OldWritesStatus {
	if s.installed.required.Contains(oldVersion) {
		return nil
	}
	status := &OldWritesStatus{IsResuming: s.planner.isResumeRequested || !input.isOldStopped()}
	status.IsResumeNeeded = !status.IsResuming && g.isResumeNeeded(servers)
	switch {
	case status.IsResuming:
		status.Description = "resuming on an operator's command"
	case status.IsResumeNeeded:
		status.Description = fmt.Sprintf("stopped, and need an operator: v2 has %d of %d servers and confirms no write with fewer than %d. "+
			"Upgrade servers, or run `%s` once the network has stepped back",
			servers.getMaxNewCount(), servers.total, g.parameters.GetQuorums().GetMinMemberCount(), ResumeCommand)
	case s.installed.phase == NewOnly || s.target == NewOnly || input.isStopDue:
		status.Description = "stopped"
	default:
		status.Description = fmt.Sprintf("stopped until an operator runs `%s`; bridges serve old readers", ResumeCommand)
	}
	return status
}
