package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// One claim is invalid on all its replicas. Another is invalid on all but 3 old servers, which convert nothing.
func TestInvalidClaimsDelayNoProofAndHideNoValidOne(t *testing.T) {
	n := simtest.NewNetwork(t, 50, 40, simtest.UseShortLifetime, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	runUntilShortlyBeforeThePass(n)
	listOldReplicas := func(content []byte) []*simulation.Node {
		return slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, content), func(server *simulation.Node) bool { return server.Peer.GetHolder(simtest.NewVersion) != nil })
	}
	contents := slices.DeleteFunc(n.NewContents(20), func(content []byte) bool { return len(listOldReplicas(content)) < 3 })
	writeOnlyV1(n, virtual.NewKey(9999), contents)
	for index, validHolders := range [][]*simulation.Node{nil, listOldReplicas(contents[1])[:3]} {
		servers := slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, contents[index]), func(server *simulation.Node) bool { return slices.Contains(validHolders, server) })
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
