package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
)

// applyManual runs the first blockCount blocks of docs/ipfs.md that configure Kubo, for a DHT on loopback.
func (k *kuboNode) applyManual(blockCount int) {
	k.t.Helper()
	manual, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "ipfs.md"))
	requireNoError(k.t, err)
	var blocks []string
	for _, block := range shellBlockPattern.FindAllStringSubmatch(string(manual), -1) {
		if strings.HasPrefix(block[1], "ipfs config") {
			blocks = append(blocks, block[1])
		}
	}
	replacer := strings.NewReplacer("http://127.0.0.1:4180", k.router.API, `"Mode": "auto", "PublicIPNetwork": true`, `"Mode": "server", "PublicIPNetwork": false`)
	script := "ipfs() { " + strings.Join(k.getCommand(), " ") + ` "$@"; }` + "\n" + replacer.Replace(strings.Join(blocks[:blockCount], ""))
	runTool(k.t, ".", "sh", "-euc", script)
	if settings := k.run("config", "show"); !strings.Contains(settings, `"PublicIPNetwork": false`) || !strings.Contains(settings, `"Bootstrap": []`) {
		k.t.Fatalf("this configuration could dial other hosts: %s", settings)
	}
}

// addFile returns the CID of a new pinned block.
func (k *kuboNode) addFile() string {
	k.t.Helper()
	path := filepath.Join(k.t.TempDir(), "file")
	requireNoError(k.t, os.WriteFile(path, []byte(newCID()), 0o600))
	return k.run("add", "--quieter", "--cid-version=1", path)
}

// waitForOutput waits until an ipfs command prints text.
func (k *kuboNode) waitForOutput(text string, arguments ...string) {
	k.t.Helper()
	waitUntil(k.t, func() error {
		if output, err := runProgram(newCommandContext(k.t), k.getCommand(arguments...)...); !strings.Contains(output, text) {
			return fmt.Errorf("%q printed %q with error %w, expected %s", arguments, output, err, text)
		}
		return nil
	})
}

func (k *kuboNode) waitForOutcome(id string, expected lookup.Outcome) {
	k.t.Helper()
	waitUntil(k.t, func() error {
		if response, err := k.router.NewClient().Find(newCommandContext(k.t), id, findTimeout); response.Outcome != expected {
			return fmt.Errorf("the lookup of %s returned %+v with error %w, expected %s", id, response, err, expected)
		}
		return nil
	})
}

func (k *kuboNode) waitForWarning(texts ...string) {
	k.t.Helper()
	waitUntil(k.t, func() error {
		warnings := strings.Join(getPeerStatus(k.t, k.router).Warnings, "; ")
		for _, text := range texts {
			if !strings.Contains(warnings, text) {
				return fmt.Errorf("the warnings are %q, expected %q", warnings, text)
			}
		}
		return nil
	})
}

func TestKuboConfigurationsOfTheManualAnnounceAndPublish(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	first, second := initKubo(network, newVersion), initKubo(network, newVersion)
	// The third node is only in the DHT.
	third := initKubo(network, newVersion)
	first.applyManual(1)
	second.applyManual(2)
	third.applyManual(1)
	third.run("config", "Routing.Methods.find-providers.RouterName", "dht")
	third.startDaemon()
	for _, k := range []*kuboNode{first, second} {
		k.startDaemon()
		k.run("swarm", "connect", third.getListenAddress()+"/p2p/"+third.peerID)
		id := k.addFile()
		k.waitForOutcome(id, lookup.Found)
		waitUntil(t, func() error { // the DHT adds a connected node later
			k.run("name", "publish", "--allow-offline", id)
			output, err := runProgram(newCommandContext(t), third.getCommand("name", "resolve", "--nocache", k.peerID)...)
			if output != "/ipfs/"+id {
				return fmt.Errorf("the name resolves to %q with error %w, expected %s", output, err, id)
			}
			return nil
		})
	}
	waitUntil(t, func() error { // Kubo does not repeat an announce that preceded its first DHT contact
		if found := third.run("routing", "findprovs", second.addFile()); found != second.peerID {
			return fmt.Errorf("the DHT has the providers %q, expected %s", found, second.peerID)
		}
		return nil
	})
	second.waitForOutput(first.peerID, "routing", "findprovs", first.addFile())
}

func TestStatusExplainsTheCallsOfAMisconfiguredKubo(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	withoutDHT, withOtherIdentity := startKubo(network, newVersion), initKubo(network, newVersion)
	withoutDHT.run("name", "publish", withoutDHT.addFile())
	withoutDHT.waitForWarning("an IPNS record was not published")

	var clientID string
	withOtherIdentity.router, clientID = startClient(network, newVersion)
	withOtherIdentity.run("config", "--json", "Routing", fmt.Sprintf(kuboRouting, withOtherIdentity.router.API))
	withOtherIdentity.startDaemon()
	withOtherIdentity.addFile()
	withOtherIdentity.waitForWarning(withOtherIdentity.peerID, clientID, "--identity")
	if count := getMetric(t, withOtherIdentity.router, `wayfern_refused_routing_calls_total{kind="provide"}`); count == 0 {
		t.Error("no refused call is counted")
	}
}
