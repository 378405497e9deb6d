package migration

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

// planInput is all that the safety of a policy depends on.
type planInput struct {
	now view.Epoch
	// horizon is how long installed policies must require v2 before its mark is set. v1 needs oldFillHorizonCount.
	horizon time.Duration
	// noticeDuration is how long after a policy's installation the timestamps of earlier ones can last.
	noticeDuration time.Duration
	// latest is the latest committed policy, which has the rules of phase.
	latest      *policy.Policy
	phase       Phase
	isInstalled bool
	// isEnforced is as in policy.Observation.
	isEnforced bool
	// isStopDue means that v1 writes are to stop in PreferNew, ahead of the step to NewOnly.
	isStopDue bool
	// isStopImminent means that it will be due once a policy that is issued now is installed.
	isStopImminent bool
	// awaitsComplete means that v2 must be complete before old readers are refused.
	awaitsComplete bool
	// canConfirmNew means that v2 has at least F+3 members.
	canConfirmNew bool
	// shortageEnd, unless it is 0, is when v2 last regained those before this leader's term.
	shortageEnd view.Epoch
	// isNewProven means that a pass which began after the timer of v2 expired has converted all of v1.
	isNewProven bool
	// isFillPending means that no pass since the timer of v1 expired has found v2 free of pending fills.
	isFillPending bool
}

// isOldStopped reports whether the latest policy has providers skip v1.
func (input *planInput) isOldStopped() bool { return !input.latest.Required.Contains(oldVersion) }

// getRequired returns the keyspaces that a step to phase ends by requiring, unless
// an operator resumes v1 writes.
func (input *planInput) getRequired(phase Phase) keyspace.Versions {
	if input.isOldStopped() {
		return NewOnly.getRequired()
	}
	return phase.getRequired()
}

// policyTimer measures how long installed policies have met one condition.
type policyTimer struct {
	isRunning bool
	deadline  view.Epoch
}

// update stops the timer unless the latest policy meets the condition, and starts
// it for duration once such a policy is installed.
func (t *policyTimer) update(input *planInput, isMet bool, duration time.Duration) {
	if !isMet {
		*t = policyTimer{}
	} else if input.isInstalled && !t.isRunning {
		*t = policyTimer{isRunning: true, deadline: input.now + view.Epoch(duration.Milliseconds())}
	}
}

func (t *policyTimer) hasExpired(now view.Epoch) bool { return t.isRunning && now >= t.deadline }

// Code implements codec.Value.
func (t *policyTimer) Code(c *codec.Codec) {
	c.Flags(&t.isRunning)
	codec.Uint(c, &t.deadline)
}

// expiredTimer is a timer whose condition has held since the network began.
var expiredTimer = policyTimer{isRunning: true}

// oldFillHorizonCount is the horizons until v1 is complete again: one for providers to fill it, and one
// for the v2 leases of ids that are withdrawn during that fill, which v1 never gets.
const oldFillHorizonCount = 2

// planner chooses policies. It is safe for every sequence of target phases, so
// no gate or command can cause a wrong answer. See journal/phase-rules.md.
type planner struct {
	// timers expire when their keyspaces hold every stored record.
	timers [newVersion]policyTimer
	// noticeTimer expires when no provider can send a multihash to v1, wherever it is.
	noticeTimer policyTimer
	// isResumeRequested means that an operator has allowed the next policy to resume v1 writes.
	isResumeRequested bool
}

// newPlanner returns the planner of the genesis policy, under which v1 is complete.
func newPlanner() planner {
	var p planner
	*p.getTimer(oldVersion) = expiredTimer
	return p
}

// newNewOnlyStart returns the policy that replaces genesis in a network that starts
// in new-only, and its planner. No server may have had a lease under genesis.
func newNewOnlyStart() (*policy.Policy, planner) {
	only, p := NewOnly.getRequired(), planner{noticeTimer: expiredTimer}
	*p.getTimer(newVersion) = expiredTimer
	return &policy.Policy{Sequence: 1, MinReadVersion: newVersion, Required: only, Complete: only, Populated: only, Extension: []byte(NewOnly.String())}, p
}

func (p *planner) getTimer(version keyspace.Version) *policyTimer { return &p.timers[version-1] }

