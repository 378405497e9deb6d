package migration_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// writeOnlyV1 puts records of contents on their v1 replicas with a new lease, as a
// provider does that cannot reach v2.
func writeOnlyV1(n *simtest.Network, key identity.Key, contents [][]byte) {
	n.T.Helper()
	putInV1(n, key, contents, false, func(content []byte) []*simulation.Node { return n.GetReplicas(simtest.OldVersion, content) })
}

func putInV1(n *simtest.Network, key identity.Key, contents [][]byte, isWithdrawal bool, getHolders func(content []byte) []*simulation.Node) {
	n.T.Helper()
	lease := &record.Lease{
		Sequence: uint64(n.Elapsed()), Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: uint64(len(contents))}},
		IsWithdrawal: isWithdrawal,
	}
	lease.Sign(n.Config.ID, key)
	for i, content := range contents {
		r := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, uint64(i+1), content), lease)
		n.PutRecords(simtest.OldVersion, key.ID(), []record.Record{r}, getHolders(content)...)
	}
}

// runUntilShortlyBeforeThePass enters prefer-new, and returns 5 s before the horizon of v2 ends.
func runUntilShortlyBeforeThePass(n *simtest.Network) {
	n.T.Helper()
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.WaitForStatus("the end of the horizon", 2*n.Config.GetHorizon(), func(s migration.Status) bool {
		return s.Keyspaces[1].CompleteInSeconds != nil && *s.Keyspaces[1].CompleteInSeconds <= 5
	})
}

func waitForCompleteV2(n *simtest.Network, timeout time.Duration) {
	n.T.Helper()
	n.WaitForStatus("v2 to be complete", timeout, func(s migration.Status) bool { return s.Keyspaces[1].Complete })
}

func expectWriteQuorumInV2(n *simtest.Network, contents [][]byte) {
	n.T.Helper()
	for _, content := range contents {
		replicas := n.GetReplicas(simtest.NewVersion, content)
		expectedCount := len(replicas) - n.Config.FaultCount
		holders := slices.DeleteFunc(replicas, func(replica *simulation.Node) bool {
			records := replica.GetRecords(simtest.NewVersion, content)
			return len(records) == 0 || !records[0].Lease.GetExpiryTime().After(n.Now())
		})
		if len(holders) < expectedCount {
			n.T.Fatalf("%d replicas of v2 have the record at %v, expected at least %d", len(holders), n.Elapsed(), expectedCount)
		}
	}
}

// waiveProvider keeps holders from converting the records of key, so that only its own fill brings them to v2.
func waiveProvider(n *simtest.Network, key identity.Key) {
	n.T.Helper()
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandWaiveProvider, Provider: key.ID()}); err != nil {
		n.T.Fatal(err)
	}
}

func listUpgradedServers(n *simtest.Network) []*simulation.Node {
	return slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return server.Peer.GetHolder(simtest.NewVersion) == nil })
}

func TestHoldersConvertOnlyTheRecordsThatV2Lacks(t *testing.T) {
	const storedCount, missingCount = 600, 5
	n := simtest.NewNetwork(t, 50, 40, simtest.UseShortLifetime)
	stored := n.Store(n.NewClient, storedCount)
	runUntilShortlyBeforeThePass(n)
	missing, writtenCount := n.NewContents(missingCount), 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		switch message := message.(type) {
		case *wire.Store:
			if message.Purpose != wire.PurposeSample {
				return
			}
			writtenCount += len(message.Batch.Entries)
		case *wire.Scan, *wire.ScanReply, *wire.Presence:
		default:
			return
		}
		for _, content := range append(missing, stored[0], stored[storedCount-1]) {
			if bytes.Contains(encoded, content[2:]) {
				t.Errorf("a %T has a multihash", message)
			}
		}
	}
	writeOnlyV1(n, virtual.NewKey(9999), missing)
	if providers := n.NewClient.Find(missing[0]).Providers; len(providers) != 1 {
		t.Errorf("a new reader found %v, expected the provider that is only in v1", providers)
	}
	waitForCompleteV2(n, 20*time.Second)
	if expectWriteQuorumInV2(n, missing); writtenCount != missingCount*keyspace.ReplicaCount {
		t.Errorf("holders sent %d entries, expected %d: one for each replica of each missing record", writtenCount, missingCount*keyspace.ReplicaCount)
	}
}

// refuseInV2 has one replica more than F refuse the records of key, so the others hold them but form no write quorum.
func refuseInV2(n *simtest.Network, key identity.Key) {
	simtest.InterceptRequests(listUpgradedServers(n)[:n.Config.FaultCount+1], func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		isRefused := false
		switch request := request.(type) {
		case *wire.Presence:
			isRefused = slices.ContainsFunc(request.Keys, func(k wire.PresenceKey) bool { return k.Claim.Provider == key.ID() })
		case *wire.Store:
			isRefused = slices.ContainsFunc(request.Batch.Leases, func(lease *record.Lease) bool { return lease.Provider == key.ID() })
		}
		if isRefused {
			send(wire.NewFailure(wire.FailureQuota, "injected failure"))
		}
		return isRefused
	})
}

