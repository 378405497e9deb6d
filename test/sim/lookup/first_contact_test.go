package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Every round trip takes 300 ms, and the new peers reach 3 servers only through relays.
func TestFirstContactsOverDistantAndBrokenLinks(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	var added []identity.Endpoint
	cutServers := n.GetServers()[:3]
	isCut := func(from, to identity.Endpoint) bool {
		return slices.Contains(added, from) && slices.ContainsFunc(cutServers, func(server *simulation.Node) bool { return server.Endpoint == to })
	}
	content := n.NewContents(1)[0]
	n.Plant(content, cutServers)
	n.AddHandshakes(func(from, to identity.Endpoint) (time.Duration, bool) {
		return 150 * time.Millisecond, !isCut(from, to) && !isCut(to, from)
	})
	client := n.AddPeer(config.RoleClient, simtest.OldVersion)
	added = append(added, client.Endpoint)
	n.WaitUntilReady()
	n.ExpectOutcome(client, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(1), client)
	n.Store(client, 1)
	added = append(added, n.AddPeer(config.RoleServer, simtest.OldVersion).Endpoint)
	n.WaitUntilReady()
}
