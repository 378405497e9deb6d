package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newWithdrawalNetwork returns a network in which repair moves nothing during a test.
func newWithdrawalNetwork(t *testing.T) *simtest.Network {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	return n
}

func TestLookupDropsClaimsWhoseWithdrawalsNoPageHas(t *testing.T) {
	for name, scenario := range map[string]struct {
		providerCount, holderCount int
		bulkOutcome                lookup.Outcome
	}{
		"more withdrawals than a page has": {record.MaxPageWithdrawalCount + 8, 20, ""},
		"most replicas lack the entry":     {1, 5, lookup.NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWithdrawalNetwork(t)
			content := n.NewContents(1)[0]
			replicas := n.GetReplicas(simtest.OldVersion, content)
			for range scenario.providerCount {
				n.PlantWithdrawal(n.Plant(content, replicas[:scenario.holderCount]), replicas[5:])
			}
			n.ExpectNotFound([][]byte{content})
			n.ExpectBulkOutcome(n.NewClient, [][]byte{content}, scenario.bulkOutcome)
			provider := n.Plant(content, replicas[17:])
			n.ExpectFound([][]byte{content}, provider)
			if result := n.NewClient.Find(content); result.IsPartial {
				t.Errorf("the result for a record on 3 holders is partial: %+v", result)
			}
		})
	}
}

func TestOnlyClaimsOfAMinorityAreChecked(t *testing.T) {
	n, checkCount := newWithdrawalNetwork(t), 0
	var refusal *wire.Failure
	simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
		_, isCheck := request.(*wire.WithdrawalCheck)
		if isCheck {
			if checkCount++; caller.ID == n.NewClient.Key.ID() {
				t.Error("a check has the id of its reader, expected an anonymous request")
			}
			send(refusal)
		}
		return isCheck
	})
	for _, step := range []struct {
		holderCount          int
		reason               wire.FailureCode
		isChecked, isPartial bool
	}{
		{15, wire.FailureInternal, false, false},
		{3, wire.FailureInternal, true, true},
		{3, wire.FailureUnsupported, true, false},
	} {
		content := n.NewContents(1)[0]
		n.Plant(content, n.GetServers()[:step.holderCount])
		checkCount, refusal = 0, wire.NewFailure(step.reason, "refused by the test")
		if result := n.ExpectOutcome(n.NewClient, content, lookup.Found); result.IsPartial != step.isPartial || (checkCount > 0) != step.isChecked {
			t.Errorf("the lookup sent %d checks and has IsPartial = %t, expected %+v", checkCount, result.IsPartial, step)
		}
	}
}

func TestSuggestedPrefixCountsWithdrawnKeys(t *testing.T) {
	const keyCount, expectedLength = 2048, 8
	n := simtest.NewNetwork(t, 8, 0)
	n.Withdraw(n.OldClient, n.Store(n.OldClient, keyCount))
	n.Run(2*n.Config.RepairInterval + 2*n.Config.RenewInterval)
	query := &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, Prefix: keyspace.Prefix{}.Child(0), NeedsView: true}
	for _, server := range n.GetRunning(config.RoleServer) {
		reply := simulation.Await(n.Cluster, func(done func(wire.Message)) { server.Peer.HandleRequest(host.Caller{}, query, done) })
		if length := reply.(*wire.QueryReply).PrefixLength; length != expectedLength {
			t.Errorf("%s suggests %d bits for %d withdrawn keys, expected %d", server.Name, length, keyCount, expectedLength)
		}
	}
}

// The nearest replicas have missed the withdrawal, and the others answer after the idle timeout.
func TestSlowReplicasSettleAClaimBeforeThePartialResult(t *testing.T) {
	n := newWithdrawalNetwork(t)
	servers, staleCount, replyDelay := n.GetServers(), 3, 20*time.Millisecond
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(servers[staleCount:], func(server *simulation.Node) bool { return from == server.Endpoint }) {
			return replyDelay, true
		}
		return time.Millisecond, true
	}
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	content := n.NewContents(1)[0]
	n.PlantWithdrawal(n.Plant(content, servers), servers[staleCount:])
	replyDelay = n.Config.RequestTimeout * 9 / 10
	n.ExpectOutcome(n.OldClient, content, lookup.NotFound, lookup.Unavailable)
}
