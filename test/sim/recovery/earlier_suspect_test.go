package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// wipeTwoDisksAfterACrash leaves server 0 as the only suspect, and later wipes the disks of servers 3 and 4.
func wipeTwoDisksAfterACrash(n *simtest.Network) {
	servers, lease := n.GetServers(), n.Config.MembershipLease
	simtest.Crash(servers[:3]...)
	n.Run(3 * lease)
	simtest.Start(servers[1:3]...)
	n.Run(6 * lease)
	simtest.Crash(servers[3:6]...)
	n.Run(3 * lease)
	simtest.RestartWiped(servers[3:5]...)
	simtest.Start(servers[5])
	n.Run(5 * lease)
	expectSuspectsInView(n, servers[9], 1)
}

// The two wiped disks have spread their records since the crash of the only suspect.
func TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 20, 3*time.Second)
	wipeTwoDisksAfterACrash(n)
	n.ExpectNotFound(n.NewContents(1), n.NewClient)
	result := n.NewClient.Find(n.NewIntendedContent())
	knownbug.ExpectFailure(t, 149, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}

// The suspect is only cut off. The planted record stands for one that it takes by repair from two disks after their spread.
func TestWipedDisksHoldKeysWithAnEarlierSuspectThatHasTheirRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 14, 0, simtest.DisableTimedRepair)
	servers, lease, content := n.GetServers(), n.Config.MembershipLease, n.NewContents(1)[0]
	suspect, wiped := servers[:1], servers[3:5]
	n.Run(2 * lease)
	n.Partition(servers[:3])
	n.Run(3 * lease)
	n.Partition(suspect)
	n.Run(6 * lease)
	n.Partition(slices.Concat(suspect, servers[3:6]))
	n.Run(3 * lease)
	provider := n.PlantUntil(content, slices.Concat(suspect, wiped), n.Now().Add(n.Config.RecordLifetime))
	simtest.RestartWiped(wiped...)
	n.Partition(suspect)
	expectNeverMissing(n, content, 10*lease)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	n.Heal()
	expectNeverMissing(n, content, 6*lease)
	n.ExpectFound([][]byte{content}, provider, n.OldClient)
}

// Until its suspicion ends, the first suspect can take a record by repair from the two later ones.
func TestFormerSuspectHoldsKeysWithLaterSuspectsOfItsSide(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 20, 3*time.Second)
	servers, lease, content := n.GetServers(), n.Config.MembershipLease, n.NewContents(1)[0]
	holders, endTime := slices.Concat(servers[:1], servers[3:5]), n.Elapsed()+n.Config.GetHorizon()
	n.Partition(servers[:3])
	n.Run(3 * lease)
	n.Partition(servers[:1])
	n.Run(n.Config.GetHorizon() / 2)
	n.Partition(slices.Concat(holders, servers[5:6]))
	n.Run(3 * lease)
	n.Partition(holders)
	n.Run(endTime + 5*lease - n.Elapsed())
	expectSuspectsInView(n, servers[9], 2)
	n.ExpectOutcome(n.NewClient, n.PlantIntents([][]byte{content})[0], lookup.Unavailable)
}
