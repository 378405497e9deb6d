package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestOldReaderBeyondASplitIsRefusedInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit)
	content := n.Store(n.NewClient, 1)[0]
	n.Partition(append(n.GetReplicas(simtest.OldVersion, content)[:2], n.OldClient))
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.NewOnly)
	knownbug.ExpectFailure(t, 6, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, n.OldClient.Find(content), lookup.VersionRefused) })
}

func TestOldClientsThatAreCutOffForLongCauseNoStep(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.ClientRetention = 24 * time.Hour }) // as with the production dwell
	n.Run(10 * time.Second)
	n.Partition([]*simulation.Node{n.OldClient})
	n.MustExecute(policy.CommandResume)
	n.Run(2 * n.Config.WriteGrace)
	if phase := n.GetMigrationStatus().Phase; phase != migration.ServeBoth {
		t.Errorf("the phase is %s, although half of the running clients are old", phase)
	}
}

func TestOldProviderSendsNoMultihashInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	n.MoveToNewOnly()
	var results []announce.Result
	counts := n.CountExposures(func() { results, _ = n.OldClient.Provide(n.NewContents(1)...) })
	if len(results) != 1 || !results[0].IsStored {
		t.Fatalf("the announce returned %+v, expected STORED", results)
	}
	knownbug.ExpectFailure(t, 21, func(t testing.TB) {
		if len(counts) > 0 {
			t.Errorf("messages with a multihash: %v", counts)
		}
	})
}

func TestFalseLeaseCausesNoRefusalAfterAStepBack(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	content := n.Store(n.NewClient, 1)[0]
	n.ExpectOutcome(n.OldClient, content, lookup.VersionRefused)
	faultyServer := n.GetReplicas(simtest.OldVersion, content)[0]
	faultyServer.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		faultyServer.Peer.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.QueryReply); isReply {
				reply.IsLeased = true
			}
			send(message)
		})
	}))
	n.Partition([]*simulation.Node{faultyServer, n.OldClient})
	n.MustExecute(policy.CommandStepBack)
	n.WaitForReportedPhase(migration.PreferNew)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable, lookup.Found)
}
