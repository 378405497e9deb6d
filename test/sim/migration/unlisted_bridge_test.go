package migration_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Revoked servers still answer walks. These deny every record, and the listed bridges are silent.
func TestOldPeersUseOnlyListedBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 16, 16, simtest.UseProductionLifetime)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPolicy("old readers", func(p *policy.Policy) bool { return p.MinReadVersion == simtest.OldVersion })
	unlisted, listed := n.GetServers()[:4], n.GetServers()[4:]
	revocation := &admission.Revocation{Time: n.Now().UnixMilli()}
	for _, server := range unlisted {
		revocation.Servers = append(revocation.Servers, server.Key.ID())
	}
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandRevoke, Revocation: revocation}); err != nil {
		t.Fatal(err)
	}
	n.Run(4 * n.Config.MembershipLease)
	n.DeclareCrashed()
	n.Run(2 * n.Config.MembershipLease)
	content := n.Store(n.NewClient, 1)[0]
	n.OldClient.Crash()
	n.OldClient.Start()
	n.ExpectOutcome(n.OldClient, content, lookup.Found)

	requestCount := 0
	simtest.InterceptRequests(listed, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isRead := request.(*wire.DelegatedRead)
		_, isConvert := request.(*wire.Convert)
		return isRead || isConvert
	})
	simtest.InterceptRequests(unlisted, func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		switch request := request.(type) {
		case *wire.DelegatedRead:
			send(&wire.DelegatedReadReply{Context: request.Context, IsExhaustive: true})
		case *wire.Convert:
		default:
			return false
		}
		requestCount++
		return true
	})
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	if _, err := n.OldClient.Provide(n.NewContents(1)...); err != nil || requestCount > 0 {
		t.Errorf("unlisted servers got %d requests with a multihash, expected 0; Provide returned %v", requestCount, err)
	}
}
