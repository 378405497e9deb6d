package migration_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// cutOffWithFalseLeases partitions client away with 3 servers that claim a lease in every reply.
func cutOffWithFalseLeases(n *simtest.Network, client *simulation.Node, servers []*simulation.Node) {
	for _, server := range servers[:3] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply {
					reply.IsLeased = true
				}
				send(message)
			})
		}))
	}
	n.Partition(append([]*simulation.Node{client}, servers[:3]...))
}

// The split begins as the first server learns that v1 writes stop, so the provider has the last timestamp that permits them.
func TestNewOnlyIsReportedAfterTheLastTimestampHasExpiredByASlowClock(t *testing.T) {
	const clockTolerance = 10 * time.Second
	n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.ClockTolerance = clockTolerance })
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.NewClient.Host.SetClockOffset(time.Second - clockTolerance)
	n.Store(n.NewClient, 1)
	n.MustExecute(policy.CommandResume)
	hasStopped := func(node *simulation.Node) bool {
		return !node.Peer.Router.Directory.GetPolicy().Required.Contains(simtest.OldVersion)
	}
	if !n.WaitUntil(2*time.Minute, func() bool { return slices.ContainsFunc(n.GetServers(), hasStopped) }) {
		t.Fatal("v1 writes have not stopped")
	}
	cutOffWithFalseLeases(n, n.NewClient, slices.DeleteFunc(n.GetServers(), hasStopped))
	n.WaitForReportedPhase(migration.NewOnly)
	if hasStopped(n.NewClient) {
		t.Fatal("the provider has learned that v1 writes have stopped")
	}
	n.ExpectNoExposure(n.NewClient)
}

func TestCutOffReaderWithACompleteKeyspaceSendsNoV1PrefixInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit, simtest.ShortenRecordLifetime)
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitForPhase("prefer-new")
	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion) | keyspace.NewVersions(simtest.NewVersion))
	n.ExpectAbsent(n.NewContents(1), n.NewClient)
	cutOffWithFalseLeases(n, n.NewClient, n.GetServers())
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.NewOnly)
	var readCounts [keyspace.MaxVersion + 1]int
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); isQuery && query.Read != nil && from.Address == n.NewClient.Endpoint.Address {
			readCounts[query.Context.Keyspace]++
		}
	}
	for _, content := range n.NewContents(3) {
		n.ExpectOutcome(n.NewClient, content, lookup.Unavailable)
	}
	if readCounts[simtest.OldVersion] > 0 || readCounts[simtest.NewVersion] == 0 {
		t.Errorf("the reader sent %v reads by keyspace, expected some in v2 and none in v1", readCounts)
	}
}

func TestCutOffOldReaderFindsByPrefixInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit)
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitForPhase("prefer-new")
	stored, absent := n.Store(n.NewClient, 1)[0], n.NewContents(1)[0]
	cutOffWithFalseLeases(n, n.OldClient, n.GetReplicas(simtest.OldVersion, stored))
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.NewOnly)
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if from.Address == n.OldClient.Endpoint.Address && (bytes.Contains(encoded, stored[2:]) || bytes.Contains(encoded, absent[2:])) {
			t.Errorf("the old reader sent a multihash in a %T", message)
		}
	}
	n.ExpectOutcome(n.OldClient, stored, lookup.Found)
	n.ExpectOutcome(n.OldClient, absent, lookup.Unavailable)
}

func TestWrongClockOfOneCoordinatorStopsNoAnnounce(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0)
			for _, coordinator := range n.Coordinators {
				coordinator.Host.SetClockOffset(offset)
				n.Run(2 * n.Config.GetTimestampLifetime())
				n.Store(n.NewClient, 1)
				coordinator.Host.SetClockOffset(0)
			}
		})
	}
}

func TestTimestampOfCoordinatorsWhoseClocksAreAheadPermitsNothing(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	for _, coordinator := range n.Coordinators {
		coordinator.Host.SetClockOffset(time.Hour)
	}
	n.Run(2 * n.Config.MembershipLease)
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.GetTimestampBound())
	n.ExpectNoExposure(n.NewClient)
}
