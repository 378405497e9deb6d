package migration

import (
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

// This file models the phase rules around the real planner and the real methods
// of policy.Policy. It follows one record, and treats a keyspace as one register,
// because the membership rules make its write and absence quorums intersect.
//
// Servers are not enumerated. A leased server may have any policy from the
// installed one on. A cut-off server acknowledges writes under an older policy
// for graceTicks after the next one is installed. A caller may start with any of
// these or with the genesis policy, and adopt a later one at any moment, so a reply with a newer policy is an
// adoption followed by a reply. The target phase, whether v1 writes are to stop, and whether a pass has
// ended, may change before every policy.
//
// A timestamp of a new provider's policy lasts while that policy is acknowledged, and for
// checkTicks afterwards. A request that starts under it lasts for requestTicks.
//
// Times count down and policies are indexed from the oldest that still matters,
// so the state space is finite although executions are not.

// rule names a safety rule that a test can remove from the model.
type rule string

const (
	ruleClearBeforeSkip     rule = "a mark is cleared one policy before writes skip its keyspace"
	ruleAwaitInstalled      rule = "a policy follows only an installed one"
	ruleTimerFromInstall    rule = "the mark timer starts at installation"
	ruleHorizonHasGrace     rule = "the horizon includes the write grace"
	ruleContinuousTimer     rule = "the mark timer restarts after a policy that skips the keyspace"
	ruleTimerNeedsMembers   rule = "the mark timer restarts when v2 has too few members"
	rulePopulated           rule = "a keyspace stays populated"
	ruleServeOnStepBack     rule = "the first policy of a step back serves old readers"
	ruleLeaveNeedsOther     rule = "the last members leave only if another keyspace is complete"
	ruleLeaveNeedsNoMark    rule = "the last members leave only if their keyspace is not marked complete"
	ruleWriteSequence       rule = "an acknowledgement counts only up to the writer's policy"
	ruleReadSequence        rule = "an absence counts only up to the reader's policy"
	ruleAbsenceNeedsLease   rule = "an absence needs leased servers"
	ruleBridgeRelaysPolicy  rule = "a bridge replies with its newest policy"
	ruleRefusalNeedsReply   rule = "a reader asks servers before it reports a refusal"
	ruleAdoptDropsWrites    rule = "adopting a policy discards the confirmations so far"
	ruleAdoptDropsAbsences  rule = "adopting a policy discards the absences so far"
	ruleExpiryDuringLookup  rule = "a record that expired during the lookup is no absence"
	ruleResumeNeedsCommand  rule = "v1 writes resume only on a command"
	ruleCommandLapses       rule = "a return to new-only cancels the command"
	ruleResumeAfterStepBack rule = "v1 writes resume only after the step back is installed"
	ruleStoppedIsIncomplete rule = "v1 is not complete while its writes are stopped"
	ruleReportAfterNotice   rule = "new-only is reported only once providers' policy checks have lapsed"
	ruleNoticeCoversRequest rule = "new-only is reported only once providers' requests have timed out"
	ruleNoticeCoversGrace   rule = "new-only is reported only once the timestamps have outlasted the write grace"
)

const (
	maxModelPolicyCount      = 12
	checkTicks, requestTicks = 1, 1
)

// model is the bounds of an exploration.
type model struct {
	lifetimeTicks, graceTicks int8
	// policyCount bounds the policies in use at one time, not those of an execution.
	policyCount int8
	// hasRenewals allows writes after the first confirmed one, also during a lookup.
	hasRenewals bool
	// isReduced allows only old callers, and keeps v2's members once it has them.
	isReduced      bool
	startsNewOnly  bool
	awaitsComplete bool
	removedRule    rule
}

func (m *model) hasRule(r rule) bool { return m.removedRule != r }

type modelPolicy struct {
	phase, reportedPhase          Phase
	minReadVersion                keyspace.Version
	required, complete, populated keyspace.Versions
	// graceLeft counts down once the next policy is installed.
	graceLeft int8
}

var genesisModelPolicy = newModelPolicy(policy.NewGenesis())

func newModelPolicy(p *policy.Policy) modelPolicy {
	phase, err := GetPhase(p)
	if err != nil {
		panic(err)
	}
	reportedPhase, _ := GetReportedPhase(p)
	return modelPolicy{phase: phase, reportedPhase: reportedPhase, minReadVersion: p.MinReadVersion, required: p.Required, complete: p.Complete, populated: p.Populated}
}

func (p modelPolicy) getPolicy() *policy.Policy {
	return &policy.Policy{MinReadVersion: p.minReadVersion, Required: p.required, Complete: p.complete, Populated: p.populated, Extension: modelExtensions[p.reportedPhase]}
}

var modelExtensions = [...][]byte{[]byte(ServeBoth.String()), []byte(PreferNew.String()), []byte(NewOnly.String())}

// modelCall is a write or a lookup in progress, if version is not 0.
type modelCall struct {
	version keyspace.Version
	policy  modelPolicy
	// policyIndex is -1 if no server uses the policy any more.
	policyIndex int8
	// quorums is the keyspaces that confirmed the write or the absence.
	quorums keyspace.Versions
}

type newMembership uint8

const (
	membersPresent newMembership = iota
	// membersUnlisted means crashed or cut off: too few are listed, but they keep their records.
	membersUnlisted
	membersLeft
)

type modelState struct {
	policies                    [maxModelPolicyCount]modelPolicy
	installedIndex, latestIndex int8
	// timers has those of the keyspaces, and then the notice timer.
	timers [newVersion + 1]struct {
		isRunning bool
		ticksLeft int8
	}
	// isResumeRequested is the planner's, and hasResumeCommand what an operator has
	// really allowed since the last policy of new-only.
	isResumeRequested, hasResumeCommand bool
	membership                          newMembership
	// disclosureLeft is how long a multihash may be in flight under a policy that is no longer acknowledged.
	disclosureLeft int8
	// gapLeft is how long v2 lacks the coverage to prove absence after its members left.
	gapLeft int8

	// copyLeft is the remaining lifetime of the record in each keyspace, and
	// storedLeft that of its last confirmed write.
	copyLeft   [newVersion]int8
	storedLeft int8
	write      modelCall
	leaseLeft  int8

	// A lookup runs only while the record has been stored throughout it.
	lookup modelCall
	// lookupTicksLeft keeps a lookup shorter than the record lifetime.
	lookupTicksLeft int8
	// expired is the keyspaces whose copy expired during the lookup.
	expired keyspace.Versions
	// isStale means that the reader's policy was superseded before the lookup began.
	isStale bool
	// wrongAnswer describes how a lookup ended or a policy was issued, if that breaks an invariant.
	wrongAnswer wrongAnswer
}

type wrongAnswer uint8

const (
	wrongNotFound wrongAnswer = iota + 1
	wrongPhaseRefusal
	wrongStaleRefusal
	wrongResume
)

var wrongAnswerTexts = [...]string{
	wrongNotFound:     "a stored record is NOT_FOUND",
	wrongPhaseRefusal: "a reader is refused outside new-only",
	wrongStaleRefusal: "a reader that is not cut off is refused under a superseded policy",
	wrongResume:       "v1 writes resume without a command",
}

// transition is a successor state and the action that leads to it.
type transition struct {
	action   string
	argument int8
	state    modelState
}

func (m *model) newInitialState() modelState {
	s := modelState{membership: membersUnlisted}
	s.policies[0] = genesisModelPolicy
	s.setPlanner(newPlanner())
	if m.startsNewOnly {
		first, p := newNewOnlyStart()
		s.policies[0] = newModelPolicy(first)
		s.setPlanner(p)
	}
	return s
}

func (s *modelState) getPlanner() (p planner) {
	for i, timer := range [...]*policyTimer{&p.timers[0], &p.timers[1], &p.noticeTimer} {
		*timer = policyTimer{isRunning: s.timers[i].isRunning, deadline: view.Epoch(s.timers[i].ticksLeft)}
	}
	p.isResumeRequested = s.isResumeRequested
	return p
}

func (s *modelState) setPlanner(p planner) {
	for i, timer := range [...]policyTimer{p.timers[0], p.timers[1], p.noticeTimer} {
		s.timers[i].isRunning, s.timers[i].ticksLeft = timer.isRunning, int8(timer.deadline)
	}
	s.isResumeRequested = p.isResumeRequested
}

func (m *model) newPlanInput(s *modelState) *planInput {
	horizon, latest := m.lifetimeTicks, s.policies[s.latestIndex]
	if m.hasRule(ruleHorizonHasGrace) {
		horizon += m.graceTicks
	}
	noticeTicks := 0
	if m.hasRule(ruleNoticeCoversGrace) {
		noticeTicks += int(m.graceTicks) + 1
	}
	if m.hasRule(ruleReportAfterNotice) {
		noticeTicks += checkTicks
	}
	if m.hasRule(ruleNoticeCoversRequest) {
		noticeTicks += requestTicks
	}
	return &planInput{
		noticeDuration: time.Duration(noticeTicks) * time.Millisecond,
		horizon:        time.Duration(horizon) * time.Millisecond,
		latest:         latest.getPolicy(),
		phase:          latest.phase,
		isInstalled:    s.installedIndex == s.latestIndex,
		canConfirmNew:  s.membership == membersPresent,
	}
}

// updateTimers is what the governor does in every epoch.
func (m *model) updateTimers(s *modelState) {
	input, p := m.newPlanInput(s), s.getPlanner()
	input.isInstalled = input.isInstalled || !m.hasRule(ruleTimerFromInstall)
	input.canConfirmNew = input.canConfirmNew || !m.hasRule(ruleTimerNeedsMembers)
	p.updateTimers(input)
	if !m.hasRule(ruleContinuousTimer) {
		continued := s.getPlanner()
		input.latest.Required, input.phase = input.latest.Populated, PreferNew
		continued.updateTimers(input)
		p.timers = continued.timers
	}
	s.setPlanner(p)
}

// planPolicy returns the next policy, if any, and the planner that commits with it.
func (m *model) planPolicy(s *modelState, target Phase, isNewProven, isStopDue, isStopImminent bool) (*policy.Policy, planner) {
	input, p := m.newPlanInput(s), s.getPlanner()
	input.awaitsComplete = m.awaitsComplete
	input.isNewProven, input.isStopDue, input.isStopImminent = isNewProven, isStopDue, isStopImminent
	input.isInstalled = input.isInstalled || !m.hasRule(ruleAwaitInstalled)
	p.isResumeRequested = p.isResumeRequested || !m.hasRule(ruleResumeNeedsCommand) && input.isOldStopped()
	next := p.planPolicy(input, target)
	switch {
	case next == nil:
	case !m.hasRule(ruleClearBeforeSkip):
		next.Required &= input.getRequired(newModelPolicy(next).phase)
	case !m.hasRule(ruleCommandLapses):
		p.isResumeRequested = s.isResumeRequested && !next.Required.Contains(oldVersion)
	case !m.hasRule(ruleResumeAfterStepBack) && p.isResumeRequested:
		next.Required, p.isResumeRequested = next.Required|keyspace.NewVersions(oldVersion), false
	case !m.hasRule(ruleStoppedIsIncomplete) && input.isOldStopped() && newModelPolicy(next).phase < NewOnly && !next.Required.Contains(oldVersion):
		next.Complete |= keyspace.NewVersions(oldVersion)
	case !m.hasRule(rulePopulated):
		next.Populated = next.Required
	}
	return next, p
}

// appendTransitions appends every successor of s.
func (m *model) appendTransitions(transitions []transition, s *modelState) []transition {
	add := func(action string, argument int8, apply func(next *modelState)) {
		transitions = append(transitions, transition{action, argument, *s})
		next := &transitions[len(transitions)-1].state
		apply(next)
		if next.dropOldPolicies() {
			m.updateTimers(next)
		}
	}
	add("tick", 0, (*modelState).tick)
	m.addCoordinatorActions(s, add)
	m.addMembershipActions(s, add)
	m.addWriteActions(s, add)
	m.addLookupActions(s, add)
	return transitions
}

type addAction func(action string, argument int8, apply func(next *modelState))

func (s *modelState) tick() {
	for version := oldVersion; version <= newVersion; version++ {
		if s.copyLeft[version-1] == 1 && s.lookup.version != 0 {
			s.expired |= keyspace.NewVersions(version)
		}
	}
	for _, ticks := range []*int8{&s.timers[0].ticksLeft, &s.timers[1].ticksLeft, &s.timers[2].ticksLeft, &s.copyLeft[0], &s.copyLeft[1], &s.storedLeft, &s.leaseLeft, &s.gapLeft, &s.disclosureLeft, &s.lookupTicksLeft} {
		*ticks = max(0, *ticks-1)
	}
	for i := range s.installedIndex {
		s.policies[i].graceLeft--
	}
	if s.leaseLeft == 0 {
		s.write = modelCall{}
	}
	if s.storedLeft == 0 || s.lookupTicksLeft == 0 {
		s.endLookup()
	}
}

func (s *modelState) endLookup() {
	s.lookup, s.lookupTicksLeft, s.expired, s.isStale = modelCall{}, 0, 0, false
}

// dropOldPolicies reports whether some policy is no longer acknowledged.
func (s *modelState) dropOldPolicies() (isDropped bool) {
	for ; s.policies[0].graceLeft < 0; isDropped = true {
		if s.policies[0].required.Contains(oldVersion) && !s.policies[1].required.Contains(oldVersion) {
			s.disclosureLeft = checkTicks + requestTicks
		}
		copy(s.policies[:], s.policies[1:])
		s.policies[maxModelPolicyCount-1] = modelPolicy{}
		s.installedIndex--
		s.latestIndex--
		for _, call := range []*modelCall{&s.write, &s.lookup} {
			if call.version != 0 {
				call.policyIndex = max(-1, call.policyIndex-1)
			}
		}
	}
	return isDropped
}

func (m *model) addCoordinatorActions(s *modelState, add addAction) {
	if s.installedIndex < s.latestIndex {
		add("install", 0, func(next *modelState) {
			next.policies[next.installedIndex].graceLeft = m.graceTicks
			next.installedIndex++
			m.updateTimers(next)
		})
	}
	isStopped := !s.policies[s.latestIndex].required.Contains(oldVersion)
	if isStopped && !s.hasResumeCommand {
		add("an operator resumes v1 writes", 0, func(next *modelState) { next.isResumeRequested, next.hasResumeCommand = true, true })
	}
	for choice := Phase(0); choice < 2*(NewOnly+3) && s.latestIndex+1 < m.policyCount; choice++ {
		target, isNewProven := choice/2, choice%2 == 0
		isStopDue, isStopImminent := target == NewOnly+1, target > NewOnly
		if isStopImminent {
			target = PreferNew
		}
		if planned, p := m.planPolicy(s, target, isNewProven, isStopDue, isStopImminent); planned != nil {
			add("issue a policy toward "+phaseNames[target], 0, func(next *modelState) {
				isOldWritten := planned.Required.Contains(oldVersion)
				if isStopped && isOldWritten && !s.hasResumeCommand {
					next.wrongAnswer = wrongResume
				}
				next.hasResumeCommand = s.hasResumeCommand && !isOldWritten && planned.MinReadVersion == oldVersion
				next.setPlanner(p)
				next.latestIndex++
				issued := newModelPolicy(planned)
				if !m.hasRule(ruleServeOnStepBack) {
					issued.minReadVersion = max(issued.minReadVersion, s.policies[s.latestIndex].minReadVersion)
				}
				next.policies[next.latestIndex] = issued
				m.updateTimers(next)
			})
		}
	}
}

func (m *model) addMembershipActions(s *modelState, add addAction) {
	addChange := func(action string, membership newMembership) {
		add(action, 0, func(next *modelState) {
			if next.membership = membership; membership == membersLeft {
				next.copyLeft[newVersion-1], next.gapLeft = 0, m.lifetimeTicks+m.graceTicks
				next.expired &^= keyspace.NewVersions(newVersion)
			}
			m.updateTimers(next)
		})
	}
	if s.membership != membersPresent {
		addChange("v2 reaches F+3 members", membersPresent)
		return
	}
	if m.isReduced {
		return
	}
	addChange("v2 members are cut off", membersUnlisted)
	installed, latest := s.policies[s.installedIndex], s.policies[s.latestIndex]
	if (latest.complete.Contains(oldVersion) || !m.hasRule(ruleLeaveNeedsOther)) &&
		(!(installed.complete | latest.complete).Contains(newVersion) || !m.hasRule(ruleLeaveNeedsNoMark)) {
		addChange("the last v2 members leave", membersLeft)
	}
}

// addCallActions starts the call that getCall selects, or lets it adopt a policy.
func (m *model) addCallActions(s *modelState, add addAction, name string, getCall func(*modelState) *modelCall,
	dropsQuorums bool, start func(*modelState),
) {
	call, maxVersion := *getCall(s), newVersion
	if m.isReduced {
		maxVersion = oldVersion
	}
	for index := int8(-1); index <= s.latestIndex; index++ {
		adopted := genesisModelPolicy
		if index >= 0 {
			adopted = s.policies[index]
			adopted.graceLeft = 0
		}
		for version := oldVersion; version <= maxVersion && call.version == 0; version++ {
			add(versionNames[version]+name+" starts with policy", index, func(next *modelState) {
				*getCall(next) = modelCall{version: version, policy: adopted, policyIndex: index}
				start(next)
			})
		}
		if call.version != 0 && index > call.policyIndex {
			add(name+" adopts policy", index, func(next *modelState) {
				nextCall := getCall(next)
				if nextCall.policy, nextCall.policyIndex = adopted, index; dropsQuorums {
					nextCall.quorums = 0
				}
				next.isStale = next.isStale && (nextCall != &next.lookup || index < s.installedIndex)
			})
		}
	}
}

var versionNames = [...]string{oldVersion: "old ", newVersion: "new "}

// ignoresSequence reports whether call counts a reply in a keyspace whatever
// the policy of the servers behind it.
func (m *model) ignoresSequence(call *modelCall, version keyspace.Version, sequenceRule rule) bool {
	return !m.hasRule(sequenceRule) || version > call.version && !m.hasRule(ruleBridgeRelaysPolicy)
}

func (m *model) addWriteActions(s *modelState, add addAction) {
	if s.storedLeft > 0 && !m.hasRenewals {
		return
	}
	m.addCallActions(s, add, "write", func(s *modelState) *modelCall { return &s.write },
		m.hasRule(ruleAdoptDropsWrites), func(next *modelState) { next.leaseLeft = m.lifetimeTicks })
	if s.write.version == 0 {
		return
	}
	p := s.write.policy.getPolicy()
	for version := oldVersion; version <= newVersion; version++ {
		if p.GetWriteKeyspaces(s.write.version).Contains(version) && !s.write.quorums.Contains(version) &&
			(version == oldVersion || s.membership != membersLeft) &&
			(s.write.policyIndex >= 0 || m.ignoresSequence(&s.write, version, ruleWriteSequence)) {
			add("write is confirmed in keyspace", int8(version), func(next *modelState) {
				next.write.quorums |= keyspace.NewVersions(version)
				next.copyLeft[version-1] = s.leaseLeft
			})
		}
	}
	if s.write.quorums.ContainsAll(p.Required) {
		add("write ends STORED", 0, func(next *modelState) { next.storedLeft, next.write, next.leaseLeft = s.leaseLeft, modelCall{}, 0 })
	}
}

func (m *model) addLookupActions(s *modelState, add addAction) {
	if s.storedLeft == 0 {
		return
	}
	m.addCallActions(s, add, "lookup", func(s *modelState) *modelCall { return &s.lookup },
		m.hasRule(ruleAdoptDropsAbsences), func(next *modelState) {
			next.isStale, next.lookupTicksLeft = next.lookup.policyIndex < s.installedIndex, m.lifetimeTicks
		})
	if s.lookup.version == 0 {
		return
	}
	add("lookup ends FOUND or UNAVAILABLE", 0, (*modelState).endLookup)
	isCurrent, p := s.lookup.policyIndex >= s.installedIndex, s.lookup.policy.getPolicy()
	addWrongAnswer := func(action string, answer wrongAnswer) {
		add(action, 0, func(next *modelState) { next.wrongAnswer = answer })
	}
	switch {
	case p.MinReadVersion <= s.lookup.version:
		if p.ProvesAbsence(s.lookup.quorums) {
			addWrongAnswer("lookup ends NOT_FOUND", wrongNotFound)
		}
	case s.lookup.policy.phase != NewOnly:
		addWrongAnswer("lookup ends VERSION_REFUSED", wrongPhaseRefusal)
	// A refusal needs the reply of a leased server, which counts only if isCurrent.
	case s.isStale && (isCurrent || !m.hasRule(ruleRefusalNeedsReply)):
		addWrongAnswer("lookup ends VERSION_REFUSED", wrongStaleRefusal)
	}
	for version := oldVersion; version <= newVersion; version++ {
		isAbsent := s.copyLeft[version-1] == 0 && (!s.expired.Contains(version) || !m.hasRule(ruleExpiryDuringLookup))
		isCounted := isCurrent || m.ignoresSequence(&s.lookup, version, ruleReadSequence) ||
			s.lookup.policyIndex >= 0 && !m.hasRule(ruleAbsenceNeedsLease)
		if isAbsent && isCounted && p.GetReadKeyspaces(s.lookup.version).Contains(version) &&
			(version == oldVersion || s.membership != membersLeft && s.gapLeft == 0) {
			add("lookup gets an absence quorum in keyspace", int8(version), func(next *modelState) {
				next.lookup.quorums |= keyspace.NewVersions(version)
			})
		}
	}
}

// isMultihashSent reports whether any new provider may be sending a multihash in s.
func (m *model) isMultihashSent(s *modelState) bool {
	for _, p := range s.policies[:s.latestIndex+1] {
		if p.getPolicy().GetWriteKeyspaces(newVersion).Contains(oldVersion) {
			return true
		}
	}
	return s.disclosureLeft > 0
}

// findViolation returns the invariant that s breaks, or "".
func (m *model) findViolation(s *modelState) string {
	installed, p := s.policies[s.installedIndex], s.getPlanner()
	isReported := p.getReportedPhase(installed.phase, installed.required, 0) == NewOnly
	if (isReported || installed.reportedPhase == NewOnly || s.policies[s.latestIndex].reportedPhase == NewOnly) && m.isMultihashSent(s) {
		return "a provider writes v1 while a status says new-only"
	}
	if s.storedLeft == 0 {
		return wrongAnswerTexts[s.wrongAnswer]
	}
	for _, current := range s.policies[s.installedIndex : s.latestIndex+1] {
		for reader := current.minReadVersion; reader <= newVersion; reader++ {
			read := current.getPolicy().GetReadKeyspaces(reader)
			if (s.copyLeft[0] == 0 || !read.Contains(oldVersion)) && (s.copyLeft[1] == 0 || !read.Contains(newVersion)) {
				return "a stored record is unreachable for a served reader"
			}
		}
	}
	return wrongAnswerTexts[s.wrongAnswer]
}
