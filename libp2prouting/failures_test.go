package libp2prouting_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/libp2prouting"
)

func startIsolatedRouter(t *testing.T, c libp2prouting.Config) *libp2prouting.Router {
	t.Helper()
	path := filepath.Join(t.TempDir(), config.NetworkFileName)
	storetest.RequireNoError(t, config.SaveNetwork(path, nodetest.NewSilentConfig(t)))
	router, _ := startRouter(t, path, c)
	return router
}

func TestFailedLookupKeepsItsChannelOpenUntilTheDeadline(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	var errorCount atomic.Int64
	router := startIsolatedRouter(t, libp2prouting.Config{OnLookupError: func(cid.Cid, error) {
		if errorCount.Add(1) == 2 {
			cancel()
		}
	}})
	if countProviders(router.FindProvidersAsync(ctx, nodetest.NewCID("a"), 0)); ctx.Err() == nil {
		t.Errorf("the channel closed after %d failed lookups, before its context ended", errorCount.Load())
	}
}

func TestFailedLookupWithoutADeadlineDiffersFromAbsence(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(nodetest.ReadyTimeout, cancel).Stop()
	count := countProviders(startIsolatedRouter(t, libp2prouting.Config{}).FindProvidersAsync(ctx, nodetest.NewCID("a"), 0))
	if count == 0 && ctx.Err() == nil {
		t.Error("the channel closed empty with a live context, as for absent content")
	}
}

func TestAnnounceRestoresAWithdrawnAddressRecord(t *testing.T) {
	t.Parallel()
	p, err := wayfern.Start(wayfern.Config{NetworkFile: networkFile, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	storetest.RequireNoError(t, err)
	defer p.Close()
	id, err := peer.Decode(string(p.ID()))
	storetest.RequireNoError(t, err)
	router := libp2prouting.New(p, libp2prouting.Config{})
	for index := range 2 {
		storetest.RequireNoError(t, router.Provide(t.Context(), nodetest.NewCID(rand.Text()), true))
		if count, err := p.Withdraw(t.Context(), peer.ToCid(id)); err != nil || count != 1 {
			t.Fatalf("after announce %d, Withdraw of the peer's own id returned %d and error %v, expected 1", index, count, err)
		}
	}
}

// Only one server is left, which has another peer's record under the id that is asked for.
func TestPartialListWithoutThePeerIsUnavailable(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	mirror, _ := startRouter(t, network.File, libp2prouting.Config{})
	reader, readerID := startRouter(t, network.File, libp2prouting.Config{})
	storetest.RequireNoError(t, mirror.Provide(t.Context(), peer.ToCid(readerID), true))
	if countProviders(reader.FindProvidersAsync(t.Context(), peer.ToCid(readerID), 0)) != 1 {
		t.Fatal("the mirror's record is not found")
	}
	storetest.RequireNoError(t, network.Coordinator.Close())
	for _, server := range network.Servers[1:] {
		storetest.RequireNoError(t, server.Close())
	}
	if found, err := reader.FindPeer(t.Context(), readerID); !errors.Is(err, libp2prouting.ErrUnavailable) {
		t.Errorf("FindPeer returned %v and error %v, expected ErrUnavailable", found, err)
	}
}
