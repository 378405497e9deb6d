package quorum

import (
	"flag"
	"fmt"
	"math/bits"
	"testing"

	"github.com/wayfern/wayfern/internal/view"
)

var modelDepth = flag.Int("model-depth", 3, "the steps after the write in each history of the model; at least one for each holder")

// The model is one key among servers that are numbered by their distance from it. Its
// replica set is the first modelReplicaCount listed servers.
const (
	modelServerCount  = 12
	modelReplicaCount = 6
	maxModelEpoch     = 10
)

var modelRules = Rules{FaultCount: 2}

// servers is a bitmap of servers.
type servers uint16

func (s servers) has(server int) bool { return s>>server&1 == 1 }

func (s servers) count() int { return bits.OnesCount16(uint16(s)) }

// modelState is a history of the key and of its one record, which is written in epoch 1.
type modelState struct {
	epoch view.Epoch
	// replicas and incarnations have an element for each epoch.
	replicas     [maxModelEpoch]servers
	incarnations [maxModelEpoch][modelServerCount]uint8
	listed       servers
	// pastListed has listed for each epoch.
	pastListed [maxModelEpoch]servers
	// covered has a bitmap of epochs for each server.
	covered [modelServerCount]uint16
	holders servers
	// isConfirmed means that the record had a write quorum. Otherwise it had 3 holders.
	isConfirmed bool
	// carriers has, for each epoch, the replicas that held the record or had a gap since its write.
	carriers [maxModelEpoch]servers
	// isGivenUp means that the promises allow NOT_FOUND.
	isGivenUp bool
}

func (s *modelState) startEpoch() {
	s.epoch++
	s.incarnations[s.epoch] = s.incarnations[s.epoch-1]
}

func (s *modelState) selectReplicas() {
	var replicas servers
	for server := 0; server < modelServerCount && replicas.count() < modelReplicaCount; server++ {
		if s.listed.has(server) {
			replicas |= 1 << server
			s.covered[server] |= 1 << s.epoch
			if s.holders.has(server) || s.findSpanStart(server, s.epoch) > 1 {
				s.carriers[s.epoch] |= 1 << server
			}
		}
	}
	s.replicas[s.epoch], s.pastListed[s.epoch] = replicas, s.listed
	s.isGivenUp = s.isGivenUp || !s.isConfirmed && !s.hasListedCarriers()
}

func (s *modelState) findSpanStart(server int, epoch view.Epoch) view.Epoch {
	for epoch > 0 && s.covered[server]>>(epoch-1)&1 == 1 {
		epoch--
	}
	return epoch
}

func (s *modelState) isListed(server int, epoch view.Epoch) bool {
	return s.listed.has(server) && s.incarnations[epoch][server] == s.incarnations[s.epoch][server]
}

// findFirstListing returns the first epoch that listed the present incarnation of a listed server.
func (s *modelState) findFirstListing(server int) (epoch view.Epoch) {
	for !s.pastListed[epoch].has(server) || s.incarnations[epoch][server] != s.incarnations[s.epoch][server] {
		epoch++
	}
	return epoch
}

// selectAlwaysListed returns the servers that every epoch from first to last has listed.
func (s *modelState) selectAlwaysListed(first, last view.Epoch) servers {
	listed := ^servers(0)
	for _, past := range s.pastListed[first : last+1] {
		listed &= past
	}
	return listed
}

// selectDisplaced is roster's ListDisplaced for the view of epoch.
func (s *modelState) selectDisplaced(epoch view.Epoch) (displaced servers) {
	var firstEpoch view.Epoch
	survivors, removedCount := s.selectAlwaysListed(epoch, s.epoch), 0
	for server := range modelServerCount {
		switch {
		case !s.replicas[epoch].has(server):
		case !s.isListed(server, epoch):
			removedCount++
		case survivors.has(server):
			firstEpoch = max(firstEpoch, s.findFirstListing(server))
		}
	}
	stable := s.selectAlwaysListed(firstEpoch, epoch)
	for server := 0; server < modelServerCount && removedCount > SpareCount; server++ {
		if (s.listed &^ s.replicas[epoch]).has(server) && s.findFirstListing(server) <= epoch && (stable&(1<<server-1)).count() < modelReplicaCount {
			displaced |= 1 << server
		}
	}
	return displaced
}