// updateTimers must see every policy, and every membership list since input.shortageEnd was found.
func (p *planner) updateTimers(input *planInput) {
	// A record counts as stored by what its phase requires, even while the phase's
	// first policy requires more.
	required := input.latest.Required & input.getRequired(input.phase)
	p.getTimer(oldVersion).update(input, required.Contains(oldVersion), oldFillHorizonCount*input.horizon)
	// Below F+3 members, the holders of v2 records may have left for good, unless no
	// other keyspace has ever had records.
	hasHolders := input.canConfirmNew || !input.latest.Populated.Contains(oldVersion)
	p.getTimer(newVersion).update(input, required.Contains(newVersion) && hasHolders, input.horizon)
	// An earlier leader may have run the old software, which has no planner.
	if timer := p.getTimer(newVersion); timer.isRunning && input.shortageEnd > 0 && input.latest.Populated.Contains(oldVersion) {
		timer.deadline = max(timer.deadline, input.shortageEnd+view.Epoch(input.horizon.Milliseconds()))
	}
	p.noticeTimer.update(input, input.isOldStopped(), input.noticeDuration)
}

// getEligibleKeyspaces returns the keyspaces that may be marked complete.
func (p *planner) getEligibleKeyspaces(input *planInput) keyspace.Versions {
	var eligible keyspace.Versions
	for version := oldVersion; version <= newVersion; version++ {
		if p.getTimer(version).hasExpired(input.now) {
			eligible |= keyspace.NewVersions(version)
		}
	}
	// The timer speaks only for stored records. A provider that cannot reach v2 has
	// unconfirmed ones, which readers find in v1 until the mark is set.
	if !input.isNewProven && !input.latest.Complete.Contains(newVersion) {
		eligible &^= keyspace.NewVersions(newVersion)
	}
	if input.isFillPending {
		eligible &^= keyspace.NewVersions(oldVersion)
	}
	return eligible
}

// getReportedPhase returns the name for the rules of phase while the installed policy
// requires installedRequired of every provider. Only a network that hides new multihashes is in new-only.
func (p *planner) getReportedPhase(phase Phase, installedRequired keyspace.Versions, now view.Epoch) Phase {
	if phase == NewOnly && (installedRequired.Contains(oldVersion) || !p.noticeTimer.hasExpired(now)) {
		phase = PreferNew
	}
	if phase == PreferNew && !installedRequired.Contains(newVersion) {
		phase = ServeBoth
	}
	return phase
}

// planPolicy returns the successor of input.latest on the way to target, or nil
// if none is due. It must follow updateTimers with the same input, and the planner
// must be committed with its result.
func (p *planner) planPolicy(input *planInput, target Phase) *policy.Policy {
	p.isResumeRequested = p.isResumeRequested && target < NewOnly && !input.isStopDue
	if !input.isInstalled {
		return nil
	}
	latest, phase := input.latest, input.phase
	if target < phase {
		phase--
	} else if target > phase && input.canConfirmNew {
		phase++
	}
	goal := input.getRequired(phase)
	if input.isStopDue && phase == PreferNew && input.canConfirmNew {
		goal = NewOnly.getRequired()
	}
	// Statuses name the installed policy, so v1 writes resume only after a step back.
	if p.isResumeRequested && input.phase < NewOnly {
		goal, p.isResumeRequested = phase.getRequired(), false
	}
	// Readers use the marks of latest until its successor is installed, so the
	// successor must require those keyspaces even if it clears their marks.
	required := goal | latest.Complete
	if !input.canConfirmNew {
		required |= latest.Required & keyspace.NewVersions(oldVersion)
	} else if !latest.Required.ContainsAll(required) { // statuses show latest until the successor is enforced
		required |= latest.Required
	}
	// A write to v1 alone can follow the last pass, so v2 is complete only once such records have expired.
	if !input.isOldStopped() && !required.Contains(oldVersion) && (input.awaitsComplete || !latest.Complete.Contains(newVersion)) {
		*p.getTimer(newVersion) = policyTimer{}
	}
	complete := goal & p.getEligibleKeyspaces(input)
	if input.isStopImminent && phase == PreferNew && input.canConfirmNew { // v1 writes can stop only after readers have lost its mark
		complete &^= keyspace.NewVersions(oldVersion)
	}
	reported := phase
	if phase == NewOnly { // GetPhase needs the name of any other
		reported = max(p.getReportedPhase(phase, latest.Required, input.now), PreferNew)
	}
	latestReported, _ := GetReportedPhase(latest) // input.phase comes from the same text
	if phase == input.phase && reported == latestReported && required == latest.Required && complete == latest.Complete {
		return nil
	}
	return &policy.Policy{
		Sequence:       latest.Sequence + 1,
		MinReadVersion: phase.getMinReadVersion(),
		Required:       required,
		Complete:       complete,
		Populated:      latest.Populated | required,
		Extension:      []byte(reported.String()),
	}
}
