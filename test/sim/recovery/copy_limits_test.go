package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestWriterQuotaDoesNotBindACopy(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	quota := store.Quota{MaxEntriesPerWriter: 10}
	for range 10 {
		n.StoreAndExit(simtest.NewVersion, quota.MaxEntriesPerWriter)
	}
	server := n.GetServers()[0]
	restartWithQuota(quota, server)
	if n.WaitUntilReady(); server.Disk.Stores[simtest.OldVersion].GetCount() != 100 {
		t.Errorf("the server has %d entries, expected 100", server.Disk.Stores[simtest.OldVersion].GetCount())
	}
}

func TestLeaseAcceptedUnderAnEarlierLifetimeIsCopied(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour })
	holders, content := n.GetServers()[:3], n.NewContents(1)
	n.Partition(holders)
	if err := n.Configure(simtest.NewChange(t, "record_lifetime=24h")); err != nil {
		t.Fatal(err)
	}
	n.Run(time.Minute)
	provider := n.PlantUntil(content[0], holders, n.Now().Add(48*time.Hour))
	n.Heal()
	n.Run(10 * time.Second)
	joiner := n.AddPeer(config.RoleServer, simtest.NewVersion)
	n.WaitUntilReady()
	if len(joiner.GetRecords(simtest.OldVersion, content[0])) != 1 {
		t.Error("the new server lacks the record")
	}
	n.ExpectFound(content, provider, n.OldClient)
}

func TestServerWithASlowClockTakesAHandoff(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0)
	servers, content := n.GetServers(), n.NewContents(1)[0]
	slow := servers[1:4] // the stop waits for 6 of the other 8, and so for one of these
	for _, server := range slow {
		server.Host.SetClockOffset(-time.Minute)
	}
	n.Run(time.Second)
	n.Plant(content, servers[:1])
	n.Stop(servers[0])
	if holders := n.GetHolders(simtest.OldVersion, content); len(holders) < 6 {
		t.Errorf("%d servers have the record, expected at least 6", len(holders))
	}
	n.Run(10 * time.Millisecond) // for the requests that were in flight at the exit
	if count := len(n.GetHolders(simtest.OldVersion, content)); count != 8 {
		t.Errorf("%d servers have the record, expected 8", count)
	}
}

func TestLeaseBeyondEveryLifetimeStopsNoOtherRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0)
	server, contents := n.GetServers()[0], n.NewContents(2)
	n.PlantUntil(contents[0], []*simulation.Node{server}, n.Now().Add(100*simtest.RecordLifetime))
	n.Plant(contents[1], []*simulation.Node{server})
	if err := leave(n, server, 5*time.Second); err == nil {
		t.Error("the stop reported a complete handoff")
	}
	if refused, valid := len(n.GetHolders(simtest.OldVersion, contents[0])), len(n.GetHolders(simtest.OldVersion, contents[1])); refused != 1 || valid != 9 {
		t.Errorf("the records have %d and %d holders, expected 1 and 9", refused, valid)
	}
}
