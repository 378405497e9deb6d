package quorum

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// Three holders are safe to overlook if they are all presumed crashed, and cannot be
// overlooked if they are all replicas. A key is held if any other three could be its holders.
func TestKeyIsHeldExactlyIfAnAbsenceQuorumCouldOmitALiveHolder(t *testing.T) {
	const lossCount = 5
	all := keyspace.FullSet()
	crashed, replica, elsewhere := Loss{Keys: all}, Loss{Keys: all, IsListed: true, ReplicaKeys: all}, Loss{IsSuspect: true}
	states := []Loss{crashed, replica, elsewhere, {Keys: all, IsSuspect: true}, {Keys: all, IsListed: true}}
	var visit func(losses []Loss)
	visit = func(losses []Loss) {
		if len(losses) < lossCount {
			for _, state := range states {
				visit(append(losses, state))
			}
			return
		}
		expected := false
		for _, holders := range listSubsets(lossCount, MinHolderCount) {
			counts := map[Loss]int{}
			for index, loss := range losses {
				counts[loss] += int(holders >> index & 1)
			}
			expected = expected || counts[elsewhere] == 0 && counts[crashed] < MinHolderCount && counts[replica] < MinHolderCount
		}
		if isHeld := !SelectHeld(losses).IsEmpty(); isHeld != expected {
			t.Fatalf("the key is held: %t, expected %t for %+v", isHeld, expected, losses)
		}
	}
	visit(nil)
}

func TestTwoDisksOfOneServerCountAsOneHolder(t *testing.T) {
	all := keyspace.FullSet()
	losses := []Loss{{Keys: all, IsSuspect: true}, {Keys: all}, {Keys: all, DuplicateKeys: all}}
	if !SelectHeld(losses).IsEmpty() {
		t.Error("2 servers hold keys, expected none")
	}
	if SelectHeld(append(losses, Loss{Keys: all})) != all {
		t.Error("3 servers do not hold all keys")
	}
}
