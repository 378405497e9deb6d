package wayfern_test

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/quorum"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func startNetwork() (networkFile string, stop func()) {
	network, err := nodetest.Start()
	if err != nil {
		panic(err)
	}
	return network.File, func() { _ = network.Close() }
}

func startPeer(t *testing.T, c wayfern.Config) *wayfern.Peer {
	t.Helper()
	c.Listen = loopback
	peer, err := wayfern.Start(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = peer.Close() })
	return peer
}

func writeSilentNetwork(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), config.NetworkFileName)
	if err := config.SaveNetwork(path, nodetest.NewSilentConfig(t)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestServerKeepsItsIdentityAndContent(t *testing.T) {
	t.Parallel()
	c := wayfern.Config{NetworkFile: nodetest.StartForTest(t).File, DataDirectory: filepath.Join(t.TempDir(), "data"), IsServer: true}
	first, ids := startPeer(t, c), []cid.Cid{nodetest.NewCID("a"), nodetest.NewCID("b")}
	results, err := first.Provide(t.Context(), ids...)
	if err != nil || len(results) != 2 || results[1].CID != ids[1] || !results[1].IsStored || results[1].V1HolderCount < quorum.MinHolderCount {
		t.Fatalf("Provide = %+v, %v", results, err)
	}
	if err := errors.Join(first.Leave(t.Context(), time.Minute), first.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := first.Find(t.Context(), ids[0], nil); !errors.Is(err, wayfern.ErrClosed) {
		t.Errorf("Find after Close = %v, expected ErrClosed", err)
	}
	second := startPeer(t, c)
	result, err := second.Find(t.Context(), ids[1], nil)
	if err != nil || result.Outcome != wayfern.Found || result.Providers[0].ID != second.ID() || result.Providers[0].ExpiresAt.Before(results[1].ExpiresAt) {
		t.Errorf("Find = %+v, %v, expected provider %s until %v", result, err, second.ID(), results[1].ExpiresAt)
	}
	if count, err := second.Withdraw(t.Context(), ids[0], nodetest.NewCID("other")); err != nil || count != 1 {
		t.Errorf("Withdraw = %d, %v, expected 1", count, err)
	}
	replacement := nodetest.NewCID("c")
	if progress, count, err := second.ReplaceProvided(t.Context(), func(yield func(cid.Cid, error) bool) { yield(replacement, nil) }, nil); err != nil || count != 1 || progress.AcceptedCount != 1 {
		t.Errorf("ReplaceProvided = %+v, %d, %v, expected one id accepted and one withdrawn", progress, count, err)
	}
	if _, count, err := second.ReplaceProvided(t.Context(), func(func(cid.Cid, error) bool) {}, nil); err == nil || count != 0 {
		t.Errorf("ReplaceProvided of nothing withdrew %d ids, error %v", count, err)
	}
	if listed := maps.Collect(second.ListProvided(t.Context())); !maps.Equal(listed, map[cid.Cid]error{replacement: nil}) {
		t.Errorf("ListProvided = %v, expected only %s", listed, replacement)
	}
}

func TestIsolatedPeerReportsUnavailable(t *testing.T) {
	t.Parallel()
	var seed [ed25519.SeedSize]byte
	peer := startPeer(t, wayfern.Config{NetworkFile: writeSilentNetwork(t), PrivateKey: ed25519.NewKeyFromSeed(seed[:])})
	if expected := identity.NewKey(seed).ID().String(); string(peer.ID()) != expected {
		t.Errorf("ID = %s, expected %s", peer.ID(), expected)
	}
	result, err := peer.Find(t.Context(), nodetest.NewCID("a"), &wayfern.FindOptions{Timeout: 50 * time.Millisecond})
	if err != nil || result.Outcome != wayfern.Unavailable || result.Reason == "" {
		t.Errorf("Find = %+v, %v, expected Unavailable with a reason", result, err)
	}
	if _, err := peer.Provide(t.Context(), cid.Undef); !errors.Is(err, wayfern.ErrInvalidCID) {
		t.Errorf("Provide of an undefined CID = %v, expected ErrInvalidCID", err)
	}
}

func TestStartNamesTheDefect(t *testing.T) {
	t.Parallel()
	networkFile := writeSilentNetwork(t)
	for expected, c := range map[string]wayfern.Config{
		"neither NetworkFile nor DataDirectory": {},
		"network.toml":                          {DataDirectory: t.TempDir()},
		"PrivateKey has 3 bytes":                {NetworkFile: networkFile, PrivateKey: []byte{1, 2, 3}},
		"a server needs a data directory":       {NetworkFile: networkFile, IsServer: true},
	} {
		if _, err := wayfern.Start(c); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start = %v, expected an error with %q", err, expected)
		}
	}
}

func TestOutcomesMatchThoseOfTheProtocol(t *testing.T) {
	for public, internal := range map[wayfern.Outcome]lookup.Outcome{
		wayfern.Found: lookup.Found, wayfern.NotFound: lookup.NotFound, wayfern.Unavailable: lookup.Unavailable, wayfern.VersionRefused: lookup.VersionRefused,
	} {
		if string(public) != string(internal) {
			t.Errorf("outcome %q differs from %q", public, internal)
		}
	}
}
