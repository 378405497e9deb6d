package checker

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// keyspaceSet is a bit set of keyspaces.
type keyspaceSet uint8

const (
	onlyV1        keyspaceSet = 1 << history.V1
	onlyV2        keyspaceSet = 1 << history.V2
	bothKeyspaces             = onlyV1 | onlyV2
)

var keyspaces = [...]history.Version{history.V1, history.V2}

func (s keyspaceSet) contains(keyspace history.Version) bool { return s&(1<<keyspace) != 0 }

var phaseDefinitions = map[history.Phase]struct {
	rank     int
	required keyspaceSet
}{
	history.ServeBoth: {0, onlyV1},
	history.PreferNew: {1, bothKeyspaces},
	history.NewOnly:   {2, onlyV2},
}

type policy struct {
	*history.PolicyIssued
	issued interval // when it may have been issued
	// inForce is when some peer may act on it: from its issue until a later
	// policy is installed.
	inForce  interval
	rank     int
	required keyspaceSet
	// private is true if new peers must send no multihash under the policy.
	private bool
	// unaware caches the result of findUnawarePeers, or is nil.
	unaware map[history.Peer]intervalSet
}

func (p *policy) refusesOldReaders() bool { return p.Phase == history.NewOnly }

func (p *policy) servesOldReaders() bool { return !p.refusesOldReaders() }

func (p *policy) permitsMultihash() bool { return !p.private && !p.V1Stopped }

// policyView summarizes the policies that could be in force during a span.
type policyView struct {
	maybeNewOnly, surelyNewOnly   bool
	maybeRequired, surelyRequired keyspaceSet
	surelyPrivate                 bool
}

type adoptionSample struct {
	interval
	share float64
}

type command struct {
	at   history.Time
	name history.Command
	id   int
}

// migrationIndex holds the timelines of policies, adoption and operator commands.
type migrationIndex struct {
	policies []policy // sorted by sequence
	adoption []adoptionSample
	commands []command
}

func buildMigrationIndex(events []history.Event, header history.Header, report *Report) *migrationIndex {
	index := &migrationIndex{}
	var installs []*history.Event
	for i := range events {
		switch event := &events[i]; {
		case event.PolicyIssued != nil:
			index.addPolicy(event.Time, event.PolicyIssued, report)
		case event.PolicyInstalled != nil:
			installs = append(installs, event)
		case event.Adoption != nil:
			if count := len(index.adoption); count > 0 {
				index.adoption[count-1].end = event.Time
			}
			share := min(event.Adoption.ServerShare, event.Adoption.ClientShare)
			index.adoption = append(index.adoption, adoptionSample{interval{event.Time, farFuture}, share})
		case event.Operator != nil:
			index.commands = append(index.commands, command{event.Time, event.Operator.Command, event.Operator.ID})
		}
	}
	if len(index.policies) == 0 {
		report.addProblem("the history has no policy")
	}
	slices.SortFunc(index.policies, func(a, b policy) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for i := range index.policies {
		current := &index.policies[i]
		current.issued = current.issued.widen(header.RecorderUncertainty)
		if i == 0 {
			current.inForce.start = farPast
		}
		for _, install := range installs {
			if install.PolicyInstalled.Sequence > current.Sequence {
				current.inForce.end = min(current.inForce.end, install.Time)
			}
		}
		// The policy that enters new-only still has v1 written; the next drops it.
		current.private = current.V2Complete &&
			(current.V1Stopped || current.Phase == history.NewOnly && (i == 0 || index.policies[i-1].Phase == history.NewOnly))
	}
	return index
}

func (m *migrationIndex) addPolicy(at history.Time, issued *history.PolicyIssued, report *Report) {
	definition, known := phaseDefinitions[issued.Phase]
	if !known {
		report.addProblem("policy %d has the unknown phase %q", issued.Sequence, issued.Phase)
		return
	}
	if slices.ContainsFunc(m.policies, func(p policy) bool { return p.Sequence == issued.Sequence }) {
		return
	}
	if issued.V1Stopped {
		definition.required = onlyV2
	}
	earliest := at - issued.ObservationDelay
	m.policies = append(m.policies, policy{PolicyIssued: issued, issued: interval{earliest, at},
		inForce: interval{earliest, farFuture}, rank: definition.rank, required: definition.required})
}

// viewPolicies summarizes the policies that could be in force during span. The
// caller widens span by the recorder uncertainty.
func (m *migrationIndex) viewPolicies(span interval) policyView {
	view := policyView{surelyNewOnly: true, surelyRequired: bothKeyspaces, surelyPrivate: true}
	for i := range m.policies {
		if p := &m.policies[i]; p.inForce.overlaps(span) {
			newOnly := p.refusesOldReaders()
			view.maybeNewOnly = view.maybeNewOnly || newOnly
			view.surelyNewOnly = view.surelyNewOnly && newOnly
			view.maybeRequired |= p.required
			view.surelyRequired &= p.required
			view.surelyPrivate = view.surelyPrivate && p.private
		}
	}
	if view.maybeRequired == 0 { // no policy is known
		return policyView{}
	}
	return view
}

// hasStepBack reports whether a step back may have been issued during span.
func (m *migrationIndex) hasStepBack(span interval) bool {
	for i := 1; i < len(m.policies); i++ {
		if m.policies[i].rank < m.policies[i-1].rank && m.policies[i].issued.overlaps(span) {
			return true
		}
	}
	return false
}

// findLastCommand returns when name was last given at or before at, or farPast.
func (m *migrationIndex) findLastCommand(name history.Command, at history.Time) history.Time {
	for _, given := range slices.Backward(m.commands) {
		if given.name == name && given.at <= at {
			return given.at
		}
	}
	return farPast
}

// findAdoptionBelow returns when true adoption was below share.
func (m *migrationIndex) findAdoptionBelow(share float64) intervalSet {
	var below []interval
	for _, sample := range m.adoption {
		if sample.share < share {
			below = append(below, sample.interval)
		}
	}
	return newIntervalSet(below)
}
