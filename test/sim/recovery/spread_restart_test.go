package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// A spread is not saved. The record is put on the disks of two servers that have saved the view without
// its third holder, as if they had crashed before their spread.
func TestRestartBeforeASpreadLosesNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	n.Run(3 * n.Config.MembershipLease)
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	lost, survivors := holders[0], holders[1:]
	lost.Crash()
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(survivors...)
	n.Plant(content, holders)
	simtest.Start(survivors...)
	for deadline := n.Elapsed() + 3*n.Config.MembershipLease; n.Elapsed() < deadline; n.Run(100 * time.Millisecond) {
		n.ExpectOutcome(n.OldClient, content, lookup.Found, lookup.Unavailable)
	}
	if count := len(n.GetHolders(simtest.OldVersion, content)); count < quorum.MinHolderCount {
		t.Errorf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
}
