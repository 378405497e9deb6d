package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// One claim is invalid on all its replicas. Another is invalid on all but 3 old servers, which convert nothing.
func TestInvalidClaimsDelayNoProofAndHideNoValidOne(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 15, simtest.UseShortLifetime, simtest.DisableTimedRepair)
	runUntilShortlyBeforeThePass(n)
	contents, upgraded := n.NewContents(5), listUpgradedServers(n)
	writeOnlyV1(n, virtual.NewKey(9999), contents)
	old := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return slices.Contains(upgraded, server) })
	for index, servers := range [][]*simulation.Node{n.GetServers(), slices.Concat(upgraded, old[3:])} {
		for _, server := range servers {
			corrupted := server.GetRecords(simtest.OldVersion, contents[index])[0]
			corrupted.Entry.Claim.Signature[40]++
			storetest.RequireNoError(t, server.Disk.Stores[simtest.OldVersion].Replace([]record.Record{corrupted}))
		}
	}
	waitForCompleteV2(n, 20*time.Second)
	if expectWriteQuorumInV2(n, contents[1:]); len(n.GetHolders(simtest.NewVersion, contents[0])) > 0 {
		t.Error("v2 has the invalid claim")
	}
}
