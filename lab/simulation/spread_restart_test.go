package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
)

// A spread is not saved. The record is put on the disks of two servers that have saved the view without
// its third holder, as if they had crashed before their spread.
func TestRestartBeforeASpreadLosesNoRecord(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	n.Run(3 * n.Config.MembershipLease)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	lost, survivors := holders[0], holders[1:]
	lost.Crash()
	n.Run(3 * n.Config.MembershipLease)
	crash(survivors...)
	n.plant(content, holders)
	start(survivors...)
	for deadline := n.Elapsed() + 3*n.Config.MembershipLease; n.Elapsed() < deadline; n.Run(100 * time.Millisecond) {
		n.expectOutcome(n.oldClient, content, lookup.Found, lookup.Unavailable)
	}
	if count := len(n.GetHolders(oldVersion, content)); count < quorum.MinHolderCount {
		t.Errorf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
}
