package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
)

// expectKnownMiss asserts that a record on 3 running servers is not reported missing.
func (n *network) expectKnownMiss(bugNumber int, content []byte) {
	n.t.Helper()
	if count := len(n.GetHolders(oldVersion, content)); count < quorum.MinHolderCount {
		n.t.Fatalf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
	result := n.oldClient.Find(content)
	knownbug.ExpectFailure(n.t, bugNumber, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
		}
	})
}

func TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace(t *testing.T) {
	n := newNetwork(t, 24, 0)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.Partition(holders)
	n.plant(content, holders)
	n.Run(2 * n.Config.WriteGrace)
	n.expectKnownMiss(2, content)
}