// A page with misses is retried at other holders, so each range eventually reaches the one to which all records look expired.
func TestHolderWithAFastClockEndsNoBlockedPass(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 9, simtest.UseShortLifetime)
	runUntilShortlyBeforeThePass(n)
	key, missing := virtual.NewKey(9999), n.NewContents(3)
	refuseInV2(n, key)
	n.GetServers()[8].Host.SetClockOffset(time.Hour)
	for range 40 {
		writeOnlyV1(n, key, missing)
		n.Run(n.Config.ReannounceInterval)
	}
	if status := n.GetMigrationStatus(); status.Keyspaces[1].Complete {
		t.Errorf("v2 is complete although it lacks %d records:\n%s", len(missing), status.Format())
	}
}

// Every server holds all of v1, so each range is one page, and the status counts all its misses.
func TestRecordWithoutAWriteQuorumBlocksTheMarkUntilWaived(t *testing.T) {
	const storedCount, missingCount = 100, 5
	n := simtest.NewNetwork(t, 20, 20, simtest.UseShortLifetime)
	n.Store(n.NewClient, storedCount)
	runUntilShortlyBeforeThePass(n)
	key, missing := virtual.NewKey(9999), n.NewContents(missingCount)
	refuseInV2(n, key)
	for range 4 {
		writeOnlyV1(n, key, missing)
		n.Run(n.Config.ReannounceInterval)
	}
	status := n.GetMigrationStatus()
	if pass := status.Conversion; status.Keyspaces[1].Complete || pass.IsExhaustive || pass.MissingCount < missingCount ||
		!slices.ContainsFunc(pass.BlockingProviders, func(blocking completeness.ProviderStatus) bool {
			return blocking.ID == key.ID() && blocking.MissingCount == missingCount
		}) {
		t.Fatalf("expected provider %s to block the mark with %d records:\n%s", key.ID(), missingCount, status.Format())
	}
	writeOnlyV1(n, key, missing)
	waiveProvider(n, key)
	waitForCompleteV2(n, n.Config.ReannounceInterval)
}

// No repair brings the records to the upgraded holders that convert their ranges.
func TestRecordsOnThreeOldServersAreConverted(t *testing.T) {
	const oldCount = quorum.MinHolderCount
	n := simtest.NewNetwork(t, 12+oldCount, 12, simtest.UseShortLifetime, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	runUntilShortlyBeforeThePass(n)
	upgraded, contents := listUpgradedServers(n), n.NewContents(6*wire.MaxScanCount)
	putInV1(n, virtual.NewKey(9999), contents, false, func([]byte) []*simulation.Node {
		return slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return slices.Contains(upgraded, server) })
	})
	waitForCompleteV2(n, 30*time.Second)
	expectWriteQuorumInV2(n, contents)
}

// Providers keep leaving such records, so v1 is never free of them.
func TestRecordsOfDepartedProvidersDoNotDelayTheMark(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	runUntilShortlyBeforeThePass(n)
	var contents [][]byte
	for ; !n.GetMigrationStatus().Keyspaces[1].Complete; n.Run(time.Second) {
		if contents = append(contents, n.NewContents(1)...); len(contents) > 15 {
			t.Fatalf("v2 is incomplete:\n%s", n.GetMigrationStatus().Format())
		}
		writeOnlyV1(n, virtual.NewKey(9000+len(contents)), contents[len(contents)-1:])
	}
	expectWriteQuorumInV2(n, contents[:4]) // those from before the pass
	n.Run((n.Config.RecordLifetime - n.Config.ReannounceInterval) / 2)
	expectWriteQuorumInV2(n, contents)
}

func TestLaterRenewalsAndWithdrawalsInV1AreConverted(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	runUntilShortlyBeforeThePass(n)
	key, contents := virtual.NewKey(9000), n.NewContents(8)
	writeOnlyV1(n, key, contents)
	waitForCompleteV2(n, 20*time.Second)
	for range 6 {
		writeOnlyV1(n, key, contents)
		for end := n.Elapsed() + n.Config.ReannounceInterval; n.Elapsed() < end; n.Run(time.Second) {
			expectWriteQuorumInV2(n, contents)
		}
	}
	putInV1(n, key, contents, true, func(content []byte) []*simulation.Node { return n.GetReplicas(simtest.OldVersion, content) })
	n.Run((n.Config.RecordLifetime - n.Config.ReannounceInterval) / 2)
	n.ExpectAbsent(contents, n.NewClient)
}

