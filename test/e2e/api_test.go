package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestInterfaceOfRunningPeers(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 16 --hold")
	providers, readers := network.getClientPairs()
	records := provideRecords(t, 1, providers...)

	t.Run("delegated routing", func(t *testing.T) {
		for _, reader := range readers {
			for _, stored := range records {
				expected := requireOutcome(t, reader, stored.cid, lookup.Found, stored.provider).Providers[0]
				actual := fetchProviders(t, reader, stored.cid)
				if len(actual) != 1 || actual[0].Schema != "peer" || actual[0].ID != expected.ID.String() || !slices.Equal(actual[0].Addrs, expected.Addresses) {
					t.Errorf("%s returned %+v, expected %+v", reader.Name, actual, expected)
				}
			}
			if actual := fetchProviders(t, reader, newCID()); actual == nil || len(actual) > 0 {
				t.Errorf("%s returned %#v for absent content, expected an empty list", reader.Name, actual)
			}
		}
	})

	t.Run("metrics", func(t *testing.T) {
		const sentBytes, foundLookups = "wayfern_network_sent_bytes_total", `wayfern_lookups_total{outcome="found"}`
		for _, peer := range network.getStatus().Peers {
			if value := getMetric(t, peer, sentBytes); value <= 0 {
				t.Errorf("%s of %s is %v, expected a positive value", sentBytes, peer.Name, value)
			}
		}
		for _, reader := range readers {
			byteCount, lookupCount := getMetric(t, reader, sentBytes), getMetric(t, reader, foundLookups)
			requireFound(t, records, reader)
			if value := getMetric(t, reader, sentBytes); value <= byteCount {
				t.Errorf("%s of %s went from %v to %v during lookups", sentBytes, reader.Name, byteCount, value)
			}
			if value, expected := getMetric(t, reader, foundLookups), lookupCount+float64(len(records)); value != expected {
				t.Errorf("%s of %s is %v, expected %v", foundLookups, reader.Name, value, expected)
			}
		}
	})

	t.Run("exit codes", func(t *testing.T) {
		for _, reader := range readers {
			checkExit(t, runCommand(t, reader.Version, "find", "--api", reader.API, records[0].cid), 0, "")
			checkExit(t, runCommand(t, reader.Version, "find", "--api", reader.API, newCID()), 3, "not found")
			checkExit(t, runCommand(t, reader.Version, "find", "--api", reader.API), 2, "usage")
			checkExit(t, runCommand(t, reader.Version, "find", "--api", reader.API, "--timeout", "-1s", newCID()), 2, "--timeout")
			checkExit(t, runCommand(t, reader.Version, "provide", "--api", reader.API), 2, "--from-file")
			checkExit(t, runCommand(t, reader.Version, "no-such-command"), 2, "no-such-command")
		}
	})

	network.runDevnet("stop", readers[0].Name)
	checkExit(t, runCommand(t, readers[0].Version, "find", "--api", readers[0].API, records[0].cid), 1, readers[0].API)
}

// routingRecord is the "peer" schema of Delegated Routing V1.
type routingRecord struct {
	Schema, ID string
	Addrs      []string
}

// fetchProviders makes a Delegated Routing request, which must have status 200.
func fetchProviders(t *testing.T, reader devnet.Peer, id string) []routingRecord {
	t.Helper()
	response := fetchPath(t, reader, "/routing/v1/providers/"+id)
	var body struct{ Providers []routingRecord }
	if err := json.Unmarshal([]byte(response.body), &body); err != nil ||
		response.statusCode != http.StatusOK || response.header.Get("Content-Type") != "application/json" {
		t.Fatalf("%s answered %+v (error %v), expected JSON with status 200", reader.Name, response, err)
	}
	return body.Providers
}