func selectWitnesses(witnesses *[modelServerCount]Witness, selected servers) (list []*Witness) {
	for server := range witnesses {
		if selected.has(server) {
			list = append(list, &witnesses[server])
		}
	}
	return list
}

// newEvidence returns a read that the servers in reachable have answered.
func (s *modelState) newEvidence(reachable servers) (*Evidence, *[modelServerCount]Witness) {
	evidence, witnesses := &Evidence{Rules: modelRules}, &[modelServerCount]Witness{}
	for server := range witnesses {
		if s.replicas[s.epoch].has(server) {
			evidence.Replicas = append(evidence.Replicas, &witnesses[server])
		}
		witnesses[server].Incarnation, witnesses[server].IsRead = uint64(s.incarnations[s.epoch][server]), reachable.has(server)
		for last := range s.epoch + 1 {
			if !reachable.has(server) || s.covered[server]>>last&3 != 1 {
				continue
			}
			first := s.findSpanStart(server, last)
			span := Span{First: first, Last: last, IsFull: first > 0 && s.replicas[first-1].count() == modelReplicaCount}
			for source := 0; source < modelServerCount && span.First > 0; source++ {
				if past := span.First - 1; s.replicas[past].has(source) {
					span.Sources = append(span.Sources, Source{&witnesses[source], uint64(s.incarnations[past][source]), s.isListed(source, past)})
				}
			}
			if first > 0 {
				span.Displaced = selectWitnesses(witnesses, s.selectDisplaced(first-1))
			}
			witnesses[server].Spans = append(witnesses[server].Spans, span)
		}
	}
	return evidence, witnesses
}

func (s *modelState) hasAbsenceQuorum(reachable servers) bool {
	evidence, _ := s.newEvidence(reachable)
	return s.isAbsenceProven(evidence)
}

func (s *modelState) isAbsenceProven(evidence *Evidence) bool {
	count := 0
	for _, replica := range evidence.Replicas {
		if evidence.IsComplete(replica, s.epoch) {
			count++
		}
	}
	return count >= modelRules.GetAbsenceQuorum(len(evidence.Replicas))
}

// hasListedCarriers is false once all carriers of some epoch are presumed crashed.
func (s *modelState) hasListedCarriers() bool {
	for epoch := view.Epoch(1); epoch <= s.epoch; epoch++ {
		isAnyListed := false
		for server := range modelServerCount {
			isAnyListed = isAnyListed || s.carriers[epoch].has(server) && s.isListed(server, epoch)
		}
		if !isAnyListed {
			return false
		}
	}
	return true
}

func (s *modelState) toggleListing(server int) {
	s.startEpoch()
	s.listed ^= 1 << server
	s.selectReplicas()
}

// forEachSuccessor calls visit with the state after each possible step.
func (s *modelState) forEachSuccessor(visit func(step string, server int, next *modelState)) {
	for server := range modelServerCount {
		next := *s
		if next.toggleListing(server); next.replicas[next.epoch] != s.replicas[s.epoch] && next.listed.count() >= modelReplicaCount {
			visit("list or remove", server, &next)
		}
		if !s.replicas[s.epoch].has(server) {
			continue
		}
		next = *s
		next.startEpoch()
		next.incarnations[next.epoch][server]++
		next.covered[server], next.holders = 0, next.holders&^(1<<server)
		next.selectReplicas()
		visit("wipe", server, &next)
		if s.findSpanStart(server, s.epoch) > 0 {
			// A copy gets the record only if it cannot be completed without a holder.
			next = *s
			if evidence, witnesses := s.newEvidence(^s.holders | 1<<server); !evidence.IsComplete(&witnesses[server], s.epoch) {
				if evidence, witnesses = s.newEvidence(^servers(0)); !evidence.IsComplete(&witnesses[server], s.epoch) {
					continue
				}
				next.holders |= 1 << server
			}
			next.covered[server] = 2<<s.epoch - 1
			visit("copy", server, &next)
		}
	}
}

// searchModel returns the steps to a state that violates check, or nil.
func searchModel(s *modelState, depth int, check func(*modelState) bool) (steps []string) {
	if !check(s) {
		return []string{"violation"}
	}
	if depth > 0 {
		s.forEachSuccessor(func(step string, server int, next *modelState) {
			if steps == nil {
				if rest := searchModel(next, depth-1, check); rest != nil {
					steps = append([]string{fmt.Sprintf("%s %d", step, server)}, rest...)
				}
			}
		})
	}
	return steps
}

