package e2e

import (
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/lab/driver"
)

// shortFindTimeout is for lookups that are expected to time out.
const shortFindTimeout = 2 * time.Second

func TestKillingEveryProcessLosesNoStoredRecord(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 40 --hold")
	providers, readers := network.getClientPairs()
	peers := network.getStatus().Peers
	records := provideRecords(t, 25, providers...)
	network.sendSignal(syscall.SIGKILL, peers...)
	removeVolatileWatermarks(t, peers...) // only the second restart finds the stores intact

	// The providers stay down, so that a re-announce cannot hide a loss.
	others := peers.Filter(func(peer devnet.Peer) bool { return !slices.Contains(providers, peer) })
	t.Logf("devnet start after SIGKILL: %v", network.runDevnet("start", others.Names()...).Duration)
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)

	records = append(records, provideRecords(t, 5, readers...)...)
	network.sendSignal(syscall.SIGKILL, others...)
	t.Logf("devnet up after SIGKILL: %v", network.runDevnet("up").Duration)
	records = append(records, provideRecords(t, 5, providers...)...)
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)
}

func TestReaderWithAllServersPausedIsUnavailable(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --hold")
	providers, readers := network.getClientPairs()
	records := provideRecords(t, 1, providers...)
	servers := network.getPeers(roleServer)

	network.sendSignal(syscall.SIGSTOP, servers...)
	for _, reader := range readers {
		for _, id := range []string{records[0].cid, records[1].cid, newCID()} {
			requireNoError(t, findCID(t, reader, id, shortFindTimeout).Check(lookup.Unavailable))
		}
		checkUncacheableStatus(t, reader, records[0].cid+"?timeout="+shortFindTimeout.String(), http.StatusServiceUnavailable)
	}
	for _, provider := range providers {
		result := runCommand(t, provider.Version, "provide", "--json", "--api", provider.API, "--timeout", shortFindTimeout.String(), newCID())
		checkExit(t, result, 4, "")
		requireNoError(t, result.CheckProvideCounts(driver.ProvideCounts{Unconfirmed: 1}))
	}

	network.sendSignal(syscall.SIGCONT, servers...)
	requireFound(t, records, readers...)
	network.waitUntilStable()
	requireNotFound(t, newCID(), readers...)
}

// The other servers and the coordinators go on, remove the paused servers and
// form a new replica set, which must not conclude that the record is absent.
func TestRecordWithAllHoldersPausedIsNeverNotFound(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 40 --hold")
	providers, readers := network.getClientPairs()
	records := provideRecords(t, 1, providers[0]) // The old provider writes only v1.
	network.runDevnet("stop", providers[0].Name)
	servers := network.getPeers(roleServer)
	replicas := getReplicaSet(t, servers, v1.Scheme{}, records[0].cid)
	// Repair may have put a further copy outside the replica set.
	holders := servers.Filter(func(server devnet.Peer) bool {
		return slices.Contains(replicas, server) || countEntries(t, oldVersion, server) > 0
	})
	others := servers.Filter(func(server devnet.Peer) bool { return !slices.Contains(holders, server) })
	parameters, err := config.LoadNetwork(filepath.Join(network.Directory, config.NetworkFileName))
	requireNoError(t, err)

	network.sendSignal(syscall.SIGSTOP, holders...)
	for deadline := time.Now().Add(4*parameters.MembershipLease + parameters.WriteGrace); time.Now().Before(deadline); {
		for _, reader := range readers {
			// FOUND is correct only if repair made another copy just before the pause.
			if answer := findCID(t, reader, records[0].cid, shortFindTimeout); answer.Outcome != lookup.Unavailable {
				requireNoError(t, answer.Check(lookup.Found, providers[0]))
				if countEntries(t, oldVersion, others...) == 0 {
					t.Fatalf("%s found a record that only paused servers hold", reader.Name)
				}
			}
		}
	}

	network.sendSignal(syscall.SIGCONT, holders...)
	requireFound(t, records, readers...)
	network.waitUntilStable()
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)
}
