package quorum

import (
	"math/bits"
	"testing"
)

const lossServerCount = 5

// lossState is a state of the model of staggered losses. Its sets have a bit for each server.
type lossState struct {
	holders, cutOff uint8
	// late is the servers for which the leader has begun to request spreads.
	late uint8
	// forgotten is the losses that can no longer become suspects.
	forgotten uint8
	// confirmed has, for each server, those for which it has confirmed a spread.
	confirmed [lossServerCount]uint8
	spreads   [lossServerCount]modelSpread
}

// modelSpread is a spread in progress, or zero.
type modelSpread struct {
	late, targets uint8
	hasRecord     bool
}

func (s lossState) getSuspects() (suspects uint8) {
	lost := s.cutOff &^ s.forgotten
	for server, isSelected := range SelectConcurrentLosses(lossServerCount, func(a, b int) bool {
		return lost>>a&(lost>>b)&1 == 1 && (s.confirmed[a]>>b|s.confirmed[b]>>a)&1 == 0
	}) {
		if isSelected {
			suspects |= 1 << server
		}
	}
	return suspects
}

// lossMutation removes one mechanism from the model.
type lossMutation struct{ acceptsOutdated, forgetsPending bool }

// getForgettable returns the losses, other than suspects, for which every remaining server has confirmed a spread.
func (s lossState) getForgettable(mutation lossMutation) uint8 {
	forgettable := s.late &^ s.getSuspects()
	for server, confirmed := range s.confirmed {
		if s.cutOff>>server&1 == 0 && !mutation.forgetsPending {
			forgettable &= confirmed
		}
	}
	return forgettable
}

func (s lossState) listSuccessors(mutation lossMutation) (successors []lossState) {
	for server := range lossServerCount {
		bit, spread, next := uint8(1)<<server, s.spreads[server], s
		if s.cutOff&bit != 0 {
			next.late |= bit
			successors = append(successors, next)
			continue
		}
		next.cutOff, next.spreads[server], next.forgotten = s.cutOff|bit, modelSpread{}, s.getForgettable(mutation)
		successors, next = append(successors, next), s
		switch {
		case spread.late == 0 && s.late != s.confirmed[server]:
			next.spreads[server] = modelSpread{late: s.late, hasRecord: s.holders&bit != 0}
			successors = append(successors, next)
		case bits.OnesCount8(spread.targets) == SpareCount:
			if next.spreads[server] = (modelSpread{}); spread.late == s.late || mutation.acceptsOutdated {
				next.confirmed[server] = spread.late
			}
			successors = append(successors, next)
		case spread.late != 0:
			for target := uint8(1); target < 1<<lossServerCount; target <<= 1 {
				if next = s; target&(bit|spread.targets|s.cutOff) == 0 {
					if next.spreads[server].targets |= target; spread.hasRecord {
						next.holders |= target
					}
					successors = append(successors, next)
				}
			}
		}
	}
	return successors
}

// findUnheldLoss returns a reachable state in which all holders are cut off and fewer than 3 are suspects.
func findUnheldLoss(mutation lossMutation) (lossState, bool) {
	pending, isSeen := []lossState{{holders: 1<<MinHolderCount - 1}}, map[lossState]bool{}
	for len(pending) > 0 {
		s := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if s.holders&^s.cutOff == 0 {
			if bits.OnesCount8(s.getSuspects()&s.holders) < MinHolderCount {
				return s, true
			}
			continue // a suspect is never forgotten
		}
		for _, next := range s.listSuccessors(mutation) {
			if !isSeen[next] {
				isSeen[next], pending = true, append(pending, next)
			}
		}
	}
	return lossState{}, false
}

func TestThreeHoldersAreSuspectsAfterEveryOrderOfLossesAndSpreads(t *testing.T) {
	if state, isFound := findUnheldLoss(lossMutation{}); isFound {
		t.Errorf("fewer than 3 holders are suspects in %+v", state)
	}
	if _, isFound := findUnheldLoss(lossMutation{forgetsPending: true}); !isFound {
		t.Error("the model has no violation if a loss is forgotten before its spreads are confirmed, expected one")
	}
	if _, isFound := findUnheldLoss(lossMutation{acceptsOutdated: true}); !isFound {
		t.Error("the model has no violation if a spread counts although another member became late during it, expected one")
	}
}
