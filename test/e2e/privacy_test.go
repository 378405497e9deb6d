package e2e

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

func TestMultihashIsInNoV2StoreAndNoLog(t *testing.T) {
	t.Parallel()
	// With at most 20 servers, each holds every record.
	network := startNetwork(t, "--servers 16 --upgraded 0.5 --hold")
	providers, readers := network.getClientPairs()
	provider := providers.WithVersion(newVersion)[0]
	records, absentCID := provideRecords(t, 10, provider), newCID()
	requireFound(t, records, readers...)
	requireNotFound(t, absentCID, readers...)
	for _, reader := range readers {
		fetchPath(t, reader, "/routing/v1/providers/"+records[0].cid)
		fetchPath(t, reader, "/routing/v1/providers/"+records[0].cid+"?timeout=invalid")
	}
	// This server gets its entries from repair, not from the provider.
	network.addPeers(roleServer, newVersion, 1)
	checkExit(t, runCommand(t, newVersion, "unprovide", "--api", provider.API, records[0].cid), 0, "")
	requireOutcome(t, readers[1], records[1].cid, lookup.Found, provider)
	network.runDevnet("down")

	forms := listContentForms(t, absentCID)
	for _, stored := range records {
		forms = append(forms, listContentForms(t, stored.cid)...)
	}
	peers := network.getStatus().Peers
	for _, peer := range peers {
		checkFilesLackForms(t, peer, provider, forms)
	}
	for _, server := range peers.WithRole(roleServer).WithVersion(newVersion) {
		oldRows, newRows := readStoreRows(t, server, oldVersion), readStoreRows(t, server, newVersion)
		if containsAny(newRows, forms) {
			t.Errorf("a row of the v2 store of %s reveals a multihash", server.Name)
		}
		// The controls: the same scan sees the multihash in v1, and HASH2 in v2.
		for _, stored := range records[1:] {
			if !containsAny(oldRows, listContentForms(t, stored.cid)) {
				t.Errorf("the scan does not see the multihash of %s in the v1 store of %s", stored.cid, server.Name)
			}
			if hash2 := (v2.Scheme{}).Locate(decodeCID(t, stored.cid).Hash()); !bytes.Contains(newRows, hash2[:]) {
				t.Errorf("the scan does not see HASH2 of %s in the v2 store of %s", stored.cid, server.Name)
			}
		}
	}
}

// checkFilesLackForms scans the log and data files of peer. Only v1 stores and
// the provider's own data may contain forms, and a v1 store must.
func checkFilesLackForms(t *testing.T, peer, provider devnet.Peer, forms [][]byte) {
	t.Helper()
	if log := readFiles(t, peer.LogFile)[peer.LogFile]; len(log) == 0 || containsAny(log, forms) {
		t.Errorf("the log of %s is empty or reveals a multihash:\n%s", peer.Name, log)
	}
	var matchingPaths []string
	for path, content := range readFiles(t, peer.DataDirectory) {
		if containsAny(content, forms) {
			matchingPaths = append(matchingPaths, path)
		}
	}
	if peer.Role == roleServer && len(matchingPaths) == 0 {
		t.Errorf("the scan does not see any multihash in the files of the v1 store of %s", peer.Name)
	}
	matchingPaths = slices.DeleteFunc(matchingPaths, func(path string) bool {
		return strings.HasPrefix(path, getStoreDirectory(peer, oldVersion)+string(filepath.Separator))
	})
	if peer.Name != provider.Name && len(matchingPaths) > 0 {
		t.Errorf("%v reveal a multihash", matchingPaths)
	}
}
