package e2e

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/driver"
)

const maxConcurrentLookups = 16

// storedRecord is a CID that was reported stored, and its only provider.
type storedRecord struct {
	cid      string
	provider devnet.Peer
}

// provideCIDs announces cids, which must all be stored.
func provideCIDs(t *testing.T, provider devnet.Peer, cids ...string) {
	t.Helper()
	_, err := workspace.Binaries.Provide(newCommandContext(t), provider, cids...)
	requireNoError(t, err)
}

// provideRecords announces count new CIDs from each of providers.
func provideRecords(t *testing.T, count int, providers ...devnet.Peer) (records []storedRecord) {
	t.Helper()
	for _, provider := range providers {
		cids := newCIDs(count)
		provideCIDs(t, provider, cids...)
		for _, id := range cids {
			records = append(records, storedRecord{id, provider})
		}
	}
	return records
}

// findCID runs a lookup and returns it for any outcome.
func findCID(t *testing.T, reader devnet.Peer, id string, timeout time.Duration) driver.Lookup {
	t.Helper()
	answer, err := workspace.Binaries.Find(newCommandContext(t), reader, id, timeout)
	requireNoError(t, err)
	return answer
}

// requireOutcome requires one lookup to end in outcome, with exactly providers.
func requireOutcome(t *testing.T, reader devnet.Peer, id string, outcome lookup.Outcome, providers ...devnet.Peer) driver.Lookup {
	t.Helper()
	answer := findCID(t, reader, id, findTimeout)
	requireNoError(t, answer.Check(outcome, providers...))
	return answer
}

// requireFound requires each of readers to find each record at its first attempt.
// The lookups overlap, because during a suspected split each waits a second for
// further providers.
func requireFound(t *testing.T, records []storedRecord, readers ...devnet.Peer) {
	t.Helper()
	group, ctx := errgroup.WithContext(newCommandContext(t))
	group.SetLimit(maxConcurrentLookups)
	for _, stored := range records {
		for _, reader := range readers {
			group.Go(func() error {
				answer, err := workspace.Binaries.Find(ctx, reader, stored.cid, findTimeout)
				if err != nil {
					return err
				}
				return answer.Check(lookup.Found, stored.provider)
			})
		}
	}
	requireNoError(t, group.Wait())
}

// requireNotFound requires each of readers to prove the absence of id.
func requireNotFound(t *testing.T, id string, readers ...devnet.Peer) {
	t.Helper()
	for _, reader := range readers {
		requireOutcome(t, reader, id, lookup.NotFound)
	}
}

func getPeerStatus(t *testing.T, peer devnet.Peer) httpapi.Status {
	t.Helper()
	status, err := peer.NewClient().GetStatus(newCommandContext(t))
	requireNoError(t, err)
	return status
}

// countEntries returns the entries in the stores of servers for one keyspace.
func countEntries(t *testing.T, version keyspace.Version, servers ...devnet.Peer) (entryCount int) {
	t.Helper()
	for _, server := range servers {
		for _, status := range getPeerStatus(t, server).Keyspaces {
			if status.Keyspace == version {
				entryCount += status.EntryCount
			}
		}
	}
	return entryCount
}

func decodeCID(t *testing.T, text string) cid.Cid {
	t.Helper()
	id, err := cid.Decode(text)
	requireNoError(t, err)
	return id
}

// getReplicaSet returns the servers that should hold id in the keyspace of scheme, closest first.
func getReplicaSet(t *testing.T, servers devnet.Peers, scheme record.Scheme, id string) devnet.Peers {
	t.Helper()
	target := scheme.Locate(decodeCID(t, id).Hash())
	members := servers.Filter(func(server devnet.Peer) bool { return server.Version >= scheme.Version() })
	slices.SortFunc(members, func(a, b devnet.Peer) int {
		return target.CompareDistance(new(a.PeerID.Position()), new(b.PeerID.Position()))
	})
	return members[:min(len(members), keyspace.ReplicaCount)]
}

type httpResponse struct {
	statusCode int
	header     http.Header
	body       string
}

// fetchPath sends a GET request for path to the API of peer.
func fetchPath(t *testing.T, peer devnet.Peer, path string) httpResponse {
	t.Helper()
	request, err := http.NewRequestWithContext(newCommandContext(t), http.MethodGet, peer.API+path, nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return httpResponse{response.StatusCode, response.Header, string(body)}
}

// checkUncacheableStatus reports an error unless a Delegated Routing request for
// id gets statusCode and must not be cached.
func checkUncacheableStatus(t *testing.T, reader devnet.Peer, id string, statusCode int) {
	t.Helper()
	response := fetchPath(t, reader, "/routing/v1/providers/"+id)
	if response.statusCode != statusCode || !strings.Contains(response.header.Get("Cache-Control"), "no-store") {
		t.Errorf("%s answered %+v, expected status %d with Cache-Control: no-store", reader.Name, response, statusCode)
	}
}

// getMetric returns the value of a Prometheus series, given with its labels.
func getMetric(t *testing.T, peer devnet.Peer, series string) float64 {
	t.Helper()
	response := fetchPath(t, peer, "/metrics")
	for line := range strings.Lines(response.body) {
		if text, isSeries := strings.CutPrefix(line, series+" "); isSeries {
			value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
			requireNoError(t, err)
			return value
		}
	}
	t.Fatalf("the metrics of %s lack %s: %+v", peer.Name, series, response)
	return 0
}
