package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestStoreAtItsLeaseQuotaIsReportedFull(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	server := n.GetServers()[0]
	n.SetQuota(store.Quota{MaxLeaseBytes: 2000}, server)
	isFull := server.Peer.GetHolder(simtest.OldVersion).IsFull
	if n.StoreAndExit(simtest.OldVersion, 1); isFull() {
		t.Fatal("a store with one lease is reported full")
	}
	for range 15 {
		n.StoreAndExit(simtest.OldVersion, 1)
	}
	if !isFull() {
		t.Fatalf("a store that has taken %d of 16 records is not reported full", server.Disk.Stores[simtest.OldVersion].GetCount())
	}
	if n.Run(simtest.RecordLifetime + 2*n.Config.RepairInterval); isFull() {
		t.Error("the store is reported full after its leases have expired")
	}
}

func TestHolderWithAFullDiskRepeatsAFailedPush(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, func(p *config.Parameters) { p.RepairInterval = 5 * time.Minute })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	content := n.NewContents(1)[0]
	holder := n.GetServers()[0]
	n.Plant(content, []*simulation.Node{holder})
	holder.Faults.SetDiskFull(true)
	n.Partition([]*simulation.Node{holder})
	n.Run(time.Minute)
	n.StoreAndExit(simtest.OldVersion, 100) // a repair session of the holder fails when it pulls these
	n.Heal()
	if n.Run(5 * n.Config.MembershipLease); len(n.GetHolders(simtest.OldVersion, content)) < 4 {
		t.Errorf("the record has %d holders, expected 3 besides the full one", len(n.GetHolders(simtest.OldVersion, content)))
	}
}

func TestFullServersWithGapsHandOffTheirFormerKeys(t *testing.T) {
	const recordCount = 200
	n := simtest.NewNetwork(t, 20, 0)
	full := n.GetServers()[:6]
	n.SetQuota(store.Quota{MaxEntries: recordCount}, full...)
	contents, provider := n.StoreAndExit(simtest.OldVersion, recordCount)
	for _, content := range n.NewContents(10) {
		n.Plant(content, n.GetServers()[len(full):])
	}
	for _, server := range full { // each returns with a gap that it has no room to fill
		n.Stop(server)
		server.Start()
		n.Run(2 * n.Config.MembershipLease)
	}
	if full[0].Peer.GetStatus().IsReady {
		t.Fatal("a full server has caught up")
	}
	for range 50 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntil(2*time.Minute, n.IsReady)
	n.WaitUntilReady()
	n.ExpectFound(contents, provider, n.OldClient)
}

func TestRepairBringsWithdrawalsToAFullStore(t *testing.T) {
	const storedCount = 20
	for name, quota := range map[string]store.Quota{"entries": {MaxEntries: storedCount}, "leases": {MaxLeaseBytes: 6000}} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0)
			full, others := n.GetServers()[0], n.GetServers()[1:]
			n.SetQuota(quota, full)
			contents, providers := n.NewContents(storedCount), make([]*simulation.Node, storedCount)
			for index, content := range contents {
				providers[index] = n.Plant(content, n.GetServers())
			}
			for range 40 {
				n.StoreAndExit(simtest.OldVersion, 1)
			}
			n.StoreAndExit(simtest.OldVersion, 10_000) // several pages
			if count := full.Disk.Stores[simtest.OldVersion].GetCount(); count > 100 {
				t.Fatalf("the full store has %d entries, expected at most 100", count)
			}
			for _, provider := range providers {
				n.PlantWithdrawal(provider, others)
			}
			n.Run(2 * n.Config.RepairInterval)
			for index, content := range contents {
				if records := full.GetRecords(simtest.OldVersion, content); len(records) != 1 || !records[0].Lease.IsWithdrawal {
					t.Errorf("the full store has %d records of content %d and no withdrawal, expected 1 withdrawn", len(records), index)
				}
			}
		})
	}
}
