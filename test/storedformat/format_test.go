package storedformat

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// What testdata/generate.sh does: each provider announces announcedCount ids in
// prefer-new and withdraws withdrawnCount, and an operator holds the phase.
const (
	coordinatorCount, serverCount  = 3, 8
	announcedCount, withdrawnCount = 40, 5
	firstWithdrawnIndex            = 10
	// Releases with backups hide this many of the withdrawn ids at once, and leave the last one until its
	// expiry. The withdrawals of pendingCount of the hidden ones reached no server.
	hiddenCount, pendingCount = 4, 2
)

// releaseArchives maps each release to the data directories that it wrote.
var releaseArchives = map[string]string{
	"b332a17":  "testdata/format-1.tar.gz",
	"e1c6e05":  "testdata/format-1-e1c6e05.tar.gz",
	"ecb265a":  "testdata/format-1-ecb265a.tar.gz",
	"3fdd3c1":  "testdata/format-1-3fdd3c1.tar.gz",
	"9970e67":  "testdata/format-1-9970e67.tar.gz",
	"6739bd8b": "testdata/format-3-6739bd8b.tar.gz",
}

func runForEachRelease(t *testing.T, check func(*testing.T, *fixture)) {
	for release, archivePath := range releaseArchives {
		t.Run(release, func(t *testing.T) { check(t, extractFixture(t, archivePath)) })
	}
}

var providerNames = []string{"client-0", oldClientName}

func getMultihash(providerName string, index int) []byte {
	return nodetest.NewCID(fmt.Sprint(providerName, "/", index)).Hash()
}

func TestFormat1PeerOpensWhole(t *testing.T) { runForEachRelease(t, checkPeersOpenWhole) }

// Each peer runs alone, so that nothing can come from the network.
func checkPeersOpenWhole(t *testing.T, f *fixture) {
	for _, name := range append([]string{"server-0", "server-7"}, providerNames...) {
		t.Run(name, func(t *testing.T) {
			started := f.startPeer(t, name)
			status, err := started.GetStatus(t.Context())
			storetest.RequireNoError(t, err)
			if status.Policy.Required != keyspace.NewVersions(1, 2) {
				t.Errorf("the saved policy is %+v, expected that of prefer-new", status.Policy)
			}
			if slices.Contains(providerNames, name) {
				if f.hasBackups() {
					checkGroups(t, started)
					if status.Provider.PendingWithdrawalCount != pendingCount {
						t.Errorf("%d withdrawals are pending, expected %d", status.Provider.PendingWithdrawalCount, pendingCount)
					}
				}
				checkCatalog(t, started, name)
				return
			}
			if len(status.Keyspaces) != 2 {
				t.Fatalf("the server has %d keyspaces, expected 2", len(status.Keyspaces))
			}
			for _, space := range status.Keyspaces {
				if expected := len(providerNames) * announcedCount; space.EntryCount != expected || space.MemberCount != serverCount {
					t.Errorf("the status is %+v, expected %d entries and a view of %d members", space, expected, serverCount)
				}
			}
		})
	}
}

// checkCatalog empties the catalog.
func checkCatalog(t *testing.T, provider *node.Node, name string) {
	t.Helper()
	status, err := provider.GetStatus(t.Context())
	storetest.RequireNoError(t, err)
	if status.ProvidedCount != announcedCount-withdrawnCount || status.Provider.EarliestExpiry.IsZero() || status.Provider.IsAtRisk {
		t.Errorf("the status is %+v, expected %d confirmed ids", status, announcedCount-withdrawnCount)
	}
	for index := range announcedCount {
		count, err := provider.Withdraw(t.Context(), [][]byte{getMultihash(name, index)})
		if wasWithdrawn := index >= firstWithdrawnIndex && index < firstWithdrawnIndex+withdrawnCount; err != nil || (count == 0) != wasWithdrawn {
			t.Errorf("withdrawing id %d returned count %d and error %v, with wasWithdrawn=%t", index, count, err, wasWithdrawn)
		}
	}
}

