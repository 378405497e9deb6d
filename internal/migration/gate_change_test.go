package migration

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
)

// newHeldSimulation returns a network at 75% adoption that is held in prefer-new.
func newHeldSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 0, 40, 0, func(p *config.Parameters) { p.ReadingInterval, p.Dwell = 4*p.MembershipLease, 8*p.MembershipLease })
	s.setVersion(s.servers[:30], newVersion)
	s.runUntilPhase(PreferNew, 5*s.parameters.Dwell)
	s.executeCommand(policy.CommandHold)
	return s
}

func TestDwellAgainstAFormerGateDoesNotCount(t *testing.T) {
	for name, testCase := range map[string]struct {
		phase                      Phase
		formerThreshold, threshold float64
		isStepExpected             bool
	}{
		"raised above adoption":         {NewOnly, 0.7, 0.99, false},
		"raised, still below adoption":  {NewOnly, 0.7, 0.74, true},
		"lowered, still above adoption": {PreferNew, 0.9, 0.76, true},
		"lowered below adoption":        {PreferNew, 0.9, 0.7, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHeldSimulation(t)
			threshold := &s.parameters.PreferNewGate
			if testCase.phase == NewOnly {
				threshold = &s.parameters.NewOnlyGate
			}
			*threshold = testCase.formerThreshold
			s.runFor(3 * s.parameters.GetHorizon())
			*threshold = testCase.threshold
			policyCount := len(s.policies)
			s.executeCommand(policy.CommandResume)
			if s.runFor(s.parameters.Dwell); len(s.policies) > policyCount {
				t.Fatalf("a step started within one dwell of the change:\n%s", s.getStatus().Format())
			}
			if s.runFor(s.parameters.Dwell); len(s.policies) > policyCount != testCase.isStepExpected {
				t.Errorf("after two dwells, expected a step: %t:\n%s", testCase.isStepExpected, s.getStatus().Format())
			}
		})
	}
}
