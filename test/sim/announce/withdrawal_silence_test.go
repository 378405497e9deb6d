package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestUnansweredQueriesDoNotPostponeAWithdrawal(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	contents, provider := n.Store(n.OldClient, 1), n.OldClient
	simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isQuery := request.(*wire.Query)
		return isQuery && caller.Address.Addr() == provider.Endpoint.Address.Addr()
	})
	if !n.WaitUntil(time.Minute, provider.Peer.GetProvider().Router.IsCutOff) {
		t.Fatal("the provider does not count as cut off, expected that after its next probe")
	}
	provider.Peer.Withdraw(contents, func(int, error) {})
	n.Run(2 * time.Second)
	n.ExpectNotFound(contents, n.NewClient)
}
