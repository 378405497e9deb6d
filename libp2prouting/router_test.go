package libp2prouting_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/libp2prouting"
)

// networkFile describes the network that all tests and examples share.
var networkFile string

func TestMain(m *testing.M) {
	network, err := nodetest.Start()
	if err != nil {
		panic(err)
	}
	defer network.Close()
	networkFile = network.File
	m.Run()
}

func startRouter(t *testing.T, networkFile string, c libp2prouting.Config) (*libp2prouting.Router, peer.ID) {
	t.Helper()
	p, err := wayfern.Start(wayfern.Config{NetworkFile: networkFile, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.Close() })
	id, err := peer.Decode(string(p.ID()))
	if err != nil {
		t.Fatal(err)
	}
	return libp2prouting.New(p, c), id
}

func countProviders(providers <-chan peer.AddrInfo) (count int) {
	for range providers {
		count++
	}
	return count
}

func TestRouterFindsProvidersAndPeers(t *testing.T) {
	t.Parallel()
	ctx, content, address := t.Context(), nodetest.NewCID(rand.Text()), multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001")
	reader, readerID := startRouter(t, networkFile, libp2prouting.Config{OnLookupError: func(_ cid.Cid, err error) { t.Error(err) }})
	if err := reader.Provide(ctx, content, false); err != nil || countProviders(reader.FindProvidersAsync(ctx, content, 0)) != 0 {
		t.Errorf("Provide without an announce = %v, or its record was found", err)
	}
	for range 3 {
		provider, id := startRouter(t, networkFile, libp2prouting.Config{GetAddresses: func() []multiaddr.Multiaddr { return []multiaddr.Multiaddr{address} }})
		if err := provider.Provide(ctx, content, true); err != nil {
			t.Fatal(err)
		}
		if found, err := reader.FindPeer(ctx, id); err != nil || found.ID != id || len(found.Addrs) != 1 || !found.Addrs[0].Equal(address) {
			t.Errorf("FindPeer = %v, %v, expected %s at %s", found, err, id, address)
		}
		// A record under the id of another peer does not give that peer an address.
		if err := provider.Provide(ctx, peer.ToCid(readerID), true); err != nil {
			t.Fatal(err)
		}
	}
	if found, err := reader.FindPeer(ctx, readerID); !errors.Is(err, routing.ErrNotFound) {
		t.Errorf("FindPeer of a peer that announced nothing = %v, %v, expected ErrNotFound", found, err)
	}
	for count, expected := range map[int]int{0: 3, 2: 2, 1 << 30: 3} {
		if actual := countProviders(reader.FindProvidersAsync(ctx, content, count)); actual != expected {
			t.Errorf("count %d returned %d providers, expected %d", count, actual, expected)
		}
	}
	canceled, cancel := context.WithCancel(ctx)
	providers := reader.FindProvidersAsync(canceled, content, 0)
	<-providers
	cancel()
	countProviders(providers) // returns only if the channel closes
	if !reader.Ready() {
		t.Error("a router that has finished lookups is not ready")
	}
}

func TestProvideManyAnnouncesTheKeysAroundAnInvalidOne(t *testing.T) {
	t.Parallel()
	router, _ := startRouter(t, networkFile, libp2prouting.Config{})
	emptyInline, truncated := cid.MustParse("bafkqaaa").Hash(), nodetest.NewCID("a").Hash()[:5]
	for _, test := range []struct {
		validCount  int
		invalid     multihash.Multihash
		expectedErr error
	}{{2, emptyInline, nil}, {2, truncated, wayfern.ErrInvalidCID}, {1200, emptyInline, nil}} {
		var keys []multihash.Multihash
		for range test.validCount {
			keys = append(keys, nodetest.NewCID(rand.Text()).Hash())
		}
		if err := router.ProvideMany(t.Context(), slices.Insert(slices.Clone(keys), 1, test.invalid)); !errors.Is(err, test.expectedErr) {
			t.Errorf("ProvideMany with key %x = %v, expected %v", test.invalid, err, test.expectedErr)
		}
		for _, key := range []multihash.Multihash{keys[0], keys[len(keys)-1]} {
			if count := countProviders(router.FindProvidersAsync(t.Context(), cid.NewCidV1(cid.Raw, key), 0)); count != 1 {
				t.Errorf("a key beside %x has %d providers, expected 1", test.invalid, count)
			}
		}
	}
	if err := router.Provide(t.Context(), cid.MustParse("bafkqaaa"), true); err != nil {
		t.Errorf("Provide of an empty inline file = %v", err)
	}
}

