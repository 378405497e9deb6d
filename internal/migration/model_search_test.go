package migration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var hasLargeBounds = flag.Bool("model.large", false, "explore the phase model within bounds that take a minute and gigabytes")

// searchResult has a violation and a shortest trace to it, if there is one.
type searchResult struct {
	stateCount int
	policies   map[modelPolicy]bool
	violation  string
	trace      []string
}

func (t *transition) String() string {
	latest := t.state.policies[t.state.latestIndex]
	return fmt.Sprintf("%s (%d); latest policy %d: %s, required %v, complete %v",
		t.action, t.argument, t.state.latestIndex, latest.phase, latest.required.List(), latest.complete.List())
}

// searchExhaustively visits every reachable state in breadth-first order.
func (m *model) searchExhaustively() searchResult {
	states, parents := []modelState{m.newInitialState()}, []int32{-1}
	visited := map[modelState]struct{}{states[0]: {}}
	result := searchResult{policies: map[modelPolicy]bool{}}
	var transitions []transition
	for index := 0; index < len(states); index++ {
		s := &states[index]
		result.stateCount++
		result.policies[s.policies[s.latestIndex]] = true
		if result.violation = m.findViolation(s); result.violation != "" {
			for ; index > 0; index = int(parents[index]) {
				transitions = m.appendTransitions(transitions[:0], &states[parents[index]])
				step := slices.IndexFunc(transitions, func(t transition) bool { return t.state == states[index] })
				result.trace = slices.Insert(result.trace, 0, transitions[step].String())
			}
			break
		}
		transitions = m.appendTransitions(transitions[:0], s)
		for i := range transitions {
			if _, isVisited := visited[transitions[i].state]; !isVisited {
				visited[transitions[i].state] = struct{}{}
				states, parents = append(states, transitions[i].state), append(parents, int32(index))
			}
		}
	}
	return result
}

// searchRandomly takes stepCount uniformly chosen transitions.
func (m *model) searchRandomly(random *rand.Rand, stepCount int) (result searchResult) {
	s := m.newInitialState()
	var transitions, path []transition
	for ; result.stateCount < stepCount && result.violation == ""; result.stateCount++ {
		transitions = m.appendTransitions(transitions[:0], &s)
		path = append(path, transitions[random.IntN(len(transitions))])
		s = path[len(path)-1].state
		result.violation = m.findViolation(&s)
	}
	for i := 0; i < len(path) && result.violation != ""; i++ {
		result.trace = append(result.trace, path[i].String())
	}
	return result
}

func (r searchResult) String() string {
	return fmt.Sprintf("%s after %d steps and %d states:\n%s", r.violation, len(r.trace), r.stateCount, strings.Join(r.trace, "\n"))
}

func TestModelHasNoViolationWithinBounds(t *testing.T) {
	t.Parallel()
	models := []model{
		{lifetimeTicks: 2, graceTicks: 1, policyCount: 2},
		{lifetimeTicks: 1, graceTicks: 1, policyCount: 3},
		{lifetimeTicks: 2, graceTicks: 0, policyCount: 2, hasRenewals: true, isReduced: true},
		{lifetimeTicks: 2, graceTicks: 1, policyCount: 2, startsNewOnly: true},
		{lifetimeTicks: 2, graceTicks: 1, policyCount: 2, awaitsComplete: true},
	}
	if *hasLargeBounds {
		models = []model{
			{lifetimeTicks: 2, graceTicks: 1, policyCount: 4},
			{lifetimeTicks: 2, graceTicks: 0, policyCount: 2, hasRenewals: true},
			{lifetimeTicks: 2, graceTicks: 0, policyCount: 3, hasRenewals: true, isReduced: true},
		}
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) {
			t.Parallel()
			result := m.searchExhaustively()
			if result.violation != "" {
				t.Fatal(result)
			}
			t.Logf("%d states, %d policies", result.stateCount, len(result.policies))
			// journal/phase-rules.md lists them. Fewer means that the search misses steps.
			if expected := map[bool]int{false: 19, true: 21}[m.startsNewOnly]; !m.isReduced && len(result.policies) != expected {
				t.Errorf("reached %d distinct policies, expected %d: %v", len(result.policies), expected, result.policies)
			}
		})
	}
}

func searchRandomModels(removedRule rule) searchResult {
	const runCount, stepCount = 1000, 500
	for seed := range uint64(runCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := model{
			lifetimeTicks: int8(2 + random.IntN(8)), graceTicks: int8(random.IntN(6)),
			policyCount: maxModelPolicyCount, hasRenewals: true, removedRule: removedRule,
		}
		if result := m.searchRandomly(random, stepCount); result.violation != "" {
			return result
		}
	}
	return searchResult{}
}

func TestModelHasNoViolationInRandomExecutions(t *testing.T) {
	t.Parallel()
	if result := searchRandomModels(""); result.violation != "" {
		t.Error(result)
	}
	if result := searchRandomModels(ruleClearBeforeSkip); result.violation == "" {
		t.Errorf("the random search found no violation without the rule %q", ruleClearBeforeSkip)
	}
}

func TestModelFindsViolationWithoutEachRule(t *testing.T) {
	t.Parallel()
	for _, removedRule := range []rule{
		ruleClearBeforeSkip, ruleAwaitInstalled, ruleTimerFromInstall, ruleHorizonHasGrace, ruleContinuousTimer,
		ruleTimerNeedsMembers, rulePopulated, ruleServeOnStepBack, ruleLeaveNeedsOther, ruleLeaveNeedsNoMark,
		ruleWriteSequence, ruleReadSequence, ruleAbsenceNeedsLease, ruleBridgeRelaysPolicy, ruleRefusalNeedsReply,
		ruleAdoptDropsWrites, ruleAdoptDropsAbsences, ruleExpiryDuringLookup,
		ruleResumeNeedsCommand, ruleCommandLapses, ruleResumeAfterStepBack, ruleStoppedIsIncomplete,
		ruleReportAfterNotice, ruleNoticeCoversRequest, ruleNoticeCoversGrace,
	} {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			m := model{lifetimeTicks: 2, graceTicks: 1, policyCount: 4, removedRule: removedRule}
			if removedRule == ruleAdoptDropsAbsences || removedRule == ruleExpiryDuringLookup {
				m.graceTicks, m.policyCount, m.hasRenewals, m.isReduced = 0, 3, true, true
			}
			if removedRule == ruleBridgeRelaysPolicy {
				m.graceTicks, m.policyCount, m.isReduced = 0, 3, true
			}
			result := m.searchExhaustively()
			if result.violation == "" {
				t.Fatalf("no violation in %d states", result.stateCount)
			}
			t.Log(result)
		})
	}
}
