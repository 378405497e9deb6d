package lookup_test

import (
	"regexp"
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

// More lookups start than the limiter admits at once.
func TestReasonNamesTheWholeTimeoutOfALookupThatWaited(t *testing.T) {
	const timeout, lookupCount = 8 * time.Second, 200
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	simtest.Crash(n.GetServers()[:3]...)
	timeoutPattern, counts := regexp.MustCompile(`within ([^;:]+)`), map[string]int{}
	for _, content := range n.PlantIntents(n.NewContents(lookupCount)) {
		n.OldClient.Peer.Find(content, lookup.Options{Timeout: timeout}, func(result lookup.Result) {
			if match := timeoutPattern.FindStringSubmatch(result.Reason); match != nil {
				counts[match[1]]++
			}
		})
	}
	if n.Run(2 * timeout); len(counts) != 1 || counts[timeout.String()] == 0 {
		t.Errorf("the reasons name the timeouts %v, expected only %v", counts, timeout)
	}
}
