package migration

import "github.com/wayfern/wayfern/internal/policy"

// resumeAfterRebuild derives the state from the first policy of rebuilt coordinators. Waits that had not ended start over. The
// phase is held, because the lost history may have had a hold, and a step to NewOnly is hard to undo.
func (s *state) resumeAfterRebuild(observation *policy.Observation, phase Phase) {
	latest := observation.Policy
	*s = state{target: phase, isHeld: true, installed: installedPolicy{phase: phase, required: latest.Required, complete: latest.Complete, phaseEpoch: observation.Epoch}}
	for _, version := range latest.Complete.List() {
		*s.planner.getTimer(version) = expiredTimer
	}
	if reported, _ := GetReportedPhase(latest); reported == NewOnly { // phase comes from the same text
		s.planner.noticeTimer = expiredTimer
	}
}
