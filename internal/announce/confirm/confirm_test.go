package confirm

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
)

func newTally(holderCount, acknowledgedCount, settledCount int) (tally Tally) {
	for index := range holderCount {
		tally.Add(index < acknowledgedCount, index < settledCount)
	}
	return tally
}

// visitTallies passes every tally that the replicas of every small view can produce.
func visitTallies(visit func(Rule, Tally)) {
	for faultCount := 0; faultCount <= quorum.MaxFaultCount; faultCount++ {
		for memberCount := range keyspace.ReplicaCount + 3 {
			replicaCount := min(memberCount, keyspace.ReplicaCount)
			for _, suspectCount := range []int{0, 1, 5, 6, 30} {
				for acknowledgedCount := 0; acknowledgedCount <= replicaCount; acknowledgedCount++ {
					for settledCount := 0; settledCount <= acknowledgedCount; settledCount++ {
						visit(Rule{quorum.Rules{FaultCount: faultCount}, memberCount, suspectCount}, newTally(replicaCount, acknowledgedCount, settledCount))
					}
				}
			}
		}
	}
}

func TestConfirmationsSatisfyTheInvariants(t *testing.T) {
	visitTallies(func(rule Rule, tally Tally) {
		if !rule.IsConfirmed(tally) {
			return
		}
		replicaCount, faultCount := min(rule.MemberCount, keyspace.ReplicaCount), rule.Quorums.FaultCount
		beforeSplit, larger := Rule{rule.Quorums, rule.MemberCount + rule.SuspectCount, 0}, tally
		larger.Add(false, false)
		for invariant, isSatisfied := range map[string]bool{
			"at most F replicas lack the record":       replicaCount-tally.acknowledgedCount <= faultCount,
			"every absence quorum includes a holder":   rule.Quorums.GetAbsenceQuorum(replicaCount)+tally.acknowledgedCount > replicaCount,
			"3 holders are settled":                    tally.settledCount >= quorum.MinHolderCount,
			"a split does not lower the quorum":        beforeSplit.IsConfirmed(tally),
			"a further reply revokes no confirmation":  rule.IsConfirmed(larger),
			"a view with members is needed":            rule.MemberCount > 0,
			"an extension reaches 3 confirmed holders": !rule.IsExtended(tally) || tally.acknowledgedCount-faultCount >= quorum.MinHolderCount,
		} {
			if !isSatisfied {
				t.Fatalf("%+v confirms %+v, expected that %s", rule, tally, invariant)
			}
		}
	})
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		name                      string
		memberCount, suspectCount int
		tally                     Tally
		isConfirmed, isExtended   bool
	}{
		{"all but F replicas", 40, 0, newTally(15, 15, 3), true, true},
		{"holders without an acknowledgement", 40, 0, newTally(20, 14, 14), false, false},
		{"2 settled servers", 40, 0, newTally(20, 20, 2), false, false},
		{"the smallest keyspace", 8, 0, newTally(3, 3, 3), true, false},
		{"a keyspace below F+3 members", 7, 0, newTally(7, 7, 7), false, false},
		{"one side of a split", 10, 10, newTally(10, 10, 10), false, false},
		{"F suspects", 10, 5, newTally(10, 10, 10), true, true},
		{"F refusals", 20, 0, newTally(20, 20, 20).SubtractRefusals(5), true, true},
		{"F+1 refusals", 20, 0, newTally(20, 20, 20).SubtractRefusals(6), false, false},
		{"no view", 0, 0, newTally(20, 20, 20), false, false},
	} {
		rule := Rule{quorum.Rules{FaultCount: 5}, test.memberCount, test.suspectCount}
		if isConfirmed, isExtended := rule.IsConfirmed(test.tally), rule.IsExtended(test.tally); isConfirmed != test.isConfirmed || isExtended != test.isExtended {
			t.Errorf("%s: IsConfirmed = %t and IsExtended = %t, expected %t and %t", test.name, isConfirmed, isExtended, test.isConfirmed, test.isExtended)
		}
	}
}

func TestOnlyAllServersOfASmallKeyspaceStandForAQuorum(t *testing.T) {
	reachedCount := 0
	visitTallies(func(rule Rule, tally Tally) {
		if !rule.HasReachedAll(tally) {
			return
		}
		if reachedCount++; tally.acknowledgedCount == 0 || tally.acknowledgedCount < rule.MemberCount+rule.SuspectCount || rule.IsConfirmed(tally) {
			t.Fatalf("%+v has reached all under %+v, expected that only if every server has acknowledged and there is no quorum", tally, rule)
		}
	})
	if reachedCount == 0 {
		t.Error("no tally has reached all servers")
	}
}