// newModelState has servers 3 to 11 listed, so that three can join and three can be promoted.
func newModelState(holders servers, isConfirmed bool) *modelState {
	s := &modelState{listed: 1<<modelServerCount - 1<<3, holders: holders, isConfirmed: isConfirmed}
	s.selectReplicas()
	s.startEpoch()
	s.selectReplicas()
	return s
}

// In each state every server that lacks the record answers, which is the worst case.
func TestModelHasNoAbsenceQuorumWithoutAHolder(t *testing.T) {
	for _, holderCount := range []int{MinHolderCount, modelRules.GetWriteQuorum(modelReplicaCount)} {
		t.Run(fmt.Sprintf("%d holders", holderCount), func(t *testing.T) {
			t.Parallel()
			stateCount := 0
			for _, subset := range listSubsets(modelReplicaCount, holderCount) {
				start := newModelState(servers(subset<<3), holderCount > MinHolderCount)
				if steps := searchModel(start, max(*modelDepth, holderCount), func(s *modelState) bool {
					stateCount++
					return s.isGivenUp || !s.hasAbsenceQuorum(^s.holders)
				}); steps != nil {
					t.Fatalf("a record on servers %012b is reported missing after %q", start.holders, steps)
				}
			}
			t.Logf("%d states", stateCount)
		})
	}
}

// hasAbsenceQuorumByReport is hasAbsenceQuorum if outsider is of another region, and
// each gap up to reportEpoch reports whether it was listed in that epoch.
func (s *modelState) hasAbsenceQuorumByReport(reachable servers, outsider int, reportEpoch view.Epoch) bool {
	viewEpoch := s.epoch
	for viewEpoch > 0 && (s.pastListed[viewEpoch]^s.pastListed[viewEpoch-1])&^(1<<outsider) == 0 && s.incarnations[viewEpoch] == s.incarnations[viewEpoch-1] {
		viewEpoch--
	}
	isRemoved := !s.pastListed[reportEpoch].has(outsider) && IsRemovalCurrent(reportEpoch, viewEpoch)
	evidence, witnesses := s.newEvidence(reachable)
	for _, witness := range witnesses {
		for _, span := range witness.Spans {
			for i := range span.Sources {
				if source := &span.Sources[i]; source.Witness == &witnesses[outsider] {
					source.IsListed = !isRemoved || reportEpoch < span.First
				}
			}
		}
	}
	return s.isAbsenceProven(evidence)
}

// A join displaces a holder into another region. It is removed, and returns after a server has learned that.
func TestModelHasNoAbsenceQuorumByAnOldRemoval(t *testing.T) {
	const joiner, outsider = 2, 3 + modelReplicaCount - 1
	for _, subset := range listSubsets(modelReplicaCount-1, MinHolderCount-1) {
		start := newModelState(servers(subset<<3|1<<outsider), false)
		for _, server := range []int{joiner, outsider, outsider} {
			start.toggleListing(server)
			if steps := searchModel(start, *modelDepth-1, func(s *modelState) bool {
				for reportEpoch := range s.epoch + 1 {
					if !s.isGivenUp && s.hasAbsenceQuorumByReport(^s.holders, outsider, reportEpoch) {
						return false
					}
				}
				return true
			}); steps != nil {
				t.Fatalf("a record on servers %012b is reported missing after epoch %d and %q", start.holders, start.epoch, steps)
			}
		}
	}
}

// Absence needs no copy, and no server that has been removed unless too few others cover an epoch.
func TestModelProvesAbsenceFromTheListedServers(t *testing.T) {
	if steps := searchModel(newModelState(0, false), *modelDepth, func(s *modelState) bool {
		for epoch := range s.epoch + 1 {
			survivorCount := 0
			for server := range modelServerCount {
				if s.replicas[epoch].has(server) && s.isListed(server, epoch) {
					survivorCount++
				}
			}
			if survivorCount < modelRules.GetSourceQuorum() {
				return true
			}
		}
		return s.hasAbsenceQuorum(s.listed)
	}); steps != nil {
		t.Errorf("the listed servers cannot prove absence after %q", steps)
	}
}
