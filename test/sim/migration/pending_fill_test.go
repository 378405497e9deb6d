package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// refuseStoresInV1 lasts until AcceptWrites, and lets other providers write.
func refuseStoresInV1(n *simtest.Network, provider *simulation.Node) {
	simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
		store, isStore := request.(*wire.Store)
		if isStore = isStore && store.Context.Keyspace == simtest.OldVersion && caller.ID == provider.Key.ID(); isStore {
			send(wire.NewFailure(wire.FailureInternal, "injected failure"))
		}
		return isStore
	})
}

func TestPendingFillKeepsV1IncompleteAcrossRestartsOfItsProvider(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isOld, missesTheCommand bool }{
		"old provider": {true, false}, "new provider": {false, false}, "old provider that was offline": {true, true}, "new provider that was offline": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(2*time.Minute, 40*time.Second))
			provider := n.NewClient
			if test.isOld {
				provider = n.OldClient
			}
			reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
			n.MoveToNewOnly()
			n.Run(2 * time.Second) // the provider learns the policy
			contents := n.Store(provider, 50)
			n.Run(2 * n.Config.ProbeInterval) // it saves its state
			if refuseStoresInV1(n, provider); test.missesTheCommand {
				provider.Crash()
			}
			if resumeOldWritesInServeBoth(n); test.missesTheCommand {
				waitForRequired(n, reader, simtest.OldVersion)
				provider.Start()
			}
			for range 4 {
				n.Run(n.Config.GetHorizon())
				for _, content := range contents[:10] {
					n.ExpectOutcome(reader, content, lookup.Found)
				}
				provider.Crash()
				provider.Start()
			}
			if status := n.GetMigrationStatus(); status.Keyspaces[0].Complete || status.FillCheck == nil ||
				!slices.ContainsFunc(status.FillCheck.BlockingProviders, func(blocking completeness.ProviderStatus) bool { return blocking.ID == provider.Key.ID() }) {
				t.Fatalf("expected provider %s to block the mark of v1:\n%s", provider.Key.ID(), status.Format())
			}
			n.AcceptWrites()
			n.WaitForStatus("a complete v1", 3*n.Config.GetHorizon(), func(s migration.Status) bool { return s.Keyspaces[0].Complete })
			if lapsedCount := n.CountLapsed(simtest.OldVersion, contents); lapsedCount > 0 {
				t.Errorf("v1 is complete without %d ids", lapsedCount)
			}
		})
	}
}

// Some provider of a large network always has announces that fail.
func TestFailingAnnouncesAfterAFillDoNotDelayTheMarkOfV1(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(2*time.Minute, 40*time.Second))
	n.MoveToNewOnly()
	n.Store(n.NewClient, 50)
	n.MustExecute(policy.CommandStepBack)
	n.WaitForReportedPhase(migration.PreferNew)
	n.MustExecute(policy.CommandResumeOldWrites)
	n.Run(n.Config.GetHorizon())
	refuseStoresInV1(n, n.NewClient)
	if results, err := n.NewClient.Provide(n.NewContents(1)...); err != nil || results[0].IsStored {
		t.Fatalf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	n.WaitForStatus("a complete v1", n.Config.GetHorizon()+20*time.Second, func(s migration.Status) bool { return s.Keyspaces[0].Complete })
}
