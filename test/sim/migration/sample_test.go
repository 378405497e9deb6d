package migration_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// writeOnlyV1 puts records of contents on their v1 replicas with a new lease, as a
// provider does that cannot reach v2.
func writeOnlyV1(n *simtest.Network, key identity.Key, contents [][]byte) {
	n.T.Helper()
	lease := &record.Lease{
		Sequence: uint64(n.Elapsed()), Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: uint64(len(contents))}},
	}
	lease.Sign(n.Config.ID, key)
	for i, content := range contents {
		r := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, uint64(i+1), content), lease)
		for _, replica := range n.GetReplicas(simtest.OldVersion, content) {
			if _, err := replica.Disk.Stores[simtest.OldVersion].Put(key.ID(), []record.Record{r}, nil); err != nil {
				n.T.Fatal(err)
			}
		}
	}
}

func TestProviderThatMissesV2BlocksTheMarkUntilWaived(t *testing.T) {
	const storedCount, missingCount = 600, 5
	n := simtest.NewNetwork(t, 50, 40, simtest.UseShortLifetime)
	stored := append(n.Store(n.OldClient, storedCount/2), n.Store(n.NewClient, storedCount/2)...)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.OldClient.Start()
	key, missing := virtual.NewKey(9999), n.NewContents(missingCount)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isReply := message.(*wire.SampleReply); !isReply && wire.GetPurpose(message) != wire.PurposeSample {
			return
		}
		for _, content := range append(missing, stored[0], stored[storedCount-1]) {
			if bytes.Contains(encoded, content[2:]) {
				t.Errorf("a %T has a multihash", message)
			}
		}
	}
	for end := n.Elapsed() + 2*n.Config.GetHorizon(); n.Elapsed() < end; n.Run(n.Config.ReannounceInterval) {
		writeOnlyV1(n, key, missing)
	}
	writeOnlyV1(n, key, missing)
	n.Run(n.Config.ReannounceInterval / 2)
	status := n.GetMigrationStatus()
	if sample := status.Sample; status.Keyspaces[1].Complete || sample.CheckedCount != storedCount+missingCount || sample.MissingCount != missingCount ||
		!sample.IsExhaustive || len(sample.BlockingProviders) != 1 || sample.BlockingProviders[0].ID != key.ID() {
		t.Fatalf("expected provider %s to block the mark with %d of %d records:\n%s", key.ID(), missingCount, storedCount+missingCount, status.Format())
	}
	if providers := n.NewClient.Find(missing[0]).Providers; len(providers) != 1 {
		t.Errorf("a new reader found %v, expected the provider that is only in v1", providers)
	}

	writeOnlyV1(n, key, missing)
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandWaiveProvider, Provider: key.ID()}); err != nil {
		t.Fatal(err)
	}
	n.WaitForStatus("v2 to be complete", n.Config.ReannounceInterval, func(s migration.Status) bool { return s.Keyspaces[1].Complete })
}

func TestUnconfirmedRecordOfDepartedProviderOnlyDelaysTheMark(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	n.Store(n.NewClient, 5)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon() - time.Second)
	writeTime := n.Elapsed()
	// Providers keep leaving such records, so v1 is never free of them.
	providerCount := 0
	n.WaitForStatus("v2 to be complete", n.Config.RecordLifetime+2*n.Config.RepairInterval, func(s migration.Status) bool {
		if n.Elapsed() >= writeTime+time.Duration(providerCount)*time.Second {
			providerCount++
			writeOnlyV1(n, virtual.NewKey(9000+providerCount), n.NewContents(1))
		}
		return s.Keyspaces[1].Complete
	})
	if delay := n.Elapsed() - writeTime; delay < n.Config.RecordLifetime {
		t.Errorf("v2 was complete %v after a record that it lacks was written, before that had expired", delay)
	}
}

// An intermittent provider, or one with a longer interval of its own, renews after its renewal is overdue.
func TestProviderThatRenewsLateInV1AloneBlocksTheMark(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon() - time.Second)
	contents, period := n.NewContents(8), n.Config.RecordLifetime*5/6
	for range 3 {
		for index := range contents { // the records have different ages, as a rotation leaves them
			writeOnlyV1(n, virtual.NewKey(9000+index), contents[index:index+1])
			n.Run(period / time.Duration(len(contents)))
		}
	}
	if status := n.GetMigrationStatus(); status.Keyspaces[1].Complete {
		t.Errorf("v2 is complete without records that are still renewed:\n%s", status.Format())
	}
}

// Each leader's term is shorter than the time that a miss takes to settle.
func TestLeaderChangesDoNotRestartTheSample(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 96*time.Second, 44*time.Second })
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon() - time.Second)
	for termCount := 0; !n.GetMigrationStatus().Keyspaces[1].Complete; termCount++ {
		if termCount == 8 {
			t.Fatalf("v2 is incomplete after %d leader changes:\n%s", termCount, n.GetMigrationStatus().Format())
		}
		writeOnlyV1(n, virtual.NewKey(9000+termCount), n.NewContents(1))
		n.RestartLeader()
		n.Run(n.Config.ReannounceInterval / 2)
	}
}

// The provider is the real one, and renews v1 while no bridge answers it.
func TestOldProviderWithoutConversionsBlocksTheMarkAcrossLeaderChanges(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	contents, isConverted := n.Store(n.OldClient, 50), false
	editConversions(n.GetServers()[:20], func(_ *simulation.Node, reply *wire.ConvertReply) {
		if !isConverted {
			reply.Conversions = nil
		}
	})
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.GetHorizon())
	for range 8 {
		n.RestartLeader()
		n.Run(n.Config.ReannounceInterval)
		n.ExpectFound(contents[:5], n.OldClient, n.NewClient)
	}
	if status := n.GetMigrationStatus(); status.Keyspaces[1].Complete || status.Sample.BlockingProviders[0].ID != n.OldClient.Key.ID() {
		t.Fatalf("expected provider %s to block the mark:\n%s", n.OldClient.Key.ID(), status.Format())
	}
	isConverted = true
	n.WaitForStatus("v2 to be complete", n.Config.RecordLifetime, func(s migration.Status) bool { return s.Keyspaces[1].Complete })
	n.ExpectFound(contents, n.OldClient, n.NewClient)
}

func TestOnlyCoordinatorsRequestSamples(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	err := simulation.Await(n.Cluster, func(done func(error)) {
		host.Call(n.NewClient.Peer.Router, n.GetServers()[0].Endpoint, &wire.Sample{Keyspace: simtest.NewVersion}, time.Second, func(_ *wire.SampleReply, err error) { done(err) })
	})
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("a client's request returned %v, expected it to be forbidden", err)
	}
}
