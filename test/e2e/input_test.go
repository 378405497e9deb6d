package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/driver"
)

func TestInput(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 16 --hold")
	peers := network.getStatus().Peers
	providers, readers := network.getClientPairs()
	records := provideRecords(t, 2, providers...)

	t.Run("CID forms", func(t *testing.T) { testCIDForms(t, providers, readers) })
	t.Run("malformed CIDs", func(t *testing.T) { testMalformedCIDs(t, providers) })
	t.Run("malformed packets", func(t *testing.T) { testMalformedPackets(t, peers) })
	t.Run("malformed configuration", func(t *testing.T) { testMalformedConfiguration(t, peers.WithRole(roleServer)[0]) })

	if current := network.getStatus().Peers; !slices.Equal(current, peers) {
		t.Errorf("the processes changed from %+v to %+v", peers, current)
	}
	requireFound(t, append(records, provideRecords(t, 2, providers...)...), readers...)
	requireNotFound(t, newCID(), readers...)
}

// listCIDForms returns different CIDs of one random multihash.
func listCIDForms(t *testing.T) []string {
	t.Helper()
	hash := decodeCID(t, newCID()).Hash()
	forms := []string{cid.NewCidV0(hash).String(), cid.NewCidV1(cid.DagCBOR, hash).String()}
	for _, encoding := range []multibase.Encoding{
		multibase.Base2, multibase.Base16, multibase.Base32, multibase.Base32Upper, multibase.Base36,
		multibase.Base58BTC, multibase.Base64, multibase.Base64url, multibase.Base256Emoji,
	} {
		text, err := cid.NewCidV1(cid.Raw, hash).StringOfBase(encoding)
		requireNoError(t, err)
		forms = append(forms, text)
	}
	return forms
}

func testCIDForms(t *testing.T, providers, readers devnet.Peers) {
	for index, provider := range providers {
		forms := listCIDForms(t)
		provideCIDs(t, provider, forms[index])
		for _, reader := range readers {
			for _, form := range forms {
				requireOutcome(t, reader, form, lookup.Found, provider)
				if response := fetchPath(t, reader, "/routing/v1/providers/"+url.PathEscape(form)); !strings.Contains(response.body, provider.PeerID.String()) {
					t.Errorf("GET of %s answered %+v, expected provider %s", form, response, provider.PeerID)
				}
			}
		}
	}
}

func testMalformedCIDs(t *testing.T, providers devnet.Peers) {
	valid := newCID()
	malformed := []string{"not-a-cid", valid[:len(valid)-4], valid + "aaaa", "Qm" + strings.Repeat("0", 44), "b", "bafy\xff", strings.Repeat("b", 5000)}
	for _, peer := range providers {
		for _, text := range malformed {
			for _, command := range []string{"find", "provide", "unprovide"} {
				checkExit(t, runCommand(t, peer.Version, command, "--api", peer.API, text), 2, "invalid CID")
			}
			response := fetchPath(t, peer, "/routing/v1/providers/"+url.PathEscape(text))
			if response.statusCode != http.StatusUnprocessableEntity || !strings.Contains(response.body, "invalid CID") {
				t.Errorf("GET of %.80q answered %+v, expected status 422 and a reason", text, response)
			}
		}

		// The valid lines of a list are stored despite the others.
		cids, listPath := newCIDs(2), filepath.Join(t.TempDir(), "cids.txt")
		requireNoError(t, os.WriteFile(listPath, []byte(cids[0]+"\r\nnot-a-cid\n\n"+cids[1]), 0o600))
		result := runCommand(t, peer.Version, "provide", "--json", "--api", peer.API, "--from-file", listPath)
		checkExit(t, result, 2, "line 2")
		requireNoError(t, result.CheckProvideCounts(driver.ProvideCounts{Stored: 2, Invalid: 1}))
		requireFound(t, []storedRecord{{cids[0], peer}, {cids[1], peer}}, providers...)
	}
}

// testMalformedPackets sends random datagrams to the test's own peers, with every
// value of the first byte, which selects the packet type.
func testMalformedPackets(t *testing.T, peers devnet.Peers) {
	const series = "wayfern_network_malformed_packets_total"
	random := rand.NewChaCha8([32]byte{})
	for _, peer := range peers {
		initialCount := getMetric(t, peer, series)
		socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer.Address))
		requireNoError(t, err)
		for _, size := range []int{0, 1, 11, 64, 1200, 1500, 9000} {
			for firstByte := range 256 {
				packet := make([]byte, size)
				_, _ = random.Read(packet)
				copy(packet, []byte{byte(firstByte)})
				_, err := socket.Write(packet)
				requireNoError(t, err)
			}
		}
		requireNoError(t, socket.Close())
		waitUntil(t, func() error {
			if count := getMetric(t, peer, series); count <= initialCount {
				return fmt.Errorf("%s of %s is still %v", series, peer.Name, count)
			}
			return nil
		})
	}
}

// testMalformedConfiguration damages copies of the files of server. The original
// holds the ports, so a copy that is wrongly accepted exits with another code.
func testMalformedConfiguration(t *testing.T, server devnet.Peer) {
	for _, test := range []struct{ fileName, pattern, replacement, message string }{
		{config.NetworkFileName, `(?s).+`, "\x00\x01 not TOML", config.NetworkFileName},
		{config.NetworkFileName, `(?s).+`, "", "coordinators"},
		{config.NetworkFileName, `fault_count = .*`, "fault_count = -1", "fault_count"},
		{config.NetworkFileName, `fault_count = .*`, "fault_cuont = 5", "fault_cuont"},
		{config.NetworkFileName, `membership_lease = .*`, `membership_lease = "soon"`, "soon"},
		{config.NetworkFileName, `renew_interval = .*`, `renew_interval = "1h"`, "renew_interval"},
		{config.NetworkFileName, `format_version = .*`, "format_version = 99", "format_version"},
		{config.PeerFileName, `role = .*`, `role = "bystander"`, "bystander"},
		{config.PeerFileName, `listen = .*`, `listen = "127.0.0.1"`, "listen"},
		{config.KeyFileName, `(?s).+`, "truncated", config.KeyFileName},
	} {
		directory := t.TempDir()
		for _, fileName := range []string{config.NetworkFileName, config.PeerFileName, config.KeyFileName} {
			content, err := os.ReadFile(filepath.Join(server.DataDirectory, fileName))
			requireNoError(t, err)
			if fileName == test.fileName {
				content = regexp.MustCompile(test.pattern).ReplaceAllLiteral(content, []byte(test.replacement))
			}
			requireNoError(t, os.WriteFile(filepath.Join(directory, fileName), content, 0o600))
		}
		for _, version := range []keyspace.Version{oldVersion, newVersion} {
			checkExit(t, runCommand(t, version, "serve", "--data-dir", directory), 2, test.message)
		}
	}
	checkExit(t, runCommand(t, newVersion, "serve", "--data-dir", t.TempDir()), 2, "not initialized")
	checkExit(t, runCommand(t, newVersion, "serve", "--role=coordinator", "--data-dir", server.DataDirectory), 1, "is not among the coordinators")
	checkExit(t, runCommand(t, server.Version, "serve", "--data-dir", server.DataDirectory), 1, "")
}
