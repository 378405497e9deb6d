package e2e

import (
	"encoding/base32"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestConnectorKeepsTopicsAndPassesBlocksThatKuboCannotRead(t *testing.T) {
	prepareClients(t)
	provider, client := initSupervisedKubo(startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold"))
	provider.run("config", "--json", "Routing", `{"Type": "none"}`) // only the connector announces
	provider.run("config", "--json", "Pubsub.Enabled", "true")
	provider.run("config", "Provide.Strategy", "pinned+mfs")
	provider.startDaemon()
	startDaemon(t, regexp.MustCompile("subscribing"), append([]string{"sh", "-c", `echo subscribing; exec "$@"`, "sh"}, provider.getCommand("pubsub", "sub", "news")...)...)
	provider.waitForOutput("news", "pubsub", "ls")
	topicKey, err := multihash.Sum([]byte("floodsub:news"), multihash.SHA2_256, -1)
	requireNoError(t, err)
	topic, collected := cid.NewCidV1(cid.Raw, topicKey).String(), provider.addFile()

	// The first file of MFS lacks its first chunk.
	addChunks := func(content string, flags ...string) (root string, chunks []string) {
		path := filepath.Join(t.TempDir(), "file")
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		root = provider.run(append([]string{"add", "--quieter", "--chunker=size-16", "--raw-leaves", path}, flags...)...)
		return root, strings.Fields(provider.run("refs", root))
	}
	lazy, lazyChunks := addChunks(fmt.Sprintf("%16d%16d", 1, 2), "--pin=false")
	provider.run("block", "rm", lazyChunks[0])
	provider.run("files", "cp", "/ipfs/"+lazy, "/a")
	later, _ := addChunks("later", "--pin=false", "--to-files=/b")
	// The root of one pin is lost from the datastore, which ends Kubo's listing of all pins.
	damaged, _ := addChunks(fmt.Sprintf("%16d%16d", 3, 4))
	_, pinnedChunks := addChunks(fmt.Sprintf("%16d%16d", 5, 6))
	removeBlockFile := func(id string) {
		key := base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(cid.MustParse(id).Hash())
		requireNoError(t, os.Remove(filepath.Join(provider.repository, "blocks", key[len(key)-3:len(key)-1], key+".data")))
	}
	removeBlockFile(damaged)
	client.startProcess("--kubo-api", provider.getRPCURL().String())
	for _, id := range []string{topic, collected, lazy, lazyChunks[1], later, pinnedChunks[0]} {
		provider.waitForOutcome(id, lookup.Found)
	}

	provider.run("pin", "rm", collected)
	removeBlockFile(collected) // "block rm" would fail at the damaged pin
	provider.waitForOutcome(collected, lookup.NotFound)
	requireNotFound(t, lazyChunks[0], provider.router)
	provider.waitForOutcome(topic, lookup.Found)
	if warnings := getPeerStatus(t, provider.router).Warnings; strings.Contains(fmt.Sprint(warnings), "Kubo") {
		t.Errorf("the warnings are %q, expected none about Kubo", warnings)
	}
}
