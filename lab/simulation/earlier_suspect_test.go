package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

// wipeTwoDisksAfterACrash leaves server 0 as the only suspect, and later wipes the disks of servers 3 and 4.
func (n *network) wipeTwoDisksAfterACrash() {
	servers, lease := n.getServers(), n.Config.MembershipLease
	crash(servers[:3]...)
	n.Run(3 * lease)
	start(servers[1:3]...)
	n.Run(6 * lease)
	crash(servers[3:6]...)
	n.Run(3 * lease)
	restartWiped(servers[3:5]...)
	start(servers[5])
	n.Run(5 * lease)
	n.expectSuspectsInView(servers[9], 1)
}

// The two wiped disks have spread their records since the crash of the only suspect.
func TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 20, 3*time.Second)
	n.wipeTwoDisksAfterACrash()
	result := n.newClient.Find(n.newContents(1)[0])
	knownbug.ExpectFailure(t, 149, func(t testing.TB) { expectOutcomeOrReport(t, result, lookup.NotFound) })
}

// The suspect is only cut off. The planted record stands for one that it takes by repair from two disks after their spread.
func TestWipedDisksHoldKeysWithAnEarlierSuspectThatHasTheirRecord(t *testing.T) {
	n := newNetwork(t, 14, 0, disableTimedRepair)
	servers, lease, content := n.getServers(), n.Config.MembershipLease, n.newContents(1)[0]
	suspect, wiped := servers[:1], servers[3:5]
	n.Run(2 * lease)
	n.Partition(servers[:3])
	n.Run(3 * lease)
	n.Partition(suspect)
	n.Run(6 * lease)
	n.Partition(slices.Concat(suspect, servers[3:6]))
	n.Run(3 * lease)
	provider := n.plantUntil(content, slices.Concat(suspect, wiped), n.Now().Add(n.Config.RecordLifetime))
	restartWiped(wiped...)
	n.Partition(suspect)
	n.expectNeverMissing(content, 10*lease)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable)
	n.Heal()
	n.expectNeverMissing(content, 6*lease)
	n.expectFound([][]byte{content}, provider, n.oldClient)
}

// Until its suspicion ends, the first suspect can take a record by repair from the two later ones.
func TestFormerSuspectHoldsKeysWithLaterSuspectsOfItsSide(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 20, 3*time.Second)
	servers, lease, content := n.getServers(), n.Config.MembershipLease, n.newContents(1)[0]
	holders, endTime := slices.Concat(servers[:1], servers[3:5]), n.Elapsed()+n.Config.GetHorizon()
	n.Partition(servers[:3])
	n.Run(3 * lease)
	n.Partition(servers[:1])
	n.Run(n.Config.GetHorizon() / 2)
	n.Partition(slices.Concat(holders, servers[5:6]))
	n.Run(3 * lease)
	n.Partition(holders)
	n.Run(endTime + 5*lease - n.Elapsed())
	n.expectSuspectsInView(servers[9], 2)
	n.expectOutcome(n.newClient, content, lookup.Unavailable)
}
