package announce_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// waitUntilWithdrawn allows the promised minute.
func waitUntilWithdrawn(n *simtest.Network, provider *simulation.Node) {
	n.T.Helper()
	if !n.WaitUntil(time.Minute, func() bool { return provider.Peer.GetStatus().Provider.PendingWithdrawalCount == 0 }) {
		n.T.Fatalf("the status is %+v after a minute, expected no pending withdrawal", provider.Peer.GetStatus().Provider)
	}
	n.Run(time.Second)
}

func withdrawAndWait(n *simtest.Network, provider *simulation.Node, contents [][]byte) {
	n.T.Helper()
	n.Withdraw(provider, contents)
	waitUntilWithdrawn(n, provider)
}

// countLiveCopies counts the unexpired copies without a withdrawal, on all running servers and in both keyspaces.
func countLiveCopies(n *simtest.Network, contents [][]byte) (count int) {
	for _, server := range n.GetServers() {
		for _, content := range contents {
			for _, r := range slices.Concat(server.GetRecords(simtest.OldVersion, content), server.GetRecords(simtest.NewVersion, content)) {
				if !r.Lease.IsWithdrawal {
					count++
				}
			}
		}
	}
	return count
}

func expectNoLiveCopy(n *simtest.Network, contents [][]byte) {
	n.T.Helper()
	if count := countLiveCopies(n, contents); count > 0 {
		n.T.Fatalf("the withdrawn ids have %d live copies at %v, expected 0", count, n.Elapsed())
	}
}

func provideAgain(n *simtest.Network, provider *simulation.Node, contents [][]byte) {
	n.T.Helper()
	results, err := provider.Provide(contents...)
	for index := range contents {
		if err != nil || !results[index].IsStored {
			n.T.Fatalf("announce %d returned %+v and error %v, expected STORED", index, results, err)
		}
	}
}

// dropWrites makes servers ignore the writes of provider until the returned function runs.
func dropWrites(provider *simulation.Node, servers []*simulation.Node) (stop func()) {
	isDropping := true
	simtest.InterceptRequests(servers, func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		return isDropping && caller.ID == provider.Key.ID() && simtest.IsWrite(request)
	})
	return func() { isDropping = false }
}

func restoreCatalog(provider *simulation.Node, backup simulation.Disk) {
	provider.Crash()
	provider.Disk = backup.Clone()
	provider.Start()
}

func TestWithdrawalHidesRecordsUntilTheyAreProvidedAgain(t *testing.T) {
	for _, phase := range []string{"serve-both", "prefer-new", "new-only"} {
		for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
			t.Run(fmt.Sprint(phase, " v", version), func(t *testing.T) {
				n := simtest.NewNetwork(t, 44, 44, simtest.UseProductionLifetime, func(p *config.Parameters) {
					p.PreferNewGate, p.NewOnlyGate = 0.1, map[string]float64{"prefer-new": 1, "new-only": 0.15, "serve-both": 1}[phase]
				})
				provider, readers := n.AddPeer(config.RoleClient, version), []*simulation.Node{n.OldClient, n.NewClient}
				switch phase {
				case "new-only":
					n.WaitForNewOnly()
					readers = readers[1:]
				case "prefer-new":
					n.WaitForPhase(phase)
				}
				contents := n.Store(provider, 12)
				withdrawn, kept := contents[3:9], slices.Concat(contents[:3], contents[9:])
				withdrawAndWait(n, provider, withdrawn)
				expectNoLiveCopy(n, withdrawn)
				n.ExpectAbsent(withdrawn, readers...)
				n.ExpectFound(kept, provider, readers...)
				provideAgain(n, provider, withdrawn)
				n.Run(5 * time.Second)
				n.ExpectFound(contents, provider, readers...)
			})
		}
	}
}

