package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The other bridges lose the provider's requests until its check has ended, so that too draws the colluders.
func TestRecordThatColludingBridgesAlsoCheckedIsCorrected(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseMinuteInterval)
	n.MoveToNewOnly()
	servers, isDropping := n.GetServers(), true
	editConversions(servers[:wire.DelegateCount], func(_ *simulation.Node, reply *wire.ConvertReply) {
		for index := range reply.Conversions {
			reply.Conversions[index].Position[0] ^= 0x80
		}
	})
	simtest.InterceptRequests(servers[wire.DelegateCount:], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConversion := request.(*wire.Convert)
		return isConversion && isDropping
	})
	n.Run(2 * time.Second) // the client learns the policy
	content := n.Store(n.OldClient, 1)[0]
	n.Run(2 * n.Config.ReannounceInterval)
	isDropping = false
	n.Run(5 * n.Config.ReannounceInterval)
	result := n.NewClient.Find(content)
	knownbug.ExpectFailure(t, 19, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}

func TestV2HasEveryRecordWhenV1WritesStop(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 3000)
	n.WaitForNewOnly()
	missingCount := n.CountLapsed(simtest.NewVersion, contents)
	knownbug.ExpectFailure(t, 405, func(t testing.TB) {
		if missingCount > 0 {
			t.Errorf("v2 lacks %d of %d records of a running provider", missingCount, len(contents))
		}
	})
}

func TestReaderWithSkipV1ReadsFindsARecordThatOnlyV1Has(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseShortLifetime)
	n.MustConfigure(simtest.NewChange(t, "skip_v1_reads=true"))
	runUntilShortlyBeforeThePass(n)
	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
	contents := n.NewContents(1)
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	result := n.NewClient.Find(contents[0])
	knownbug.ExpectFailure(t, 406, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}

// Only the old servers have the records, and no repair moves them after the heal.
func TestPassJustAfterAHealConvertsTheRecordsOfOldServers(t *testing.T) {
	const upgradedCount = 12
	n := simtest.NewNetwork(t, upgradedCount+quorum.MinHolderCount, upgradedCount, simtest.UseShortLifetime)
	upgraded, old := n.GetServers()[:upgradedCount], n.GetServers()[upgradedCount:]
	runUntilShortlyBeforeThePass(n)
	isAmong := func(servers []*simulation.Node, endpoint identity.Endpoint) bool {
		return slices.ContainsFunc(servers, func(server *simulation.Node) bool { return server.Endpoint.ID == endpoint.ID })
	}
	isPartitioned, isRepair := true, false
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		isRepair = wire.GetPurpose(message) == wire.PurposeRepair
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isAcross := isAmong(upgraded, from) && isAmong(old, to) || isAmong(old, from) && isAmong(upgraded, to)
		return time.Millisecond, !isAcross || !isPartitioned && !isRepair
	}
	n.Run(10 * time.Second)
	contents := n.NewContents(20)
	putInV1(n, virtual.NewKey(9000), contents, false, func([]byte) []*simulation.Node { return old })
	isPartitioned = false
	waitForCompleteV2(n, 40*time.Second)
	expectWriteQuorumInV2(n, contents)
}

func TestMarkDoesNotWaitForARangeWithoutAnUpgradedHolder(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseLowGates, simtest.UseShortLifetime, func(p *config.Parameters) { p.AwaitComplete = true })
	n.AddClosestServers(n.NewContents(1)[0], keyspace.ReplicaCount)
	n.WaitUntilReady()
	runUntilShortlyBeforeThePass(n)
	n.MustExecute(policy.CommandResume)
	n.Run(2 * n.Config.GetHorizon())
	status := n.GetMigrationStatus()
	knownbug.ExpectFailure(t, 416, func(t testing.TB) {
		if !status.Keyspaces[1].Complete {
			t.Errorf("v2 is incomplete two horizons after its mark was due: %s", status.WaitingFor)
		}
	})
}
