package recovery_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

var (
	churnRecordCount = flag.Int("churn-records", 6000, "the records of TestRepairTrafficUnderChurn")
	churnEventCount  = flag.Int("churn-events", 2, "the joins and crashes of TestRepairTrafficUnderChurn")
)

// Servers alternately join and crash at 30% an hour, with the production repair
// interval, while the store grows by a fifth an hour.
func TestRepairTrafficUnderChurn(t *testing.T) {
	const serverCount = 30
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionTimers)
	var contents [][]byte
	for len(contents) < *churnRecordCount {
		stored, _ := n.StoreAndExit(simtest.OldVersion, 3000)
		contents = append(contents, stored...)
	}
	startWrites(n, 5*time.Hour/time.Duration(len(contents)))
	entrySize := len(codec.Encode(&n.GetReplicas(simtest.OldVersion, contents[0])[0].GetRecords(simtest.OldVersion, contents[0])[0].Entry))
	count, movedCount := countTransfers(n), 0
	for event := range *churnEventCount {
		// Each record of the server that comes or goes needs one new copy.
		server := n.GetServers()[n.Random().IntN(serverCount)]
		if event%2 == 0 {
			server = n.AddPeer(config.RoleServer, simtest.OldVersion)
			n.Run(time.Minute)
		}
		keys := server.Peer.GetHolder(simtest.OldVersion).Member.GetKeys() // retained records need no copy
		_ = server.Disk.Stores[simtest.OldVersion].Scan(record.Range{}, 0, func(r *record.Record) bool {
			if keys.Contains(r.Position) {
				movedCount++
			}
			return true
		})
		if event%2 == 1 {
			server.Crash()
			n.Run(time.Minute)
		}
		n.Run(time.Hour*10/3/serverCount/2 - time.Minute)
	}
	n.Run(n.Config.RepairInterval) // the last successors copy late
	ratio := float64(count.byteCount) / float64(movedCount*entrySize)
	t.Logf("%d copies of %d B had to move; repair cost %+v, %.2f times their bytes", movedCount, entrySize, *count, ratio)
	if ratio > 1.5 {
		t.Errorf("repair cost %.2f times the bytes of the moved copies, expected at most 1.5", ratio)
	}
	n.ExpectHolders(simtest.OldVersion, contents[:500])
}

// The disks return with the withdrawn records and their old leases, before and
// after those have expired.
func TestWithdrawnRecordLapsesDespiteStaleDisks(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25, simtest.UseShortLifetime)
	contents := n.Store(n.NewClient, 40)
	withdrawn, kept := contents[:20], contents[20:]
	n.Run(time.Second)
	servers, disks := n.GetServers()[:4], []simulation.Disk{}
	for _, server := range servers {
		disks = append(disks, server.Disk.Clone())
	}
	expiry := n.GetReplicas(simtest.OldVersion, withdrawn[0])[0].GetRecords(simtest.OldVersion, withdrawn[0])[0].Lease.GetExpiryTime()
	simulation.Await(n.Cluster, func(done func(int)) {
		n.NewClient.Peer.WithdrawAtExpiry(withdrawn, func(count int, _ error) { done(count) })
	})
	for index, server := range servers {
		n.Run(n.Config.RecordLifetime / 3)
		server.Crash()
		server.Disk = disks[index]
		server.Start()
		n.WaitUntilReady()
		for _, holder := range n.GetServers() {
			for _, content := range withdrawn {
				records := slices.Concat(holder.GetRecords(simtest.OldVersion, content), holder.GetRecords(simtest.NewVersion, content))
				if slices.ContainsFunc(records, func(r record.Record) bool { return r.Lease.GetExpiryTime().After(expiry) }) {
					t.Fatalf("%s has a withdrawn record that expires after %v", holder.Name, expiry)
				}
			}
		}
	}
	n.ExpectAbsent(withdrawn)
	n.ExpectFound(kept, n.NewClient)
}