// A pass takes 6 pages of each range, and each leader requests about two.
func TestPassContinuesAfterLeaderChanges(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(4*time.Minute, 110*time.Second))
	runUntilShortlyBeforeThePass(n)
	contents := n.NewContents(4 * 5 * wire.MaxScanCount)
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	scanCount := 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isScan := request.(*wire.Scan)
		if isScan {
			scanCount++
		}
		return isScan && scanCount > 8
	})
	n.Run(5 * time.Second)
	for termCount := 0; !n.GetMigrationStatus().Keyspaces[1].Complete; termCount++ {
		if termCount == 8 {
			t.Fatalf("v2 is incomplete after %d leader changes:\n%s", termCount, n.GetMigrationStatus().Format())
		}
		n.RestartLeader()
		scanCount = 0
		n.Run(12 * time.Second)
	}
	expectWriteQuorumInV2(n, contents)
}

func TestPassOutlastsHoldersThatCrashOrDowngrade(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 24, simtest.UseLifetime(4*time.Minute, 110*time.Second))
	runUntilShortlyBeforeThePass(n)
	contents := n.NewContents(3000)
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	var victims []*simulation.Node
	for _, server := range n.GetServers() {
		simtest.InterceptRequests([]*simulation.Node{server}, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
			if _, isScan := request.(*wire.Scan); isScan && len(victims) < 2 && !slices.Contains(victims, server) {
				victims = append(victims, server)
			}
			return false
		})
	}
	if !n.RunUntil(time.Minute, func() bool { return len(victims) == 2 }) {
		t.Fatal("no pass has begun")
	}
	simtest.Crash(victims...)
	victims[0].Version = simtest.OldVersion
	victims[0].Start()
	waitForCompleteV2(n, 2*time.Minute)
	expectWriteQuorumInV2(n, contents)
}

// The second attempt must not count the ranges that the first has finished.
func TestStepBackDiscardsAPass(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	runUntilShortlyBeforeThePass(n)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		scan, isScan := request.(*wire.Scan)
		return isScan && len(scan.Bounds.Upper) == 0
	})
	n.WaitForStatus("most of a pass", time.Minute, func(s migration.Status) bool { return s.Conversion != nil && s.Conversion.DoneShare >= 0.75 })
	n.Run(2 * n.Config.ReadingInterval)
	n.MustExecute(policy.CommandStepBack)
	n.WaitForReportedPhase(migration.ServeBoth)
	n.AcceptWrites()
	runUntilShortlyBeforeThePass(n)
	contents := n.NewContents(40)
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	waitForCompleteV2(n, 20*time.Second)
	expectWriteQuorumInV2(n, contents)
}

func TestRangeWithoutAnUpgradedHolderBlocksTheMark(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseLowGates, simtest.UseShortLifetime, func(p *config.Parameters) { p.AwaitComplete = true })
	content := n.NewContents(1)[0]
	oldServers := n.AddClosestServers(content, keyspace.ReplicaCount)
	n.WaitUntilReady()
	runUntilShortlyBeforeThePass(n)
	n.MustExecute(policy.CommandResume)
	n.Run(n.Config.GetHorizon())
	if status := n.GetMigrationStatus(); status.Keyspaces[1].Complete || !strings.Contains(status.WaitingFor, "no upgraded holder") {
		t.Fatalf("expected the mark to wait for an upgraded holder:\n%s", status.Format())
	}
	n.MustExecute(policy.CommandHold)
	writeOnlyV1(n, virtual.NewKey(9000), [][]byte{content})
	n.Stop(oldServers[0])
	oldServers[0].Version = simtest.NewVersion
	oldServers[0].Start()
	waitForCompleteV2(n, 40*time.Second)
	expectWriteQuorumInV2(n, [][]byte{content})
}

// The provider is the real one, and renews v1 while no bridge answers it.
func TestRecordsOfAnOldProviderWithoutConversionsStayInV2AcrossLeaderChanges(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	contents := n.Store(n.OldClient, 50)
	editConversions(n.GetServers()[:20], func(_ *simulation.Node, reply *wire.ConvertReply) { reply.Conversions = nil })
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	n.WaitForPhase("prefer-new")
	waitForCompleteV2(n, 2*n.Config.GetHorizon())
	for range 8 {
		expectWriteQuorumInV2(n, contents)
		n.RestartLeader()
		n.Run(n.Config.ReannounceInterval)
		n.ExpectFound(contents[:5], n.OldClient, n.NewClient)
	}
}

func TestOnlyCoordinatorsRequestScans(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	_, err := n.SendRequest(n.NewClient, n.GetServers()[0], &wire.Scan{Keyspace: simtest.OldVersion})
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("a client's request returned %v, expected it to be forbidden", err)
	}
}
