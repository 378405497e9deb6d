package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

func expectOutcomeOrReport(t testing.TB, result lookup.Result, expected lookup.Outcome) {
	t.Helper()
	if result.Outcome != expected {
		t.Errorf("the lookup ended %s (%s), expected %s", result.Outcome, result.Reason, expected)
	}
}

func TestOldReaderBeyondASplitIsRefusedInNewOnly(t *testing.T) {
	n := newNetwork(t, 30, 30, useGatesBelowASplit)
	content := n.store(n.newClient, 1)[0]
	n.Partition(append(n.getReplicas(oldVersion, content)[:2], n.oldClient))
	n.execute(policy.CommandResume)
	n.waitForReportedPhase(migration.NewOnly)
	knownbug.ExpectFailure(t, 6, func(t testing.TB) { expectOutcomeOrReport(t, n.oldClient.Find(content), lookup.VersionRefused) })
}

func TestOldClientsThatAreCutOffForLongCauseNoStep(t *testing.T) {
	n := newNetwork(t, 10, 10)
	n.Run(10 * time.Second)
	n.Partition([]*simulation.Node{n.oldClient})
	n.execute(policy.CommandResume)
	n.Run(2 * n.Config.WriteGrace)
	phase := n.getMigrationStatus().Phase
	knownbug.ExpectFailure(t, 7, func(t testing.TB) {
		if phase != migration.ServeBoth {
			t.Errorf("the phase is %s, although half of the running clients are old", phase)
		}
	})
}

func TestOldProviderSendsNoMultihashInNewOnly(t *testing.T) {
	n := newNetwork(t, 10, 10)
	n.moveToNewOnly()
	var results []announce.Result
	counts := n.countExposures(func() { results, _ = n.oldClient.Provide(n.newContents(1)...) })
	if len(results) != 1 || !results[0].IsStored {
		t.Fatalf("the announce returned %+v, expected STORED", results)
	}
	knownbug.ExpectFailure(t, 21, func(t testing.TB) {
		if len(counts) > 0 {
			t.Errorf("messages with a multihash: %v", counts)
		}
	})
}
