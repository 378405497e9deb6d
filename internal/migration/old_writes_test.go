package migration

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
)

// newNewOnlySimulation returns a network in new-only with v2 complete, after 6 policies.
func newNewOnlySimulation(t *testing.T, serverCount int) *simulation {
	s := newSimulation(t, 0, serverCount, 4, awaitComplete)
	s.upgradeAll()
	s.runUntilPhase(NewOnly, s.getRetention()+2*s.parameters.GetHorizon()+3*maxStepDelay)
	s.runFor(s.parameters.Dwell)
	return s
}

func (s *simulation) expectRefusal(kind policy.CommandKind, phrase string) {
	s.t.Helper()
	if _, err := s.governor.Execute(s.state, s.newObservation(), &policy.Command{Kind: kind}); err == nil || !strings.Contains(err.Error(), phrase) {
		s.t.Fatalf("command kind %d returned %v, expected an error with %q", kind, err, phrase)
	}
}

func TestOldClientsCauseStepsBackButNoV1Write(t *testing.T) {
	s := newNewOnlySimulation(t, 40)
	s.setVersion(s.clients, oldVersion)
	s.runFor(3 * s.parameters.GetHorizon())
	s.expectPolicies(7, "prefer-new read 1 required [2] complete [2]", "serve-both read 1 required [2] complete [2]")
	if status := s.getStatus(); status.OldWrites == nil || status.OldWrites.IsResumeNeeded || !strings.Contains(status.Format(), ResumeCommand) {
		t.Fatalf("expected stopped v1 writes, which need not resume:\n%s", status.Format())
	}
	s.setVersion(s.clients, newVersion)
	s.runUntilPhase(NewOnly, time.Minute)
	s.expectPolicies(9, "prefer-new read 1 required [2] complete [2]", "new-only read 2 required [2] complete [2]")
}

func TestStatusAsksForV1WritesLongBeforeV2IsShort(t *testing.T) {
	for serverCount, expectedCount := range map[int]int{100: 69, 40: 27, 20: 15, 12: 11} {
		s := newNewOnlySimulation(t, serverCount)
		upgradedCount := serverCount
		for ; !s.getStatus().OldWrites.IsResumeNeeded; upgradedCount-- {
			s.setVersion(s.servers[upgradedCount-1:upgradedCount], oldVersion)
			s.runFor(3 * time.Second)
		}
		if upgradedCount != expectedCount {
			t.Errorf("the status asks for the command at %d of %d servers, expected %d", upgradedCount, serverCount, expectedCount)
		}
		s.runFor(maxStepDelay)
		s.executeCommand(policy.CommandResumeOldWrites)
		if status := s.getStatus().OldWrites; status.IsResumeNeeded || !status.IsResuming {
			t.Errorf("after the command, the status is %+v", status)
		}
	}
}

func TestResumeCommandAppliesToOneStepBack(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.expectRefusal(policy.CommandResumeOldWrites, "have not stopped")
	s = newNewOnlySimulation(t, 40)
	s.expectRefusal(policy.CommandResumeOldWrites, "step-back")
	s.executeCommand(policy.CommandStepBack)
	s.executeCommand(policy.CommandResumeOldWrites)
	s.runFor(maxStepDelay)
	s.expectPolicies(7, "prefer-new read 1 required [2] complete [2]", "prefer-new read 1 required [1 2] complete [2]")
	if status := s.getStatus(); status.OldWrites != nil || status.Keyspaces[0].CompleteInSeconds == nil {
		t.Fatalf("expected v1 to be on its way to complete:\n%s", status.Format())
	}
	s.executeCommand(policy.CommandResume)
	s.runUntilPhase(NewOnly, s.parameters.GetHorizon()+s.getMaxStepDelay(NewOnly))
	s.executeCommand(policy.CommandStepBack)
	s.runFor(maxStepDelay)
	s.expectPolicies(12, "prefer-new read 1 required [2] complete [2]")
}

