package filtermodel

import (
	"flag"
	"fmt"
	"testing"
)

var scheduleCount = flag.Int("schedules", 0, "run this many schedules for each configuration and mutation, and log how many fail")

var (
	// smallRules has few replicas and no slack, so rare interleavings occur often.
	smallRules      = Rules{ReplicaCount: 7, FaultCount: 2, AbsenceQuorum: 4}
	productionRules = Rules{ReplicaCount: 20, FaultCount: 5, AbsenceQuorum: 18}
)

func TestDesignHasNoViolation(t *testing.T) {
	t.Parallel()
	for rules, defaultCount := range map[Rules]int{
		smallRules:      400,
		productionRules: 60,
		{ReplicaCount: 20, FaultCount: 5, AbsenceQuorum: 12}: 60,
	} {
		t.Run(fmt.Sprintf("%d of %d", rules.AbsenceQuorum, rules.ReplicaCount), func(t *testing.T) {
			t.Parallel()
			var total Counts
			for seed := range uint64(max(*scheduleCount, defaultCount)) {
				violation, counts := Run(rules, seed)
				if total.Add(counts); violation != nil {
					t.Errorf("seed %d: %v", seed, violation)
				}
			}
			if t.Logf("%+v", total); min(total.UnlistedCount, total.ConfirmedCount, total.WithdrawnCount) == 0 {
				t.Error("some property was never at stake")
			}
		})
	}
}

func TestEachMutationBreaksItsProperty(t *testing.T) {
	t.Parallel()
	const maxScheduleCount = 3000
	for property, mutations := range map[Property][]Mutation{
		FalseAbsence: {
			NoIntent, SmallIntentQuorum, NoSettledQuorum, RefreshWithoutIntent, NoFencing, SmallSourceQuorum,
			RestoreKeepsCoverage, ShrinkingAbsenceQuorum, NoMembershipLease, FullFilterDropsEntries, CopyOmitsSaturation,
			QuotaRefusesEntries, NoEntryMargin, ConversionKeepsDeadline, SharedDeadlines, DeadlineFromOwnUpgrade,
			FilterFromLocalRecords, NoRestartWait, UnboundedIntent, FullPullOmitsOne, FullPullCountsNewDisk,
			ReplicaCountsAsCopier, PullOmitsLostDisks, NoSuspension, GapEndsAfterRetention,
		},
		EarlyEnd:      {UncheckedAcknowledgement, CopyOverwritesDeadline, DormantClaimVouches, ReusedSerial},
		RevivedRecord: {WithdrawalNeedsClaim, CopyOmitsWithdrawals, RestoredCatalogRenews},
	} {
		for _, mutation := range mutations {
			t.Run(string(mutation), func(t *testing.T) {
				t.Parallel()
				rules, failureCount, seed := smallRules, 0, 0
				for rules.Mutation = mutation; seed < *scheduleCount || failureCount == 0 && seed < maxScheduleCount; seed++ {
					if violation, _ := Run(rules, uint64(seed)); violation != nil && violation.Property == property {
						failureCount++
					}
				}
				if t.Logf("%s in %d of %d schedules", property, failureCount, seed); failureCount == 0 {
					t.Fail()
				}
			})
		}
	}
}

// The properties would also hold in a network that confirms and proves nothing.
func TestCalmNetworkKeepsExistingRecordsAndProvesAbsence(t *testing.T) {
	t.Parallel()
	s := newCalmSchedule(productionRules, 1)
	s.announceProbability = 0
	for range 2 * productionRules.ReplicaCount {
		s.addMachine(0).clockOffset = s.drawClockOffset()
	}
	s.addLegacyStores()
	s.endFaults()
	s.startNetwork()
	s.repairProbability = 1
	violation, counts := s.run()
	if violation != nil {
		t.Fatal(violation)
	}
	if expected := len(s.keyspaces) * (tickCount - s.filterStart - clockTolerance); counts.ProvableCount < expected {
		t.Errorf("absence was provable %d times, expected at least %d", counts.ProvableCount, expected)
	}
	isConfirmed := map[int]bool{}
	for _, k := range s.keyspaces {
		for _, c := range k.confirmations {
			isConfirmed[c.record] = true
		}
	}
	if len(isConfirmed) != keyCount/2 {
		t.Errorf("%d existing records have a confirmed renewal after %d ticks, expected %d", len(isConfirmed), tickCount, keyCount/2)
	}
}