func TestFormat1NetworkResumes(t *testing.T) { runForEachRelease(t, checkNetworkResumes) }

func checkNetworkResumes(t *testing.T, f *fixture) {
	// The second start reads what the first one has migrated or written.
	for addedCount, name := range []string{"first start", "second start"} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), nodetest.ReadyTimeout)
			defer cancel()
			servers, providers := f.startServers(t), f.startProviders(t)
			waitUntilReady(ctx, t, append(servers, providers...))
			checkCoordinatorState(ctx, t, servers[0])
			for index, provider := range providers {
				waitUntilWithdrawn(ctx, t, provider, announcedCount-withdrawnCount+addedCount)
				checkRecords(ctx, t, f, provider, providerNames[index], providers[1-index], name)
			}
		})
	}
}

func waitUntilReady(ctx context.Context, t *testing.T, peers []*node.Node) {
	t.Helper()
	for _, started := range peers {
		storetest.RequireNoError(t, started.WaitUntilReady(ctx))
	}
}

// waitUntilWithdrawn returns once provider has providedCount ids and no pending withdrawal.
func waitUntilWithdrawn(ctx context.Context, t *testing.T, provider *node.Node, providedCount int) {
	t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := provider.GetStatus(context.WithoutCancel(ctx))
		if err == nil && status.ProvidedCount == providedCount && status.Provider.PendingWithdrawalCount == 0 {
			return
		}
		if err != nil || ctx.Err() != nil {
			t.Fatalf("the status is %+v with error %v, expected %d ids and no pending withdrawal", status, err, providedCount)
		}
	}
}

func checkCoordinatorState(ctx context.Context, t *testing.T, server *node.Node) {
	t.Helper()
	status, err := server.GetNetworkStatus(ctx)
	storetest.RequireNoError(t, err)
	var described migration.Status
	storetest.RequireNoError(t, json.Unmarshal(status.Governor, &described))
	if status.CommandSequence != 1 || !described.Held || described.Phase != migration.PreferNew || len(described.Timeline) == 0 {
		t.Errorf("the command sequence is %d and the migration is %+v, expected 1 and a held prefer-new with a timeline", status.CommandSequence, described)
	}
}

// checkRecords finds the stored records of provider, and announces the new id newContent.
func checkRecords(ctx context.Context, t *testing.T, f *fixture, provider *node.Node, providerName string, reader *node.Node, newContent string) {
	t.Helper()
	options, added := lookup.Options{Timeout: nodetest.ReadyTimeout}, getMultihash(providerName+newContent, 0)
	// Only servers that kept their incarnation and coverage can prove absence.
	if result, err := reader.Find(ctx, added, options); err != nil || result.Outcome != lookup.NotFound {
		t.Errorf("the lookup of an absent id returned %+v and error %v, expected %s", result, err, lookup.NotFound)
	}
	results, err := provider.Provide(ctx, [][]byte{added}, time.Minute)
	if err != nil || slices.ContainsFunc(results, func(result announce.Result) bool { return !result.IsStored }) {
		t.Errorf("Provide of %s returned %+v and error %v, expected a stored id", providerName, results, err)
	}
	var multihashes [][]byte
	for index := range announcedCount {
		multihashes = append(multihashes, getMultihash(providerName, index))
	}
	for index, multihash := range append(multihashes, added) {
		result, err := reader.Find(ctx, multihash, options)
		if f.hasBackups() && index >= firstWithdrawnIndex && index < firstWithdrawnIndex+hiddenCount {
			if err != nil || result.Outcome != lookup.NotFound {
				t.Errorf("lookup %d of a withdrawn id returned %+v and error %v, expected %s", index, result, err, lookup.NotFound)
			}
		} else if err != nil || len(result.Providers) != 1 || result.Providers[0].ID != provider.Endpoint().ID || len(result.Providers[0].Addresses) == 0 {
			t.Errorf("lookup %d returned %+v and error %v, expected %s with its address", index, result, err, providerName)
		}
	}
}