func TestNewOnlyIsReportedOnceEveryTimestampHasExpired(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.HeartbeatInterval, p.ClockTolerance = 10*time.Second, 10*time.Second })
	s.upgradeAll()
	for s.getLatestPolicy().Required.Contains(oldVersion) && s.now < time.Hour {
		s.runEpoch()
	}
	s.runFor(10 * time.Second)
	s.expectWaitingFor("every provider to learn that v1 writes have stopped")
	minDelay := s.parameters.GetTimestampLifetime() + s.parameters.ClockTolerance
	if delay := 10*time.Second + s.runUntilPhase(NewOnly, time.Minute); delay < minDelay {
		t.Errorf("the status said new-only %v after v1 writes stopped, expected at least %v", delay, minDelay)
	}
}

// The file has the epoch, the latest policy and the state that the release with format 1 wrote.
func TestStateOfFormat1Continues(t *testing.T) {
	content, err := os.ReadFile("testdata/format-1.txt")
	if err != nil {
		t.Fatal(err)
	}
	expectations := map[string]struct {
		phase    Phase
		policies []string
	}{
		"entering-new-only": {PreferNew, []string{"prefer-new read 2 required [2] complete [2]", "new-only read 2 required [2] complete [2]"}},
		"new-only":          {NewOnly, nil},
		"stepped-back":      {PreferNew, []string{"prefer-new read 1 required [1 2] complete [1 2]"}},
	}
	for line := range strings.Lines(string(content)) {
		var name string
		var epoch int64
		var encodedPolicy, state []byte
		latest := &policy.Policy{}
		if _, err := fmt.Sscanf(line, "%s %d %x %x", &name, &epoch, &encodedPolicy, &state); err != nil || codec.Decode(encodedPolicy, latest) != nil {
			t.Fatalf("cannot parse %q: %v", line, err)
		}
		s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.StartHeld = true })
		s.upgradeAll()
		s.runFor(time.Duration(epoch)*time.Millisecond - s.now)
		s.state, s.policies = state, []*policy.Policy{latest}
		if status := s.getStatus(); status.Phase != expectations[name].phase {
			t.Errorf("%s: expected %s:\n%s", name, expectations[name].phase, status.Format())
		}
		s.runFor(s.parameters.GetHorizon())
		s.expectPolicies(1, expectations[name].policies...)
		delete(expectations, name)
	}
	if len(expectations) > 0 {
		t.Errorf("the file lacks the states %v", expectations)
	}
}

// newSimulationAtLastGate returns a network in prefer-new whose last old servers have just been upgraded.
func newSimulationAtLastGate(t *testing.T) *simulation {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.Dwell = 3 * p.MembershipLease })
	s.upgradeAll()
	s.setVersion(s.servers[:8], oldVersion)
	s.runUntilPhase(PreferNew, time.Hour)
	s.runFor(s.parameters.Dwell)
	s.upgradeAll()
	return s
}

func TestV1WritesStopAsTheDwellEnds(t *testing.T) {
	s := newSimulationAtLastGate(t)
	for !s.getStatus().IsStoppingOldWrites {
		if s.now > time.Hour || !s.getLatestPolicy().Required.Contains(oldVersion) {
			t.Fatalf("the step has not begun after %v, and the policy is %+v", s.now, s.getLatestPolicy())
		}
		s.runEpoch()
	}
	if s.runFor(s.parameters.ReadingInterval); s.getLatestPolicy().Required.Contains(oldVersion) {
		t.Errorf("one reading after the dwell, the policy is %+v, expected one without v1 writes", s.getLatestPolicy())
	}
}

func TestHoldInTheLastLeaseOfTheDwellRestoresTheMarkOfV1(t *testing.T) {
	s := newSimulationAtLastGate(t)
	for s.now < time.Hour && s.getLatestPolicy().Complete.Contains(oldVersion) {
		s.runEpoch()
	}
	s.executeCommand(policy.CommandHold)
	s.runFor(3 * s.parameters.MembershipLease)
	s.expectPolicies(2, "prefer-new read 1 required [1 2] complete []", "prefer-new read 1 required [1 2] complete [1]")
}