func TestRecordsFollowTheHostsAddressesWithoutAnAnnounce(t *testing.T) {
	t.Parallel()
	var port atomic.Int64
	getAddresses := func() []multiaddr.Multiaddr {
		return []multiaddr.Multiaddr{multiaddr.StringCast(fmt.Sprint("/ip4/127.0.0.1/tcp/", 4001+port.Load()))}
	}
	router, id := startRouter(t, networkFile, libp2prouting.Config{GetAddresses: getAddresses})
	if err := router.Provide(t.Context(), nodetest.NewCID(rand.Text()), true); err != nil {
		t.Fatal(err)
	}
	port.Add(1)
	for deadline := time.Now().Add(nodetest.ReadyTimeout); ; time.Sleep(50 * time.Millisecond) {
		found, err := router.FindPeer(t.Context(), id)
		if slices.EqualFunc(found.Addrs, getAddresses(), multiaddr.Multiaddr.Equal) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("FindPeer = %v, %v, expected %v", found, err, getAddresses())
		}
	}
}

func TestIsolatedRouterReportsErrors(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), config.NetworkFileName)
	if err := config.SaveNetwork(path, nodetest.NewSilentConfig(t)); err != nil {
		t.Fatal(err)
	}
	var lookupErr error
	router, id := startRouter(t, path, libp2prouting.Config{ShouldCloseOnError: true, OnLookupError: func(_ cid.Cid, err error) { lookupErr = err }})
	// The three calls wait for their default timeouts together.
	providers, provideErrors := router.FindProvidersAsync(t.Context(), nodetest.NewCID("a"), 0), make(chan error)
	go func() { provideErrors <- router.Provide(t.Context(), nodetest.NewCID("b"), true) }()
	if _, err := router.FindPeer(t.Context(), id); !errors.Is(err, libp2prouting.ErrUnavailable) {
		t.Errorf("FindPeer = %v, expected ErrUnavailable", err)
	}
	if countProviders(providers) != 0 || !errors.Is(lookupErr, libp2prouting.ErrUnavailable) {
		t.Errorf("OnLookupError got %v, expected ErrUnavailable and no provider", lookupErr)
	}
	if err := <-provideErrors; !errors.Is(err, libp2prouting.ErrUnconfirmed) {
		t.Errorf("Provide = %v, expected ErrUnconfirmed", err)
	}
	if router.Ready() {
		t.Error("an isolated router is ready")
	}
}

func TestConvertKeyRefusesOtherKeyTypes(t *testing.T) {
	key, _, err := crypto.GenerateECDSAKeyPair(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := libp2prouting.ConvertKey(key); err == nil || !strings.Contains(err.Error(), "ECDSA") {
		t.Errorf("ConvertKey = %v, expected an error that names the type", err)
	}
}

func TestOnlyThisPackageLinksLibp2p(t *testing.T) {
	t.Parallel()
	output, err := exec.Command("go", "list", "-deps", "..", "../cmd/...").Output()
	if err != nil || !strings.Contains(string(output), "/cmd/wayfern\n") {
		t.Fatalf("go list = %s, %v", output, err)
	}
	if strings.Contains(string(output), "github.com/libp2p/") {
		t.Error("the root package or a binary imports libp2p")
	}
}
