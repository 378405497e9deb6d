package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// pageReadCounter counts the reads of rows under a prefix.
type pageReadCounter struct {
	store.Records
	prefix keyspace.Prefix
	count  *int
}

func (c pageReadCounter) ReadPages(prefix keyspace.Prefix, after *record.ClaimID, pageSize int, cutoff int64, visit func([]record.Record, bool) bool) error {
	if prefix.Overlaps(c.prefix) {
		*c.count++
	}
	return c.Records.ReadPages(prefix, after, pageSize, cutoff, visit)
}

func TestOnlyReadsOfPagesReachTheRowsOfAStore(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	stored, absent := n.Store(n.OldClient, 50)[0], n.NewContents(1)[0]
	plantProviders(n, simtest.OldVersion, stored, 5)
	for _, c := range []struct {
		content      []byte
		expected     lookup.Outcome
		maxReadCount int
	}{{absent, lookup.NotFound, 0}, {stored, lookup.Found, 2}} {
		readCount := 0
		for _, server := range n.GetServers() {
			holder := server.Peer.GetHolder(simtest.OldVersion)
			holder.Records = pageReadCounter{holder.Records, keyspace.NewPrefix(holder.Scheme.Locate(c.content), keyspace.BitCount), &readCount}
		}
		if result := n.ExpectOutcome(n.OldClient, c.content, c.expected); readCount > c.maxReadCount || result.IsPartial {
			t.Errorf("%+v took %d reads of rows, expected a whole result after at most %d", result, readCount, c.maxReadCount)
		}
	}
}

func TestWithdrawalsSendNoReadOfDigestsToTheRows(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	contents := n.Store(n.OldClient, 50)
	shared, withdrawn := contents[0], contents[1]
	plantProviders(n, simtest.OldVersion, shared, 5)
	n.Withdraw(n.OldClient, contents)
	n.Run(time.Minute)
	for _, c := range []struct {
		content       []byte
		expected      lookup.Outcome
		providerCount int
	}{{withdrawn, lookup.NotFound, 0}, {shared, lookup.Found, 5}} {
		readCount := 0
		for _, server := range n.GetServers() {
			holder := server.Peer.GetHolder(simtest.OldVersion)
			holder.Records = pageReadCounter{holder.Records, keyspace.NewPrefix(holder.Scheme.Locate(c.content), keyspace.BitCount), &readCount}
		}
		if result := n.ExpectOutcome(n.OldClient, c.content, c.expected); readCount > 3 || result.IsPartial || len(result.Providers) != c.providerCount {
			t.Errorf("%+v took %d reads of rows, expected %d providers after at most 3", result, readCount, c.providerCount)
		}
	}
}

// The nearest replica forges a claim whose fingerprint equals the true one. That would take 2^64
// hashes, so the other replicas send the outline of the forged page instead of their own.
func TestForgedClaimWithATrueFingerprintHidesNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	content, scheme, forger := n.Store(n.OldClient, 1)[0], simulation.GetScheme(simtest.OldVersion), n.GetServers()[0]
	setFixedDelays(n, forger)
	n.ExpectNotFound(n.NewContents(3), n.OldClient)
	var forged *record.Page
	editReadReplies(forger, func(reply *wire.QueryReply) {
		for i, group := range reply.Groups {
			encoded, _ := scheme.Open(n.Config.ID, scheme.Locate(content), group)
			if forged = (&record.Page{}); codec.Decode(encoded, forged) != nil {
				t.Fatal("the page is malformed")
			}
			forged.Claims[0].Signature[0]++
			reply.Groups[i] = scheme.Seal(n.Config.ID, scheme.Locate(content), codec.Encode(forged))
		}
	})
	matchCount := 0
	for _, server := range n.GetServers()[1:] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply && len(reply.Digests) == 1 && forged != nil {
					hasher := record.NewPageHasher(n.Config.ID, request.(*wire.Query).Read.Salt)
					reply.Digests[0].Hash = hasher.ComputeOutlineHash(record.NewOutline(scheme, n.Config.ID, content, forged))
					matchCount++
				}
				send(message)
			})
		}))
	}
	if n.ExpectOutcome(n.OldClient, content, lookup.Found); matchCount < keyspace.ReplicaCount-2 {
		t.Errorf("%d replicas sent the forged outline, expected an absence quorum", matchCount)
	}
}
