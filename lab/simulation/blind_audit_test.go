package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// One faulty server copies an old provider's claims from its v1 store to wrong
// positions in v2. They must not pass for the converted records.
func TestMisplacedClaimsDoNotPassAnAudit(t *testing.T) {
	n := newNetwork(t, 10, 10, useShortLifetime)
	provider, faulty := n.oldClient, n.getServers()[0]
	contents := n.store(provider, 40)
	var misplaced []record.Record
	if err := faulty.Disk.Stores[oldVersion].Scan(record.Range{}, 0, func(r *record.Record) bool {
		converted := record.NewRecord(simulation.GetScheme(newVersion), n.Config.ID, r.Entry.Key, r.Entry.Claim, r.Lease)
		position := keyspace.Position(converted.Entry.Key).FlipBit(keyspace.BitCount - 1)
		converted.Entry.Key = position[:]
		misplaced = append(misplaced, converted)
		return true
	}); err != nil || len(misplaced) != len(contents) {
		t.Fatalf("the server has %d of %d records, and error %v", len(misplaced), len(contents), err)
	}
	for _, server := range n.getServers()[1:] {
		if _, err := n.sendRequest(faulty, server, &wire.Store{Context: wire.Context{Keyspace: newVersion}, Batch: record.NewBatch(misplaced)}); err != nil {
			t.Fatal(err)
		}
	}
	provider.Crash()
	n.waitForPhase("prefer-new")
	provider.Start()
	n.Run(n.Config.GetHorizon() + n.Config.ReannounceInterval)
	n.expectFound(contents, provider, n.newClient)
}