func TestAnnounceThatOvertakesAWithdrawalStaysFindable(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	contents := n.Store(n.NewClient, 3)
	for range 70 { // beyond max_entries_per_key, and a page
		n.Withdraw(n.NewClient, contents)
		provideAgain(n, n.NewClient, contents)
		n.Run(100 * time.Millisecond) // the withdrawals of each second are sent together
	}
	waitUntilWithdrawn(n, n.NewClient)
	n.ExpectFound(contents, n.NewClient)
	withdrawAndWait(n, n.NewClient, contents)
	n.ExpectAbsent(contents)
}

func TestWithdrawalHidesEarlierClaimsOfItsID(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 3)
	provider.Crash()
	provider.WipeDisk()
	provider.Start()
	provideAgain(n, provider, contents)
	n.WithdrawAtExpiry(provider, contents)
	provideAgain(n, provider, contents)
	withdrawAndWait(n, provider, contents[:2])
	expectNoLiveCopy(n, contents[:2])
	n.ExpectFound(contents[2:], provider)
}

func TestWithdrawalOfAFullKeyHidesItsStoredClaim(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := storeInFullKey(n, 0)
	withdrawAndWait(n, n.OldClient, contents)
	expectNoLiveCopy(n, contents)
	provideAgain(n, n.OldClient, contents)
	n.ExpectFound(contents, n.OldClient)
}

func TestAnnounceRenewsNoStoredClaimThatIsBeingWithdrawn(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents, isDropping := storeInFullKey(n, 0), true
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		extend, isExtend := request.(*wire.Extend)
		return isDropping && isExtend && slices.ContainsFunc(extend.Leases, func(lease *record.Lease) bool { return lease.IsWithdrawal })
	})
	n.Withdraw(n.OldClient, contents)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("the announce returned %+v and error %v, expected UNCONFIRMED while the key is full of claims that will be hidden", results, err)
	}
	isDropping = false
	waitUntilWithdrawn(n, n.OldClient)
	n.Run(time.Minute)
	n.ExpectFound(contents, n.OldClient)
}

func TestWithdrawalSurvivesACrashAndASplit(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	provider := n.OldClient
	contents := n.Store(provider, 5)
	n.Partition([]*simulation.Node{provider})
	n.Withdraw(provider, contents)
	provider.Crash()
	provider.Start()
	n.Run(10 * time.Minute)
	if count := provider.Peer.GetStatus().Provider.PendingWithdrawalCount; count != len(contents) {
		t.Fatalf("%d withdrawals are pending in the split, expected %d", count, len(contents))
	}
	n.Heal()
	waitUntilWithdrawn(n, provider)
	n.ExpectAbsent(contents, n.NewClient)
}

func TestReadersAndRepairOverruleReplicasThatMissedAWithdrawal(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime, func(p *config.Parameters) { p.RepairInterval = 2 * time.Minute })
	contents := n.Store(n.OldClient, 10)
	n.Run(10 * time.Second)
	dropWrites(n.OldClient, n.GetServers()[:n.Config.FaultCount])
	withdrawAndWait(n, n.OldClient, contents)
	n.OldClient.Crash()
	if countLiveCopies(n, contents) == 0 {
		t.Fatal("no replica has missed the withdrawal")
	}
	n.ExpectAbsent(contents, n.NewClient)
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}

func TestNewReplicasCopyAWithdrawalBeforeAStaleOneReturns(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLifetime)
	contents, originals := n.Store(n.OldClient, 5), n.GetServers()
	n.Run(time.Second)
	originals[0].Crash()
	withdrawAndWait(n, n.OldClient, contents)
	n.OldClient.Crash()
	for _, server := range originals[1:] {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
		n.WaitUntilReady()
		n.Stop(server)
	}
	originals[0].Start()
	n.WaitUntilReady()
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}

