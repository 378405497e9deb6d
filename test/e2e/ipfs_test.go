package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
)

func TestKuboFetchesAFileThroughWayfern(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	provider, reader := startKubo(network, oldVersion), startKubo(network, newVersion)

	// The file has several blocks.
	content, directory := make([]byte, 1<<20+1), t.TempDir()
	_, _ = rand.Read(content)
	original, fetched := filepath.Join(directory, "original"), filepath.Join(directory, "fetched")
	requireNoError(t, os.WriteFile(original, content, 0o600))
	id := provider.run("add", "--quieter", original)

	// Kubo makes its provide calls in the background.
	waitUntil(t, func() error {
		if found := reader.run("routing", "findprovs", id); found != provider.peerID {
			return fmt.Errorf("findprovs printed %q, expected %s", found, provider.peerID)
		}
		return nil
	})
	expected := provider.getListenAddress()
	waitUntil(t, func() error {
		if found, err := runProgram(newCommandContext(t), reader.getCommand("routing", "findpeer", provider.peerID)...); found != expected {
			return fmt.Errorf("findpeer printed %q with error %w, expected %s", found, err, expected)
		}
		return nil
	})
	if peers := reader.run("swarm", "peers"); peers != "" {
		t.Fatalf("the reader is connected to %s before it fetches, so it would not need a router", peers)
	}
	reader.run("get", "--output", fetched, id)
	if actual, err := os.ReadFile(fetched); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("fetched %d bytes with error %v, which differ from the %d that were added", len(actual), err, len(content))
	}
	// This call fails unless Kubo can decode the response.
	reader.run("routing", "provide", id)
	if found := provider.run("routing", "findprovs", id); !strings.Contains(found, reader.peerID) {
		t.Errorf("findprovs printed %q, expected the reader %s too", found, reader.peerID)
	}

	// The reader has not pinned the file, so garbage collection removes it.
	removedList := filepath.Join(directory, "removed")
	requireNoError(t, os.WriteFile(removedList, []byte(reader.run("repo", "gc", "--quiet")), 0o600))
	checkExit(t, runCommand(t, newVersion, "unprovide", "--api", reader.router.API, "--from-file", removedList), 0, "")
	client, err := httpapi.NewClient(reader.router.API)
	requireNoError(t, err)
	if count, err := client.Withdraw(newCommandContext(t), []string{id}); err != nil || count != 0 {
		t.Errorf("Withdraw = %d, %v, expected that the file was withdrawn already", count, err)
	}
}

// Kubo ends its run at the first call that fails. Here one key is an empty inline
// file, and more calls run at once than a peer reads bodies.
func TestKuboReprovidesEveryUsableKey(t *testing.T) {
	prepareClients(t)
	const fileCount = 900
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	provider, directory := initKubo(network, newVersion), t.TempDir()
	for index := range fileCount {
		requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), fmt.Appendf(nil, "%0100d", index), 0o600))
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o600))
	root := provider.run("add", "--offline", "--recursive", "--quieter", "--inline", "--cid-version", "1", directory)
	provider.run("config", "Provide.Strategy", "pinned")
	routing := strings.Replace(fmt.Sprintf(kuboRouting, provider.router.API), `"Endpoint"`, `"MaxProvideBatchSize": 3, "MaxProvideConcurrency": 200, "Endpoint"`, 1)
	provider.run("config", "--json", "Routing", routing)
	provider.startDaemon()
	provider.run("routing", "reprovide")
	client, err := httpapi.NewClient(provider.router.API)
	requireNoError(t, err)
	usable := slices.DeleteFunc(strings.Fields(provider.run("refs", root)), func(id string) bool { return id == "bafkqaaa" })
	if count, err := client.Withdraw(newCommandContext(t), usable); err != nil || count != fileCount {
		t.Errorf("the catalog had %d of the files, with error %v, expected %d", count, err, fileCount)
	}
}

// routingRequest is the arguments of the programs in test/clients.
type routingRequest struct{ endpoint, cid, addressFilter, protocolFilter string }

// checkRoutingClients sends request with boxo's client and with Helia's. Each must
// print expected or, if failureStatus is set, fail with that HTTP status.
func checkRoutingClients(t *testing.T, reader devnet.Peer, request routingRequest, expected, failureStatus string) {
	t.Helper()
	for _, program := range [][]string{{"../../.tools/clients/boxo"}, {"node", "../clients/helia/client.js"}} {
		output, err := runProgram(newCommandContext(t), append(program, reader.API, request.endpoint, request.cid, request.addressFilter, request.protocolFilter)...)
		hasStatus := err != nil && (strings.Contains(err.Error(), "StatusCode="+failureStatus) || strings.Contains(err.Error(), "status code: "+failureStatus))
		if output != expected || failureStatus == "" && err != nil || failureStatus != "" && !hasStatus {
			t.Errorf("%q with %+v printed %q with error %v, expected %q and failure status %q", program, request, output, err, expected, failureStatus)
		}
	}
}

func TestBoxoAndHeliaClientsSeeAllFourOutcomes(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 1 --coordinators 1 --upgraded 1")
	const tcp, quic = " /ip4/127.0.0.1/tcp/4001", " /ip6/::1/udp/4001/quic-v1"
	provider, peerID := startClient(network, newVersion, "--provider-address", tcp[1:], "--provider-address", quic[1:])
	parsedID, err := identity.ParsePeerID(peerID)
	requireNoError(t, err)
	content, peerCID := newCID(), cid.NewCidV1(cid.Libp2pKey, parsedID.Multihash()).String()
	provideCIDs(t, provider, content, peerCID)

	reader := network.getPeers(roleClient)[0]
	for request, expected := range map[routingRequest]string{
		{"providers", content, "", ""}:                                                     peerID + tcp + quic,
		{"providers", content, "quic-v1,ws", "unknown"}:                                    peerID + quic,
		{"providers", content, "!ip6", ""}:                                                 peerID + tcp,
		{"providers", content, "webrtc-direct", ""}:                                        "",
		{"providers", content, "", "transport-bitswap"}:                                    "",
		{"providers", newCID(), "", ""}:                                                    "",
		{"peers", peerCID, "", ""}:                                                         peerID + tcp + quic,
		{"peers", peerCID, "tcp", ""}:                                                      peerID + tcp,
		{"peers", cid.NewCidV1(cid.Libp2pKey, reader.PeerID.Multihash()).String(), "", ""}: "",
	} {
		checkRoutingClients(t, reader, request, expected, "")
	}

	// A base URL with a path must not look like absence. boxo corrects or rejects it itself.
	for _, path := range []string{"/routing/v1", "/api/v1"} {
		output, err := runProgram(newCommandContext(t), "node", "../clients/helia/client.js", reader.API+path, "providers", content, "", "")
		if err == nil || !strings.Contains(err.Error(), "status code: 400") {
			t.Errorf("with the base path %s, Helia printed %q with error %v, expected status 400", path, output, err)
		}
	}

	network.waitForPhase(migration.NewOnly.String())
	network.runOperatorCommand("migration", "hold")
	oldReader, _ := startClient(network, oldVersion)
	checkRoutingClients(t, oldReader, routingRequest{endpoint: "providers", cid: content}, "", "426")

	network.killPeers(network.getPeers(roleServer)...)
	checkRoutingClients(t, reader, routingRequest{endpoint: "providers", cid: newCID()}, "", "503")
}
