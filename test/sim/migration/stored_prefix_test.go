package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The F servers that miss the writes answer first. v1 has several regions, so a reader lacks most of its views.
func TestReaderSendsV1NothingForAStoredRecordThatFReplicasLack(t *testing.T) {
	n := simtest.NewNetwork(t, 50, 20, simtest.UseLowGates, simtest.UseShortLifetime, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	runUntilShortlyBeforeThePass(n)
	waitForCompleteV2(n, 20*time.Second)
	lacking := listUpgradedServers(n)[:n.Config.FaultCount]
	simtest.InterceptRequests(lacking, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool { return simtest.IsWrite(request) })
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(lacking, func(server *simulation.Node) bool { return server.Endpoint == from || server.Endpoint == to }) {
			return time.Millisecond, true
		}
		return 10 * time.Millisecond, true
	}
	for range 6 {
		reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
		n.Run(3 * time.Second)
		content := n.Store(n.NewClient, 1)[0]
		position := simulation.GetScheme(simtest.OldVersion).Locate(content)
		n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
			query, isQuery := message.(*wire.Query)
			if !isQuery || query.Selection == wire.SelectNearest && query.Read == nil && query.Prefix.Len() <= 3 { // a table is filled with every prefix of 3 bits
				return
			}
			if from == reader.Endpoint && query.Context.Keyspace == simtest.OldVersion && query.Prefix.Len() > 2 && query.Prefix.Contains(position) {
				t.Errorf("the reader sent v1 a prefix of %d bits", query.Prefix.Len())
			}
		}
		n.ExpectOutcome(reader, content, lookup.Found)
		n.Observe = nil
	}
}
