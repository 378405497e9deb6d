package quorum

import (
	"math/bits"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// maxEnumeratedCount is the largest replica set whose pairs of subsets are enumerated.
const maxEnumeratedCount = 10

// forEachRules calls check with every valid F and every size of a replica set.
func forEachRules(check func(r Rules, replicaCount int)) {
	for faultCount := range MaxFaultCount + 1 {
		for replicaCount := range keyspace.ReplicaCount + 1 {
			check(Rules{FaultCount: faultCount}, replicaCount)
		}
	}
}

// listSubsets returns the bitmaps of all subsets with size of count servers.
func listSubsets(count, size int) (subsets []uint) {
	for subset := range uint(1) << count {
		if bits.OnesCount(subset) == size {
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

// alwaysIntersect reports whether any firstSize of count servers share one with any secondSize.
func alwaysIntersect(count, firstSize, secondSize int) bool { return firstSize+secondSize > count }

func TestIntersectionFormulaMatchesEnumeration(t *testing.T) {
	for count := range maxEnumeratedCount + 1 {
		for firstSize := range count + 1 {
			for secondSize := range count + 1 {
				expected, seconds := true, listSubsets(count, secondSize)
				for _, first := range listSubsets(count, firstSize) {
					for _, second := range seconds {
						expected = expected && first&second != 0
					}
				}
				if actual := alwaysIntersect(count, firstSize, secondSize); actual != expected {
					t.Errorf("alwaysIntersect(%d, %d, %d) = %v, expected %v", count, firstSize, secondSize, actual, expected)
				}
			}
		}
	}
}

func TestDefaultSizes(t *testing.T) {
	r := Rules{FaultCount: 5}
	actual := [...]int{r.GetWriteQuorum(20), r.GetAbsenceQuorum(20), r.GetSourceQuorum(), r.GetStrayQuorum(), r.GetMinMemberCount()}
	if expected := [...]int{15, 18, 6, 6, 8}; actual != expected {
		t.Errorf("the write, absence, source and stray quorums and the minimum member count are %v, expected %v", actual, expected)
	}
}

func TestConfirmedWriteIsStoredAndIntersectsEveryReadQuorum(t *testing.T) {
	forEachRules(func(r Rules, replicaCount int) {
		for count := range replicaCount + 1 {
			if r.IsConfirmed(replicaCount, count, count) && (count < MinHolderCount ||
				!alwaysIntersect(replicaCount, count, r.GetSourceQuorum()) || !alwaysIntersect(replicaCount, count, r.GetAbsenceQuorum(replicaCount))) {
				t.Errorf("%+v: %d of %d acknowledgements confirm a write that is not stored or that a quorum can miss", r, count, replicaCount)
			}
		}
	})
}

func TestWriteToleratesExactlyFaultCountFailures(t *testing.T) {
	forEachRules(func(r Rules, replicaCount int) {
		count := replicaCount - r.FaultCount
		if r.IsConfirmed(replicaCount, count, count) != (replicaCount >= r.GetMinMemberCount()) || r.IsConfirmed(replicaCount, count-1, replicaCount) {
			t.Errorf("%+v: the write quorum of %d replicas is not %d", r, replicaCount, count)
		}
	})
}

func TestAbsenceQuorumIsTheSmallestThatFindsEveryStoredRecord(t *testing.T) {
	forEachRules(func(r Rules, replicaCount int) {
		isSafe := func(size int) bool {
			return alwaysIntersect(replicaCount, size, MinHolderCount) && alwaysIntersect(replicaCount, size, r.GetWriteQuorum(replicaCount))
		}
		if size := r.GetAbsenceQuorum(replicaCount); !isSafe(size) || isSafe(size-1) {
			t.Errorf("%+v: the absence quorum of %d replicas is %d, which is unsafe or not minimal", r, replicaCount, size)
		}
	})
}

// A reader has a view of which removedCount replicas have lost their leases. At most
// so many settled servers have been promoted into the writer's replica set since.
func TestSettledAcknowledgementsReachReadersOfAnOlderView(t *testing.T) {
	forEachRules(func(r Rules, replicaCount int) {
		for settledCount := range replicaCount + 1 {
			for removedCount := 0; replicaCount-removedCount >= r.GetAbsenceQuorum(replicaCount); removedCount++ {
				if r.IsConfirmed(replicaCount, replicaCount, settledCount) &&
					!alwaysIntersect(replicaCount-removedCount, r.GetAbsenceQuorum(replicaCount), settledCount-removedCount) {
					t.Errorf("%+v: a reader of %d replicas, %d of them removed, can miss %d settled holders", r, replicaCount, removedCount, settledCount)
				}
			}
		}
	})
}

func TestStrayQuorumIsStoredAndIntersectsEveryAbsenceQuorum(t *testing.T) {
	forEachRules(func(r Rules, replicaCount int) {
		if size := r.GetStrayQuorum(); size < MinHolderCount || !alwaysIntersect(replicaCount, size, r.GetAbsenceQuorum(replicaCount)) {
			t.Errorf("%+v: the stray quorum %d is unsafe among %d replicas", r, size, replicaCount)
		}
	})
}
