package migration

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
)

// expectPolicies compares the policies from firstSequence on.
func (s *simulation) expectPolicies(firstSequence int, expected ...string) {
	s.t.Helper()
	var actual []string
	for _, p := range s.policies[firstSequence:] {
		actual = append(actual, fmt.Sprintf("%s read %d required %v complete %v", p.Extension, p.MinReadVersion, p.Required.List(), p.Complete.List()))
	}
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("policies are\n%q, expected\n%q", actual, expected)
	}
}

func awaitComplete(parameters *config.Parameters) { parameters.AwaitComplete = true }

func TestPoliciesOfAMigrationAndTwoStepsBack(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, awaitComplete)
	horizon := s.parameters.GetHorizon()
	s.upgradeAll()
	s.runUntilPhase(PreferNew, s.getRetention()+maxStepDelay)
	s.runFor(horizon)
	s.expectPolicies(1, "prefer-new read 1 required [1 2] complete [1]")
	s.expectWaitingFor("v2 to hold every stored record")
	s.runFor(30 * time.Second)
	s.expectWaitingFor("the records that only v1 has to expire")
	s.runFor(horizon)
	s.expectPolicies(2,
		"prefer-new read 1 required [1 2] complete [1 2]",
		"prefer-new read 1 required [1 2] complete [2]",
		"prefer-new read 1 required [2] complete []",
		"prefer-new read 1 required [2] complete [2]",
		"new-only read 2 required [2] complete [2]")

	s.executeCommand(policy.CommandStepBack)
	s.executeCommand(policy.CommandStepBack)
	s.executeCommand(policy.CommandResumeOldWrites)
	s.runFor(2*horizon + s.parameters.GetLeaseBound())
	s.expectPolicies(7,
		"prefer-new read 1 required [2] complete [2]",
		"serve-both read 1 required [1 2] complete []",
		"serve-both read 1 required [1] complete []")
	s.runFor(maxStepDelay)
	s.expectPolicies(10, "serve-both read 1 required [1] complete [1]")
}

// No policy has let a provider skip v1, so its mark returns.
func TestReversalBeforeV1WritesStopRestoresTheMark(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.upgradeAll()
	for len(s.policies) < 3 && s.now < time.Minute {
		s.runEpoch()
	}
	if status := s.getStatus(); status.Phase != PreferNew || status.PendingPhase == nil || *status.PendingPhase != NewOnly {
		t.Fatalf("expected a pending step to new-only:\n%s", status.Format())
	}
	s.executeCommand(policy.CommandHold)
	s.runFor(maxStepDelay)
	s.expectPolicies(2, "prefer-new read 1 required [1 2] complete []", "prefer-new read 1 required [1 2] complete [1]")
}

func TestStepBackWhileV1WritesStopLeadsToServeBoth(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.upgradeAll()
	for s.getStatus().OldWrites == nil && s.now < 2*time.Minute {
		s.runEpoch()
	}
	s.expectRefusal(policy.CommandResumeOldWrites, "migration hold")
	s.executeCommand(policy.CommandStepBack)
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth, PreferNew, ServeBoth)
}

func TestPlannerKeepsV1WhileV2HasTooFewMembers(t *testing.T) {
	both := keyspace.NewVersions(oldVersion, newVersion)
	for _, phase := range []Phase{PreferNew, NewOnly} {
		p, input := newPlanner(), &planInput{latest: &policy.Policy{Required: both, Populated: both}, phase: phase, isInstalled: true}
		if next := p.planPolicy(input, NewOnly); next != nil && (next.Required != both || newModelPolicy(next).phase != phase) {
			t.Errorf("from %s without v2 members, the planner issued %+v", phase, next)
		}
	}
}

func TestHoldStopsStepsInBothDirections(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.StartHeld = true })
	s.upgradeAll()
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth)
	s.expectWaitingFor("wayfern migration resume")
	s.executeCommand(policy.CommandResume)
	s.runUntilPhase(PreferNew, maxStepDelay)

	s.executeCommand(policy.CommandHold)
	s.setVersion(s.clients, oldVersion)
	s.runFor(2 * time.Minute)
	s.expectPhases(ServeBoth, PreferNew)
	if status := s.getStatus(); !status.Held || !status.Keyspaces[1].Complete {
		t.Fatalf("expected a hold during which v2 becomes complete:\n%s", status.Format())
	}
	s.executeCommand(policy.CommandResume)
	s.runUntilPhase(ServeBoth, maxStepDelay)
}

