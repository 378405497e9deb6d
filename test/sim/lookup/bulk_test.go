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
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestBulkLookupSharesRequestsAndSendsOnlyPrefixes(t *testing.T) {
	n := simtest.NewNetwork(t, 90, 30)
	stored, absent := n.Store(n.OldClient, 1500), n.NewContents(1500)
	n.Run(5 * time.Second)
	for _, reader := range []*simulation.Node{n.OldClient, n.AddPeer(config.RoleClient, simtest.NewVersion)} {
		n.WaitUntilReady()
		readCount := 0
		n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
			query, isQuery := message.(*wire.Query)
			if !isQuery || from != reader.Endpoint || query.Read == nil {
				return
			}
			if readCount++; len(query.Read.Multihash) > 0 || query.Context.Keyspace != simtest.OldVersion {
				t.Errorf("%s sent %+v in keyspace %d, expected only prefixes in v1", reader.Name, query.Read, query.Context.Keyspace)
			}
			for _, prefix := range append([]keyspace.Prefix{query.Prefix}, query.Read.MorePrefixes...) {
				if expected := reader.Peer.Router.NewQuery(simtest.OldVersion, keyspace.Position{}).Prefix.Len(); prefix.Len() > expected {
					t.Errorf("%s sent a prefix of %d bits, expected the %d of a single lookup", reader.Name, prefix.Len(), expected)
				}
			}
		}
		n.ExpectBulkOutcome(reader, stored, lookup.Found)
		n.ExpectBulkOutcome(reader, absent, lookup.NotFound)
		if readCount > len(stored)+len(absent) {
			t.Errorf("%s sent %d reads, expected under one for each id", reader.Name, readCount)
		}
	}
}

func TestBulkLookupFindsEveryProviderOnThreeHolders(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	contents, servers := n.NewContents(6), n.GetServers()
	for _, content := range contents {
		n.Plant(content, servers[:3])
		n.Plant(content, servers[17:])
	}
	simtest.Crash(servers[:2]...)
	for index, result := range n.FindBulk(n.NewClient, contents) {
		if result == nil || len(result.Providers) != 2 || result.IsPartial {
			t.Errorf("the result at index %d is %+v, expected both providers", index, result)
		}
	}
}

func TestBulkLookupProvesNothingWithThreeSilentReplicas(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	contents, holders := n.NewContents(3), n.GetServers()[:3]
	for _, content := range contents {
		n.Plant(content, holders)
	}
	simtest.DelayRequests(holders, n.NewClient, time.Hour)
	n.ExpectBulkOutcome(n.NewClient, contents, "")
}

func TestBulkLookupProvesNothingFromIncompleteReplies(t *testing.T) {
	for name, editReply := range map[string]func(reply *wire.QueryReply, read *wire.Read){
		"later answers are left out": func(reply *wire.QueryReply, _ *wire.Read) { reply.MoreAnswers = nil },
		"pages are truncated": func(reply *wire.QueryReply, read *wire.Read) {
			if !read.NeedsDigests {
				reply.MoreAnswers, reply.Groups, reply.IsTruncated = nil, nil, true
			}
		},
		"answers have no authority": func(reply *wire.QueryReply, _ *wire.Read) {
			reply.ReplaceAnswer(&wire.PrefixAnswer{})
			clear(reply.MoreAnswers)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewSettledNetwork(t, 20)
			contents, holders := n.NewContents(30), n.GetServers()[:3]
			for _, content := range contents {
				n.Plant(content, holders)
			}
			for _, holder := range holders {
				simtest.InterceptRequests([]*simulation.Node{holder}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
					query, isQuery := request.(*wire.Query)
					if !isQuery || query.Read == nil {
						return false
					}
					holder.Peer.HandleRequest(caller, request, func(message wire.Message) {
						if reply, isReply := message.(*wire.QueryReply); isReply {
							editReply(reply, query.Read)
						}
						send(message)
					})
					return true
				})
			}
			results := n.FindBulk(n.NewClient, contents)
			if slices.ContainsFunc(results, func(result *lookup.Result) bool { return result != nil && result.Outcome != lookup.Found }) || !slices.Contains(results, nil) {
				t.Errorf("the results are %v, expected no NOT_FOUND, and some that need a single lookup", results)
			}
		})
	}
}

func TestBulkLookupHidesWithdrawnRecordsAndLeavesLongListsOpen(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	withdrawn, popular := n.Store(n.OldClient, 5), n.NewContents(1)
	n.OldClient.Peer.Withdraw(withdrawn, func(_ int, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	for range 20 {
		n.Plant(popular[0], n.GetServers())
	}
	n.Run(5 * time.Second)
	n.ExpectBulkOutcome(n.NewClient, withdrawn, lookup.NotFound)
	n.ExpectBulkOutcome(n.NewClient, popular, "")
}

func TestBulkLookupDropsAForgedClaimAmongValidOnes(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	contents := n.Store(n.OldClient, 20)
	n.Run(time.Second)
	forged := n.GetServers()[0].GetRecords(simtest.OldVersion, contents[7])
	forged[0].Entry.Claim.Signature[3]++
	for _, server := range n.GetServers() {
		if err := server.Peer.GetHolder(simtest.OldVersion).Records.Replace(forged); err != nil {
			t.Fatal(err)
		}
	}
	for index, result := range n.FindBulk(n.NewClient, contents) {
		if isFound := result != nil && result.Outcome == lookup.Found; isFound != (index != 7) {
			t.Errorf("the result at index %d is %+v, expected all but index 7 to be found", index, result)
		}
	}
}

func TestBulkLookupFollowsNewViews(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0)
	stored, absent := n.Store(n.OldClient, 200), n.NewContents(200)
	n.ExpectBulkOutcome(n.NewClient, stored, lookup.Found)
	n.NewClient.Host.Pause()
	for range 4 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Run(5 * n.Config.MembershipLease)
	n.NewClient.Host.Resume()
	n.ExpectBulkOutcome(n.NewClient, absent, lookup.NotFound)
	n.ExpectBulkOutcome(n.NewClient, stored, lookup.Found)
}

func TestBulkLookupIsNeverWrongUnderChurn(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 2, 3}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 45, 20)
		stored, absent, definiteCount := n.Store(n.OldClient, 200), n.NewContents(200), 0
		const roundCount = 8
		for range roundCount {
			simtest.Crash(n.SelectServers(1)...)
			n.AddPeer(config.RoleServer, simtest.NewVersion)
			n.Run(time.Duration(seed) * n.Config.MembershipLease / 2)
			for index, result := range n.FindBulk(n.NewClient, slices.Concat(stored, absent)) {
				if result == nil {
					continue
				}
				if definiteCount++; (result.Outcome == lookup.Found) != (index < len(stored)) {
					t.Fatalf("the outcome at index %d of %d stored ids is %s", index, len(stored), result.Outcome)
				}
			}
		}
		if total := roundCount * (len(stored) + len(absent)); definiteCount < total/2 {
			t.Errorf("%d of %d ids needed no single lookup, expected at least half", definiteCount, total)
		}
	})
}
