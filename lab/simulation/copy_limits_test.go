package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestWriterQuotaDoesNotBindACopy(t *testing.T) {
	n := newNetwork(t, 8, 8)
	quota := store.Quota{MaxEntriesPerWriter: 10}
	for range 10 {
		n.storeAndExit(newVersion, quota.MaxEntriesPerWriter)
	}
	server := n.getServers()[0]
	restartWithQuota(quota, server)
	if n.waitUntilReady(); server.Disk.Stores[oldVersion].GetCount() != 100 {
		t.Errorf("the server has %d entries, expected 100", server.Disk.Stores[oldVersion].GetCount())
	}
}

func TestLeaseAcceptedUnderAnEarlierLifetimeIsCopied(t *testing.T) {
	n := newNetwork(t, 12, 12, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour })
	holders, content := n.getServers()[:3], n.newContents(1)
	n.Partition(holders)
	if err := n.Configure(newChange(t, "record_lifetime=24h")); err != nil {
		t.Fatal(err)
	}
	n.Run(time.Minute)
	provider := n.plantUntil(content[0], holders, n.Now().Add(48*time.Hour))
	n.Heal()
	n.Run(10 * time.Second)
	joiner := n.AddPeer(config.RoleServer, newVersion)
	n.waitUntilReady()
	if len(joiner.GetRecords(oldVersion, content[0])) != 1 {
		t.Error("the new server lacks the record")
	}
	n.expectFound(content, provider, n.oldClient)
}

func TestServerWithASlowClockTakesAHandoff(t *testing.T) {
	n := newNetwork(t, 9, 0)
	servers, content := n.getServers(), n.newContents(1)[0]
	slow := servers[1:4] // the stop waits for 6 of the other 8, and so for one of these
	for _, server := range slow {
		server.Host.SetClockOffset(-time.Minute)
	}
	n.Run(time.Second)
	n.plant(content, servers[:1])
	n.stop(servers[0])
	if holders := n.GetHolders(oldVersion, content); len(holders) < 6 {
		t.Errorf("%d servers have the record, expected at least 6", len(holders))
	}
	n.Run(10 * time.Millisecond) // for the requests that were in flight at the exit
	if count := len(n.GetHolders(oldVersion, content)); count != 8 {
		t.Errorf("%d servers have the record, expected 8", count)
	}
}

func TestLeaseBeyondEveryLifetimeStopsNoOtherRecord(t *testing.T) {
	n := newNetwork(t, 9, 0)
	server, contents := n.getServers()[0], n.newContents(2)
	n.plantUntil(contents[0], []*simulation.Node{server}, n.Now().Add(100*recordLifetime))
	n.plant(contents[1], []*simulation.Node{server})
	if err := n.leave(server, 5*time.Second); err == nil {
		t.Error("the stop reported a complete handoff")
	}
	if refused, valid := len(n.GetHolders(oldVersion, contents[0])), len(n.GetHolders(oldVersion, contents[1])); refused != 1 || valid != 9 {
		t.Errorf("the records have %d and %d holders, expected 1 and 9", refused, valid)
	}
}
