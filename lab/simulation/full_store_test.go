package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/simulation"
)

// setQuota restarts servers with empty stores of the old keyspace, one at a time.
func (n *network) setQuota(quota store.Quota, servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		server.Disk.Stores[oldVersion] = memory.NewRecords(quota)
		server.Start()
		n.waitUntilReady()
	}
}

func TestStoreAtItsLeaseQuotaIsReportedFull(t *testing.T) {
	n := newNetwork(t, 10, 0)
	server := n.getServers()[0]
	n.setQuota(store.Quota{MaxLeaseBytes: 2000}, server)
	isFull := server.Peer.GetHolder(oldVersion).IsFull
	if n.storeAndExit(oldVersion, 1); isFull() {
		t.Fatal("a store with one lease is reported full")
	}
	for range 15 {
		n.storeAndExit(oldVersion, 1)
	}
	if !isFull() {
		t.Fatalf("a store that has taken %d of 16 records is not reported full", server.Disk.Stores[oldVersion].GetCount())
	}
	if n.Run(recordLifetime + 2*n.Config.RepairInterval); isFull() {
		t.Error("the store is reported full after its leases have expired")
	}
}

func TestHolderWithAFullDiskRepeatsAFailedPush(t *testing.T) {
	n := newNetwork(t, 12, 0, func(p *config.Parameters) { p.RepairInterval = 5 * time.Minute })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	content := n.newContents(1)[0]
	holder := n.getServers()[0]
	n.plant(content, []*simulation.Node{holder})
	holder.Faults.SetDiskFull(true)
	n.Partition([]*simulation.Node{holder})
	n.Run(time.Minute)
	n.storeAndExit(oldVersion, 100) // a repair session of the holder fails when it pulls these
	n.Heal()
	if n.Run(5 * n.Config.MembershipLease); len(n.GetHolders(oldVersion, content)) < 4 {
		t.Errorf("the record has %d holders, expected 3 besides the full one", len(n.GetHolders(oldVersion, content)))
	}
}

func TestFullServersWithGapsHandOffTheirFormerKeys(t *testing.T) {
	const recordCount = 200
	n := newNetwork(t, 20, 0)
	full := n.getServers()[:6]
	n.setQuota(store.Quota{MaxEntries: recordCount}, full...)
	contents, provider := n.storeAndExit(oldVersion, recordCount)
	for _, content := range n.newContents(10) {
		n.plant(content, n.getServers()[len(full):])
	}
	for _, server := range full { // each returns with a gap that it has no room to fill
		n.stop(server)
		server.Start()
		n.Run(2 * n.Config.MembershipLease)
	}
	if full[0].Peer.GetStatus().IsReady {
		t.Fatal("a full server has caught up")
	}
	for range 50 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.WaitUntil(2*time.Minute, n.IsReady)
	n.waitUntilReady()
	n.expectFound(contents, provider, n.oldClient)
}