func TestWithdrawalHidesAnEntryThatArrivesLater(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	servers, contents := n.GetServers(), n.NewContents(1)
	isDropping := true
	simtest.InterceptRequests(servers[1:], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		return isDropping && simtest.IsWrite(request)
	})
	simtest.InterceptRequests(servers[:1], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isReconcile := request.(*wire.Reconcile)
		return isDropping && isReconcile
	})
	if results, _ := n.OldClient.Provide(contents...); results[0].HolderCounts[simtest.OldVersion] != 1 {
		t.Fatalf("the announce returned %+v, expected one holder", results)
	}
	servers[0].Crash()
	isDropping = false
	if exposures := n.CountExposures(func() { withdrawAndWait(n, n.OldClient, contents) }); len(exposures) > 0 {
		t.Errorf("the withdrawal has revealed the multihash in %v", exposures)
	}
	servers[0].Start()
	n.WaitUntilReady()
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}

func stepBackFromNewOnly(n *simtest.Network) {
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPolicy("old readers are served", func(p *policy.Policy) bool { return p.MinReadVersion == simtest.OldVersion })
	n.Run(2 * n.Config.MembershipLease)
}

func TestWithdrawalInNewOnlyReachesV1OnlyForIDsThatWereWrittenThere(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	provider := n.NewClient
	disclosed := n.Store(provider, 3)
	n.WaitForNewOnly()
	n.Run(2 * n.Config.MembershipLease)
	provider.Crash()
	provider.Start()
	hidden, v1WriteCount := n.Store(provider, 3), 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if extend, isExtend := request.(*wire.Extend); isExtend && extend.Context.Keyspace == simtest.OldVersion {
			if v1WriteCount++; len(extend.Bounds.Lower)+len(extend.Bounds.Upper) > 0 {
				t.Errorf("a write in v1 has the bounds %x, expected those of its region", extend.Bounds)
			}
		}
		return false
	})
	if withdrawAndWait(n, provider, hidden); v1WriteCount > 0 {
		t.Errorf("ids that were never in v1 caused %d writes there", v1WriteCount)
	}
	if exposures := n.CountExposures(func() { withdrawAndWait(n, provider, disclosed) }); len(exposures) > 0 {
		t.Errorf("a withdrawal in new-only has revealed multihashes in %v", exposures)
	}
	expectNoLiveCopy(n, slices.Concat(disclosed, hidden))
	stepBackFromNewOnly(n)
	n.ExpectAbsent(slices.Concat(disclosed, hidden))
}

func TestBridgesHideARecordThatV1StillHas(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	contents := n.Store(n.NewClient, 6)
	n.WaitForNewOnly()
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		extend, isExtend := request.(*wire.Extend)
		return isExtend && extend.Context.Keyspace == simtest.OldVersion
	})
	n.Withdraw(n.NewClient, contents[:3])
	stepBackFromNewOnly(n)
	if count := countLiveCopies(n, contents[:3]); count != 3*len(n.GetServers()) {
		t.Fatalf("there are %d live copies, expected all of those in v1", count)
	}
	n.ExpectAbsent(contents[:3])
	n.ExpectFound(contents[3:], n.NewClient)
}

func TestRestoredCatalogAdoptsWithdrawals(t *testing.T) {
	for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 12, simtest.UseShortLifetime)
			provider := n.AddPeer(config.RoleClient, version)
			contents := n.Store(provider, 40)
			withdrawn, kept := contents[10:30], slices.Concat(contents[:10], contents[30:])
			backup := takeBackup(n, provider)
			withdrawAndWait(n, provider, withdrawn)
			n.Run(n.Config.RecordLifetime / 2)
			restoreCatalog(provider, backup)
			for range 20 {
				n.Run(n.Config.RecordLifetime / 8)
				expectNoLiveCopy(n, withdrawn)
			}
			n.ExpectFound(kept, provider)
			if status := provider.Peer.GetStatus(); status.ProvidedCount != len(kept) || status.Provider.IsAtRisk {
				t.Errorf("the status is %+v, expected %d ids and no risk", status, len(kept))
			}
		})
	}
}