func TestStepBackHoldsThePhase(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.upgradeAll()
	s.runUntilPhase(NewOnly, s.getRetention()+maxStepDelay+s.getMaxStepDelay(NewOnly))
	s.executeCommand(policy.CommandStepBack)
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth, PreferNew, NewOnly, PreferNew)
	s.executeCommand(policy.CommandResume)
	s.runUntilPhase(NewOnly, maxStepDelay)
}

func TestStepBackDuringAnAutomaticStepBackOnlyHolds(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.upgradeAll()
	s.runUntilPhase(NewOnly, s.getRetention()+maxStepDelay+s.getMaxStepDelay(NewOnly))
	s.setVersion(s.clients, oldVersion)
	for deadline := s.now + 2*time.Minute; s.getStatus().PendingPhase == nil && s.now < deadline; {
		s.runEpoch()
	}
	if status := s.getStatus(); status.Phase != NewOnly || status.PendingPhase == nil {
		t.Fatalf("expected a pending step back from new-only:\n%s", status.Format())
	}
	s.executeCommand(policy.CommandStepBack)
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth, PreferNew, NewOnly, PreferNew)
}

func TestInvalidInputIsRejected(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	for _, kind := range []policy.CommandKind{policy.CommandStepBack, policy.CommandWaive, 99} {
		if _, err := s.governor.Execute(s.state, s.newObservation(), &policy.Command{Kind: kind}); err == nil {
			t.Errorf("Execute accepted command kind %d in serve-both", kind)
		}
	}
	laterFormat := append([]byte{stateFormatVersion + 1}, s.state[1:]...)
	for _, state := range [][]byte{laterFormat, s.state[:len(s.state)-1]} {
		if _, _, err := s.governor.Advance(state, s.newObservation()); err == nil {
			t.Errorf("Advance accepted the state %x", state)
		}
	}
	observation := s.newObservation()
	observation.Policy = &policy.Policy{Extension: []byte("newer-only")}
	if _, _, err := s.governor.Advance(s.state, observation); err == nil {
		t.Error("Advance accepted a policy with an unknown phase")
	}
}

func TestStateChangesOnlyAtReadings(t *testing.T) {
	const epochCount = 400
	s := newSimulation(t, 0, 40, 4)
	changeCount := 0
	for range epochCount {
		previous := s.state
		if s.runEpoch(); !bytes.Equal(previous, s.state) {
			changeCount++
		}
	}
	if expected := int(epochCount * s.parameters.EpochInterval / s.parameters.ReadingInterval); changeCount != expected || len(s.state) > 1024 {
		t.Errorf("the state changed %d times and has %d bytes, expected %d times and at most 1024", changeCount, len(s.state), expected)
	}
}

func TestStatusFormat(t *testing.T) {
	s := newSimulation(t, 0, 40, 0)
	s.setVersion(s.servers[:30], newVersion)
	s.runUntilPhase(PreferNew, maxStepDelay+routing.GetRejoinBound(&s.parameters))
	const expected = `Phase:       prefer-new
Servers:     75.0% upgraded (30 of 40, 0 suspected or silent)
Clients:     none online
Lookups:     none
Adoption:    75.0%
Next gate:   new-only at 95.0% for 3s (0s so far)
Step back:   serve-both below 70.0% for 3s (0s so far)
Keyspace v1: required, complete
Keyspace v2: required, complete in 1m30s
Waiting for: more servers to upgrade: 75.0% have, and new-only needs 95.0%
`
	if actual := s.getStatus().Format(); actual != expected {
		t.Errorf("Format returned\n%s\nexpected\n%s", actual, expected)
	}
}

func TestCountdownsAdvanceBetweenProductionReadings(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { *p = config.NewProductionParameters() })
	s.upgradeAll()
	s.runFor(10 * time.Minute)
	for range 12 {
		before := s.getStatus()
		s.runFor(10 * time.Second)
		after := s.getStatus()
		if elapsed := after.NextGate.ElapsedSeconds - before.NextGate.ElapsedSeconds; elapsed < 9 || elapsed > 11 || after.WaitingFor == before.WaitingFor {
			t.Fatalf("in 10 s the gate advanced by %g s, from %q to %q", elapsed, before.WaitingFor, after.WaitingFor)
		}
	}
}
