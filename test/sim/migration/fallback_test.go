package migration_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// selectSeparable returns one of contents whose replica sets in the two keyspaces are disjoint.
func selectSeparable(n *simtest.Network, contents [][]byte) []byte {
	n.T.Helper()
	for _, content := range contents {
		if !slices.ContainsFunc(n.GetReplicas(simtest.OldVersion, content), func(node *simulation.Node) bool {
			return slices.Contains(n.GetReplicas(simtest.NewVersion, content), node)
		}) {
			return content
		}
	}
	n.T.Fatal("every content has a server that is a replica in both keyspaces")
	return nil
}

// findNeighborContent returns absent content with the same replica sets as content.
func findNeighborContent(n *simtest.Network, content []byte) []byte {
	for {
		candidate := n.NewContents(1)[0]
		if !slices.ContainsFunc([]keyspace.Version{simtest.OldVersion, simtest.NewVersion}, func(version keyspace.Version) bool {
			scheme := simulation.GetScheme(version)
			return !keyspace.NewPrefix(scheme.Locate(content), 6).Contains(scheme.Locate(candidate))
		}) {
			return candidate
		}
	}
}

func expectReason(n *simtest.Network, reader *simulation.Node, content []byte, expectedParts ...string) {
	n.T.Helper()
	result := simulation.Await(n.Cluster, func(done func(lookup.Result)) {
		reader.Peer.Find(content, lookup.Options{Timeout: 2 * time.Second}, done)
	})
	n.T.Log(result.Reason)
	for _, part := range expectedParts {
		if result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, part) {
			n.T.Fatalf("the lookup by %s ended %s because %q, expected %s and %q", reader.Name, result.Outcome, result.Reason, lookup.Unavailable, part)
		}
	}
}

// countReads runs action and counts the reads that reader sends to version, directly or through bridges.
func countReads(n *simtest.Network, reader *simulation.Node, version keyspace.Version, action func()) (count int) {
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		query, isQuery := message.(*wire.Query)
		delegated, isDelegated := message.(*wire.DelegatedRead)
		if from == reader.Endpoint && (isQuery && query.Read != nil && query.Context.Keyspace == version || isDelegated && delegated.Context.Keyspace == version) {
			count++
		}
	}
	action()
	n.Observe = nil
	return count
}

func TestOldReaderFindsARecordOfALostRangeThroughBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 60)
	content := selectSeparable(n, n.Store(n.NewClient, 20))
	absent := findNeighborContent(n, content)
	if count := countReads(n, n.OldClient, simtest.NewVersion, func() { n.ExpectAbsent([][]byte{absent}, n.OldClient) }); count > 0 {
		t.Errorf("a calm lookup asked %d bridges, expected none", count)
	}
	simtest.Crash(n.GetReplicas(simtest.OldVersion, content)...)
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
	n.Run(2 * n.Config.MembershipLease)
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
	// In serve-both a record may be missing from v2.
	n.ExpectOutcome(n.OldClient, absent, lookup.Unavailable)
}

func TestEitherCompleteKeyspaceAnswersEveryReader(t *testing.T) {
	for name, lostVersion := range map[string]keyspace.Version{"v1 is lost": simtest.OldVersion, "v2 is lost": simtest.NewVersion} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 60, 60, simtest.UseShortLifetime)
			for range 3 { // for an adoption of 80%
				n.AddPeer(config.RoleClient, simtest.NewVersion)
			}
			n.WaitForPhase("prefer-new")
			n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
			content := selectSeparable(n, n.Store(n.NewClient, 20))
			absent := findNeighborContent(n, content)
			if count := countReads(n, n.NewClient, simtest.OldVersion, func() { n.ExpectFound([][]byte{content}, n.NewClient, n.NewClient) }); count > 0 {
				t.Errorf("a calm lookup of stored content made %d reads in v1, expected none", count)
			}
			simtest.Crash(n.GetReplicas(lostVersion, content)...)
			n.Run(2 * n.Config.MembershipLease)
			if counts := n.CountExposures(func() {
				n.ExpectFound([][]byte{content}, n.NewClient, n.NewClient)
				// A provider that cannot reach v2 may have the content in v1.
				n.ExpectOutcome(n.NewClient, absent, map[keyspace.Version]lookup.Outcome{simtest.OldVersion: lookup.Unavailable, simtest.NewVersion: lookup.NotFound}[lostVersion])
			}); counts["*wire.Query"] > 0 {
				t.Errorf("messages with a multihash: %v", counts)
			}
			n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
			n.ExpectAbsent([][]byte{absent}, n.OldClient)
		})
	}
}

func TestNewReaderNeverReadsV1OnceThatIsNotWritten(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	n.MoveToNewOnly()
	n.WaitUntilComplete(keyspace.NewVersions(simtest.NewVersion))
	simtest.Crash(n.GetServers()[:10]...)
	if count := countReads(n, n.NewClient, simtest.OldVersion, func() { n.ExpectOutcome(n.NewClient, n.NewIntendedContent(), lookup.Unavailable) }); count > 0 {
		t.Errorf("the reader made %d reads in v1, expected none", count)
	}
}

func TestUnavailableNamesItsCauseAndTheRemedy(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0, func(p *config.Parameters) { p.WriteGrace = 8 * time.Second })
	absent := n.NewContents(1)[0]
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	expectReason(n, n.OldClient, absent, "20 without a membership lease", "restart the coordinators")
	simtest.Start(n.Coordinators...)
	n.WaitUntilReady()
	// The reader asks the other replicas only once one has answered, so the first that it asks survives.
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); isQuery && query.Read != nil && from == n.OldClient.Endpoint {
			n.Observe = nil
			others := slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, absent), func(replica *simulation.Node) bool { return replica.Endpoint == to })
			simtest.Crash(others[:16]...)
		}
	}
	expectReason(n, n.OldClient, absent, "16 did not reply", "Retry in 3s")
	n.Run(n.Config.MembershipLease)
	expectReason(n, n.OldClient, absent, "20 held by a suspected split", "wayfern membership declare-crashed")
	n.DeclareCrashed()
	expectReason(n, n.OldClient, absent, "16 of the key's 20 earlier replicas are lost", "wayfern membership waive")
}

func TestUnavailableNamesTheReplicasIfNoneThatWasAskedAnswers(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	n.Observe = func(from, to identity.Endpoint, _ wire.Message, _ []byte) {
		if from == n.OldClient.Endpoint {
			simtest.Crash(slices.DeleteFunc(n.GetRunning(config.RoleServer), func(server *simulation.Node) bool { return server.Endpoint != to })...)
		}
	}
	expectReason(n, n.OldClient, n.NewContents(1)[0], "no server answered", "replicas may have stopped", "retry in 3s")
}

func TestOldReaderGetsTheCauseFromItsBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	expectReason(n, n.OldClient, n.NewContents(1)[0], `One reports "0 of 20 replicas gave a conclusive answer, and 18 are needed (20 without a membership lease)`)
}
