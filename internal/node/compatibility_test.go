package node_test

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/transport"
)

func TestOtherWireFormatIsNamedToTheUser(t *testing.T) {
	key := identity.GenerateKey()
	network := nodetest.NewConfig(identity.Endpoint{ID: key.ID()})
	coordinator, err := transport.Open(transport.Config{Key: key, Network: network.ID, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = coordinator.Close() }()
	coordinator.SetHandler(func(request transport.Request) { _ = request.Reply([]byte{1, 1, 1, 0, 0}) }) // a Failure of format 1
	network.Coordinators[0].Address = coordinator.Address()
	client := startNode(t, newConfig(t, network, config.RoleClient))
	waitUntil(t, "the mismatch is noticed", func() bool { return client.GetIncompatibility() != nil })
	result, err := client.Find(t.Context(), newMultihashes("absent", 1)[0], lookup.Options{Timeout: 10 * time.Millisecond})
	if err != nil || !strings.Contains(result.Reason, "format version 1") {
		t.Errorf("the lookup ended with reason %q, error %v, expected the coordinator's format", result.Reason, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := client.WaitUntilReady(ctx); err == nil || !strings.Contains(err.Error(), "format version 1") {
		t.Errorf("the wait ended with error %v, expected the coordinator's format", err)
	}
}