func TestRenewalOfWithdrawnIDsIsNoFailure(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	provider := n.OldClient
	contents := n.Store(provider, 20)
	backup := takeBackup(n, provider)
	withdrawAndWait(n, provider, contents[:10])
	restoreCatalog(provider, backup)
	if n.WaitUntil(n.Config.RecordLifetime, func() bool { return provider.Peer.GetStatus().Provider.IsAtRisk }) || provider.Disk.Catalog.GetCount() != 10 {
		t.Errorf("the status is %+v at %v, expected 10 ids and no risk", provider.Peer.GetStatus(), n.Elapsed())
	}
}

func TestDetectedRestoreAdoptsWithdrawalsBeforeItsCursorPasses(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 30)
	n.Run(3 * n.Config.ProbeInterval)
	backup := provider.Disk.CopyFiles()
	withdrawAndWait(n, provider, contents[:20])
	restoreCatalog(provider, backup)
	n.Run(time.Minute)
	if isRestored, err := provider.Disk.Catalog.IsRestored(); isRestored || err != nil || provider.Disk.Catalog.GetCount() != 10 {
		t.Errorf("the catalog has %d ids, and IsRestored returns %t and %v; expected 10 and false", provider.Disk.Catalog.GetCount(), isRestored, err)
	}
	expectNoLiveCopy(n, contents[:20])
	n.ExpectFound(contents[20:], provider)
}

func TestRestoredCatalogProvidesAWithdrawnIDOnRequest(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 4)
	backup := takeBackup(n, provider)
	withdrawAndWait(n, provider, contents)
	restoreCatalog(provider, backup)
	provideAgain(n, provider, contents[:1])
	n.ExpectFound(contents[:1], provider)
	// This call learns nothing from the holders, so a retry finds the withdrawal.
	restoreCatalog(provider, backup)
	n.Partition([]*simulation.Node{provider})
	if _, err := provider.Provide(contents[1]); err != nil {
		t.Fatal(err)
	}
	n.Heal()
	n.Run(2 * n.Config.RecordLifetime)
	n.ExpectFound(contents[1:2], provider)
	n.ExpectAbsent(contents[2:])
}

// Only a replica that missed the withdrawal hears from the restored catalog, whose leases outlast it.
func TestRepairReturnsAWithdrawalToAReplicaWithALaterLease(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime, func(p *config.Parameters) { p.RepairInterval = 5 * time.Minute })
	provider, servers := n.OldClient, n.GetServers()
	contents := n.Store(provider, 3)
	backup := takeBackup(n, provider)
	stopDropping := dropWrites(provider, servers[:1])
	withdrawAndWait(n, provider, contents)
	stopDropping()
	dropWrites(provider, servers[1:])
	restoreCatalog(provider, backup)
	if _, err := provider.Provide(contents...); err != nil {
		t.Fatal(err)
	}
	provider.Crash()
	if count := countLiveCopies(n, contents); count != len(contents) {
		t.Fatalf("there are %d live copies, expected those of one replica", count)
	}
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}

func TestServersCannotForgeAWithdrawal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents, servers := n.Store(n.OldClient, 1), n.GetServers()
	forged := *servers[0].GetRecords(simtest.OldVersion, contents[0])[0].Lease
	forged.IsWithdrawal, forged.Addresses = true, nil
	for _, server := range servers[:3] {
		if _, err := server.Disk.Stores[simtest.OldVersion].Put(forged.Provider, nil, []*record.Lease{&forged}); err != nil {
			t.Fatal(err)
		}
	}
	provideAgain(n, n.OldClient, contents)
	n.Run(2 * n.Config.RepairInterval)
	n.ExpectOutcome(n.NewClient, contents[0], lookup.Found)
	if count := countLiveCopies(n, contents); count != len(servers)-3 || n.OldClient.Disk.Catalog.GetCount() != 1 {
		t.Errorf("the record has %d live copies, expected %d, and to stay in the catalog", count, len(servers)-3)
	}
}
