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
	// horizon is how long installed policies must require a keyspace before its mark is set.
	horizon time.Duration
	// latest is the latest committed policy, which names phase.
	latest      *policy.Policy
	phase       Phase
	isInstalled bool
	// canConfirmNew means that v2 has at least F+3 members.
	canConfirmNew bool
}

// markTimer measures how long installed policies have required one keyspace.
type markTimer struct {
	isRunning bool
	// deadline is the epoch from which the keyspace is complete.
	deadline view.Epoch
}

// planner chooses policies. It is safe for every sequence of target phases, so
// no gate or command can cause a wrong answer. See journal/phase-rules.md.
type planner struct {
	timers [newVersion]markTimer
}

// newPlanner returns the planner of the genesis policy, under which v1 is complete.
func newPlanner() planner {
	var p planner
	p.getTimer(oldVersion).isRunning = true
	return p
}

func (p *planner) getTimer(version keyspace.Version) *markTimer { return &p.timers[version-1] }

// Code implements codec.Value.
func (p *planner) Code(c *codec.Codec) {
	for i := range p.timers {
		c.Flags(&p.timers[i].isRunning)
		codec.Uint(c, &p.timers[i].deadline)
	}
}

// updateTimers must see every policy and every membership list.
func (p *planner) updateTimers(input *planInput) {
	for version := oldVersion; version <= newVersion; version++ {
		timer := p.getTimer(version)
		// Below F+3 members, the holders of v2 records may have left for good.
		// And a record counts as stored by what its phase requires, even while the
		// phase's first policy requires more.
		mayLackRecords := !(input.latest.Required & input.phase.getRequired()).Contains(version) || version == newVersion && !input.canConfirmNew
		if mayLackRecords {
			*timer = markTimer{}
		} else if input.isInstalled && !timer.isRunning {
			*timer = markTimer{isRunning: true, deadline: input.now + view.Epoch(input.horizon.Milliseconds())}
		}
	}
}

// getEligibleKeyspaces returns the keyspaces that may be marked complete at now.
func (p *planner) getEligibleKeyspaces(now view.Epoch) keyspace.Versions {
	var eligible keyspace.Versions
	for version := oldVersion; version <= newVersion; version++ {
		if timer := p.getTimer(version); timer.isRunning && now >= timer.deadline {
			eligible |= keyspace.NewVersions(version)
		}
	}
	return eligible
}

// planPolicy returns the successor of input.latest on the way to target, or nil
// if none is due. It must follow updateTimers with the same input.
func (p *planner) planPolicy(input *planInput, target Phase) *policy.Policy {
	if !input.isInstalled {
		return nil
	}
	latest, phase := input.latest, input.phase
	if target < phase {
		phase--
	} else if target > phase && input.canConfirmNew {
		phase++
	}
	// Readers use the marks of latest until its successor is installed, so the
	// successor must require those keyspaces even if it clears their marks.
	required := phase.getRequired() | latest.Complete
	if !input.canConfirmNew {
		required |= latest.Required & keyspace.NewVersions(oldVersion)
	}
	complete := phase.getRequired() & p.getEligibleKeyspaces(input.now)
	if phase == input.phase && required == latest.Required && complete == latest.Complete {
		return nil
	}
	return &policy.Policy{
		Sequence:       latest.Sequence + 1,
		MinReadVersion: phase.getMinReadVersion(),
		Required:       required,
		Complete:       complete,
		Populated:      latest.Populated | required,
		Extension:      []byte(phase.String()),
	}
}
