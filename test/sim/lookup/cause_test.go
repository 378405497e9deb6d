package lookup_test

import (
	"slices"
	"strings"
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

func TestReasonNamesThePageThatPreventsNotFound(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	servers, reader := n.GetServers(), n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if index := slices.IndexFunc(servers, func(s *simulation.Node) bool { return s.Endpoint == from }); to == reader.Endpoint && index >= 2 {
			return 70 * time.Millisecond, true // so the holder is asked for a digest first
		}
		return time.Millisecond, true
	}
	n.WaitUntilReady()
	content, holders := n.NewContents(1)[0], servers[2:3]
	n.Plant(content, holders)
	simtest.InterceptRequests(holders, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		query, isQuery := request.(*wire.Query)
		return isQuery && query.Read != nil && !query.Read.NeedsDigests && !query.IsHealthQuery()
	})
	result := findWithOptions(n, reader, content, lookup.Options{Timeout: n.Config.RequestTimeout / 2})
	if expected := "19 of 20 replicas gave a conclusive answer, and 18 are needed, but a server has named a page"; result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, expected) {
		t.Errorf("the lookup ended %s with the reason %q, expected unavailable with %q", result.Outcome, result.Reason, expected)
	}
}
