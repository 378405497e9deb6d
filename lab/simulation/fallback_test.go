package simulation_test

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
)

// selectSeparable returns one of contents whose replica sets in the two keyspaces are disjoint.
func (n *network) selectSeparable(contents [][]byte) []byte {
	n.t.Helper()
	for _, content := range contents {
		if !slices.ContainsFunc(n.getReplicas(oldVersion, content), func(node *simulation.Node) bool { return slices.Contains(n.getReplicas(newVersion, content), node) }) {
			return content
		}
	}
	n.t.Fatal("every content has a server that is a replica in both keyspaces")
	return nil
}

// findNeighborContent returns absent content with the same replica sets as content.
func (n *network) findNeighborContent(content []byte) []byte {
	for {
		candidate := n.newContents(1)[0]
		if !slices.ContainsFunc([]keyspace.Version{oldVersion, newVersion}, func(version keyspace.Version) bool {
			scheme := simulation.GetScheme(version)
			return !keyspace.NewPrefix(scheme.Locate(content), 6).Contains(scheme.Locate(candidate))
		}) {
			return candidate
		}
	}
}

func (n *network) waitUntilComplete(expected keyspace.Versions) {
	n.t.Helper()
	if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool { return n.newClient.Peer.GetStatus().Policy.Complete == expected }) {
		n.t.Fatalf("the complete keyspaces did not become %v", expected.List())
	}
}

func (n *network) expectReason(reader *simulation.Node, content []byte, expectedParts ...string) {
	n.t.Helper()
	result := simulation.Await(n.Cluster, func(done func(lookup.Result)) {
		reader.Peer.Find(content, lookup.Options{Timeout: 2 * time.Second}, done)
	})
	n.t.Log(result.Reason)
	for _, part := range expectedParts {
		if result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, part) {
			n.t.Fatalf("the lookup by %s ended %s because %q, expected %s and %q", reader.Name, result.Outcome, result.Reason, lookup.Unavailable, part)
		}
	}
}

// countReads runs action and counts the reads that reader sends to version, directly or through bridges.
func (n *network) countReads(reader *simulation.Node, version keyspace.Version, action func()) (count int) {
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
	n := newNetwork(t, 60, 60)
	content := n.selectSeparable(n.store(n.newClient, 20))
	absent := n.findNeighborContent(content)
	if count := n.countReads(n.oldClient, newVersion, func() { n.expectAbsent([][]byte{absent}, n.oldClient) }); count > 0 {
		t.Errorf("a calm lookup asked %d bridges, expected none", count)
	}
	crash(n.getReplicas(oldVersion, content)...)
	n.expectFound([][]byte{content}, n.newClient, n.oldClient)
	n.Run(2 * n.Config.MembershipLease)
	n.expectFound([][]byte{content}, n.newClient, n.oldClient)
	// In serve-both a record may be missing from v2.
	n.expectOutcome(n.oldClient, absent, lookup.Unavailable)
}

func TestEitherCompleteKeyspaceAnswersEveryReader(t *testing.T) {
	for name, lostVersion := range map[string]keyspace.Version{"v1 is lost": oldVersion, "v2 is lost": newVersion} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 60, 60, useShortLifetime)
			for range 3 { // for an adoption of 80%
				n.AddPeer(config.RoleClient, newVersion)
			}
			n.waitForPhase("prefer-new")
			n.waitUntilComplete(keyspace.NewVersions(oldVersion, newVersion))
			content := n.selectSeparable(n.store(n.newClient, 20))
			absent := n.findNeighborContent(content)
			if count := n.countReads(n.newClient, oldVersion, func() { n.expectFound([][]byte{content}, n.newClient, n.newClient) }); count > 0 {
				t.Errorf("a calm lookup of stored content made %d reads in v1, expected none", count)
			}
			crash(n.getReplicas(lostVersion, content)...)
			n.Run(2 * n.Config.MembershipLease)
			if counts := n.countExposures(func() {
				n.expectFound([][]byte{content}, n.newClient, n.newClient)
				// A provider that cannot reach v2 may have the content in v1.
				n.expectOutcome(n.newClient, absent, map[keyspace.Version]lookup.Outcome{oldVersion: lookup.Unavailable, newVersion: lookup.NotFound}[lostVersion])
			}); counts["*wire.Query"] > 0 {
				t.Errorf("messages with a multihash: %v", counts)
			}
			n.expectFound([][]byte{content}, n.newClient, n.oldClient)
			n.expectAbsent([][]byte{absent}, n.oldClient)
		})
	}
}

func TestNewReaderNeverReadsV1OnceThatIsNotWritten(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime)
	n.moveToNewOnly()
	n.waitUntilComplete(keyspace.NewVersions(newVersion))
	crash(n.getServers()[:10]...)
	if count := n.countReads(n.newClient, oldVersion, func() { n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.Unavailable) }); count > 0 {
		t.Errorf("the reader made %d reads in v1, expected none", count)
	}
}

func TestUnavailableNamesItsCauseAndTheRemedy(t *testing.T) {
	n := newNetwork(t, 40, 0, func(p *config.Parameters) { p.WriteGrace = 8 * time.Second })
	absent := n.newContents(1)[0]
	crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	n.expectReason(n.oldClient, absent, "20 without a membership lease", "restart the coordinators")
	start(n.Coordinators...)
	n.waitUntilReady()
	crash(n.getReplicas(oldVersion, absent)[:16]...)
	n.expectReason(n.oldClient, absent, "16 did not reply", "Retry in 3s")
	n.Run(n.Config.MembershipLease)
	n.expectReason(n.oldClient, absent, "20 held by a suspected split", "wayfern membership declare-crashed")
	n.declareCrashed()
	n.expectReason(n.oldClient, absent, "16 of the key's 20 earlier replicas are lost", "wayfern membership waive")
}

func TestOldReaderGetsTheCauseFromItsBridges(t *testing.T) {
	n := newNetwork(t, 22, 22)
	n.moveToNewOnly()
	n.execute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	n.expectReason(n.oldClient, n.newContents(1)[0], `One reports "0 of 20 replicas gave a conclusive answer, and 18 are needed (20 without a membership lease)`)
}
