package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/migration"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

// Packets are encrypted, so test/sim/migration checks what servers receive.
func TestMigrationEndsWithNoMultihashOnServers(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Second
	// With 20 servers, each holds every record.
	network := startNetwork(t, "--servers 20 --clients 3 --upgraded 1 --hold --record-lifetime "+lifetime.String())
	clients := network.getPeers(roleClient)
	staleClient := clients[2]

	control := provideRecords(t, 1, clients[0])[0]
	network.runDevnet("down")
	if len(findExposures(t, network, control)) == 0 {
		t.Fatal("the scan does not see the multihash of a record of serve-both")
	}
	network.runDevnet("up")
	network.runDevnet("stop", staleClient.Name)

	w := startWorkload(network, control)
	var secrets []storedRecord
	absentCID := newCID()
	w.withChurn(func() {
		network.runOperatorCommand("migration", "resume")
		w.observePhase(migration.NewOnly)
		w.waitForReading("v2 to be complete", func(r phaseReading) bool { return r.Keyspaces[1].Complete })

		secrets = append(provideRecords(t, 3, clients[0]), startAndProvide(w, staleClient))
		requireFound(t, secrets, clients[1], staleClient)
		requireNotFound(t, absentCID, clients[1], staleClient)
		// The records outlive their first lease, through renewals, repair and handoffs.
		time.Sleep(lifetime)
		w.observePhase(migration.NewOnly)
		requireFound(t, secrets, clients[1])
	})
	w.requirePhases(migration.ServeBoth, migration.PreferNew, migration.NewOnly)
	w.stop()
	network.runDevnet("down")

	if exposures := findExposures(t, network, storedRecord{cid: absentCID}); len(exposures) > 0 {
		t.Errorf("the multihash of a lookup is in %v", exposures)
	}
	// Churn spares the first server.
	newRows := readStoreRows(t, network.getPeers(roleServer)[0], newVersion)
	for _, secret := range secrets {
		if exposures := findExposures(t, network, secret); len(exposures) > 0 {
			t.Errorf("the multihash of a record of %s is in %v", secret.provider.Name, exposures)
		}
		if hash2 := (v2.Scheme{}).Locate(decodeCID(t, secret.cid).Hash()); !bytes.Contains(newRows, hash2[:]) {
			t.Errorf("the scan does not see HASH2 of %s in a v2 store", secret.cid)
		}
	}
}

// startAndProvide starts a stopped client and announces one CID as soon as its
// API accepts a connection, without waiting for readiness.
func startAndProvide(w *workload, client devnet.Peer) storedRecord {
	t := w.t
	t.Helper()
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	ctx, id := newCommandContext(t), newCID()
	waitGroup.Go(func() {
		response, err := client.NewClient().Provide(ctx, []string{id}, findTimeout)
		for err != nil && sleepUnlessCanceled(ctx, time.Millisecond) {
			response, err = client.NewClient().Provide(ctx, []string{id}, findTimeout)
		}
		if response.Stored != 1 {
			t.Errorf("the first announce of %s returned %+v (error %v), expected it to be stored", client.Name, response, err)
		}
	})
	w.changePeers("start", client)
	return storedRecord{id, client}
}

// findExposures returns the files, logs and stores of the stopped servers and
// coordinators of network that reveal the multihash of any of records.
func findExposures(t *testing.T, network *testNetwork, records ...storedRecord) (locations []string) {
	t.Helper()
	var forms [][]byte
	for _, r := range records {
		forms = append(forms, listContentForms(t, r.cid)...)
	}
	for _, peer := range slices.Concat(network.getPeers(roleServer), network.getPeers(roleCoordinator)) {
		contents := readFiles(t, peer.DataDirectory)
		maps.Copy(contents, readFiles(t, peer.LogFile))
		for version := oldVersion; version <= newVersion && peer.Role == roleServer; version++ {
			contents[fmt.Sprintf("the v%d rows of %s", version, peer.Name)] = readStoreRows(t, peer, version)
		}
		for location, content := range contents {
			if containsAny(content, forms) {
				locations = append(locations, location)
			}
		}
	}
	return locations
}

func TestForcedStepBackDisclosesNothingUntilTheCommand(t *testing.T) {
	t.Parallel()
	const lifetime = 15 * time.Second
	network := startNetwork(t, "--servers 10 --clients 2 --upgraded 1 --record-lifetime "+lifetime.String())
	provider := network.getPeers(roleClient)[0]
	network.waitForPhase(devnet.PhaseNewOnly)
	secrets := provideRecords(t, 20, provider)

	network.runDevnet("add", "--clients=1", "--version=1")
	oldReader := network.getPeers(roleClient)[2]
	network.waitForPhase(devnet.PhaseServeBoth)
	secrets = append(secrets, provideRecords(t, 20, provider)...)
	time.Sleep(lifetime) // every record is renewed
	requireFound(t, secrets, oldReader)
	requireNotFound(t, newCID(), oldReader)
	waitForStatusOutput(t, oldReader, nil, "Keyspace v1: not required, incomplete", "v1 writes: stopped until an operator runs `"+migration.ResumeCommand)
	checkExit(t, runSignedCommand(t, provider, network.getStatus().OperatorKey, "migration", "resume-v1-writes"), 2, "plain form")
	network.runDevnet("down")
	if exposures := findExposures(t, network, secrets...); len(exposures) > 0 {
		t.Fatalf("multihashes are in %v", exposures)
	}

	network.runDevnet("up")
	network.runOperatorCommand("migration", "resume-v1-writes", "--disclose-multihashes")
	waitUntil(t, func() error {
		if count := countEntries(t, oldVersion, network.getPeers(roleServer)[0]); count < len(secrets) {
			return fmt.Errorf("a v1 store has %d entries, expected %d", count, len(secrets))
		}
		return nil
	})
	requireFound(t, secrets, network.getPeer(oldReader.Name))
	network.runDevnet("down")
	if len(findExposures(t, network, secrets[0])) == 0 {
		t.Error("the scan does not see a multihash after v1 writes have resumed")
	}
}

func TestDevnetStartsInNewOnly(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --clients 2 --new-only")
	if phase := network.getStatus().Phase; phase != devnet.PhaseNewOnly {
		t.Fatalf("the phase is %s, expected %s", phase, devnet.PhaseNewOnly)
	}
	clients := network.getPeers(roleClient)
	secrets := provideRecords(t, 5, clients[0])
	requireFound(t, secrets, clients[1])
	requireNotFound(t, newCID(), clients[1])
	network.runDevnet("down")
	if exposures := findExposures(t, network, secrets...); len(exposures) > 0 {
		t.Errorf("multihashes are in %v", exposures)
	}
}
