package node_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/common/expfmt"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/policy"
	oldsoftware "github.com/wayfern/wayfern/internal/software/v1"
	newsoftware "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/wire"
)

func newConfig(t *testing.T, network *config.Network, role config.Role) node.Config {
	return node.Config{Network: network, Settings: nodetest.NewSettings(role), Key: identity.GenerateKey(), DataDirectory: t.TempDir(), Software: newsoftware.NewSoftware()}
}

func startNode(t *testing.T, c node.Config) *node.Node {
	t.Helper()
	n, err := node.Start(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeNode(t, n) })
	return n
}

func closeNode(t *testing.T, n *node.Node) {
	t.Helper()
	if err := n.Close(); err != nil {
		t.Error(err)
	}
}

func newMultihashes(prefix string, count int) [][]byte {
	multihashes := make([][]byte, count)
	for i := range multihashes {
		multihashes[i] = nodetest.NewCID(fmt.Sprint(prefix, i)).Hash()
	}
	return multihashes
}

func provideAll(t *testing.T, n *node.Node, multihashes [][]byte) {
	t.Helper()
	results, err := n.Provide(t.Context(), multihashes, time.Minute)
	if err != nil || len(results) != len(multihashes) || slices.ContainsFunc(results, func(r announce.Result) bool { return !r.IsStored }) {
		t.Fatalf("Provide returned %d results and error %v, expected %d stored", len(results), err, len(multihashes))
	}
}

func formatMetrics(t *testing.T, n *node.Node) string {
	t.Helper()
	families, err := n.Registry().Gather()
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			t.Fatal(err)
		}
	}
	return text.String()
}

func TestConcurrentCallersFindWhatIsProvided(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	providerConfig := newConfig(t, network.Config, config.RoleClient)
	providerConfig.Software, providerConfig.DataDirectory = oldsoftware.NewSoftware(), ""
	provider, reader := startNode(t, providerConfig), startNode(t, newConfig(t, network.Config, config.RoleClient))
	multihashes := newMultihashes("content", 20)
	provideAll(t, provider, multihashes)
	address := multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.1/udp/%d", provider.Endpoint().Address.Port())).Bytes()
	var group sync.WaitGroup
	for _, multihash := range multihashes {
		group.Go(func() {
			var streamed []lookup.Provider
			// A Timeout above the default makes a lookup wait for a slow machine instead of being shed.
			result, err := reader.Find(t.Context(), multihash, lookup.Options{Timeout: nodetest.ReadyTimeout, OnProvider: func(provider lookup.Provider) {
				if _, err := reader.GetStatus(t.Context()); err == nil { // would deadlock on the loop
					streamed = append(streamed, provider)
				}
			}})
			if err != nil || result.Outcome != lookup.Found || !reflect.DeepEqual(streamed, result.Providers) ||
				streamed[0].ID != providerConfig.Key.ID() || !reflect.DeepEqual(streamed[0].Addresses, [][]byte{address}) {
				t.Errorf("Find = %+v, %v after streaming %+v", result, err, streamed)
			}
		})
	}
	group.Wait()
	if result, err := reader.Find(t.Context(), nodetest.NewCID("absent").Hash(), lookup.Options{}); err != nil || result.Outcome != lookup.NotFound {
		t.Errorf("Find of absent content = %+v, %v", result, err)
	}
	target := network.Servers[0].Endpoint()
	if walk, err := reader.FindClosest(t.Context(), 2, target.ID.Position()); err != nil || len(walk.Closest) != nodetest.ServerCount || walk.Closest[0] != target {
		t.Errorf("FindClosest = %+v, %v, expected all servers, starting with %s", walk, err, target)
	}
	if _, err := provider.FindClosest(t.Context(), 2, target.ID.Position()); err == nil {
		t.Error("the old software walked keyspace 2")
	}
	for n, lines := range map[*node.Node][]string{
		reader:             {`lookups_total{outcome="found"} 20`, `lookups_total{outcome="unavailable"} 0`, `lookup_duration_seconds_count{outcome="not_found"} 1`},
		provider:           {`announces_total{outcome="stored"} 20`, `lookups_total{outcome="found"} 0`, "provided_cids 20", "policy_sequence 0"},
		network.Servers[0]: {`membership_leased{keyspace="2"} 1`},
	} {
		metrics := formatMetrics(t, n)
		for _, line := range lines {
			if !strings.Contains(metrics, "\nwayfern_"+line+"\n") {
				t.Errorf("metrics lack %q:\n%s", line, metrics)
			}
		}
		if n == provider && !regexp.MustCompile(`\nwayfern_calls_total\{purpose="announce",request="Store"\} [1-9]`).MatchString(metrics) {
			t.Errorf("metrics count no announce call:\n%s", metrics)
		}
		if !strings.Contains(metrics, "\nwayfern_network_sent_bytes_total ") || strings.Contains(metrics, "sent_bytes_total 0\n") {
			t.Errorf("metrics count no sent bytes:\n%s", metrics)
		}
	}
}

func TestCallsAboveTheChunkSizeSurviveARestart(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	provider, distinct := startNode(t, c), newMultihashes("content", 3)
	multihashes := append(slices.Repeat(distinct[:1], announce.MaxCallSize), distinct[1:]...)
	if results, err := provider.Provide(t.Context(), multihashes, 50*time.Millisecond); err != nil || len(results) != len(multihashes) || results[0].IsStored {
		t.Fatalf("Provide without a network returned %d results and error %v, expected %d unconfirmed", len(results), err, len(multihashes))
	}
	closeNode(t, provider)
	if count, err := startNode(t, c).Withdraw(t.Context(), multihashes); err != nil || count != len(distinct) {
		t.Errorf("Withdraw after a restart = %d, %v, expected %d", count, err, len(distinct))
	}
}

func TestCallsEndWithTheirContextOrTheNode(t *testing.T) {
	t.Parallel()
	n, multihash := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), nodetest.NewCID("a").Hash()
	if result, err := n.Find(t.Context(), multihash, lookup.Options{Timeout: 50 * time.Millisecond}); err != nil || result.Outcome != lookup.Unavailable {
		t.Errorf("Find without a network = %+v, %v, expected unavailable", result, err)
	}
	if _, err := n.Provide(t.Context(), [][]byte{multihash, multihash[:5]}, 0); !errors.Is(err, contentid.ErrInvalid) {
		t.Errorf("Provide of a truncated multihash = %v", err)
	}
	if status, err := n.GetStatus(t.Context()); err != nil || status.IsReady || status.ProvidedCount != 0 {
		t.Errorf("GetStatus = %+v, %v, expected a peer that is not ready and provides nothing", status, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	options := lookup.Options{Timeout: time.Hour, OnProvider: func(lookup.Provider) {}}
	if _, err := n.Find(ctx, multihash, options); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Find = %v, expected the error of its context", err)
	}
	time.AfterFunc(50*time.Millisecond, func() { _ = n.Close() }) // the cleanup checks the error
	if _, err := n.Find(t.Context(), multihash, options); !errors.Is(err, node.ErrClosed) {
		t.Errorf("Find = %v, expected ErrClosed", err)
	}
}

func TestDirectoryHasOneProcessAndOneOwner(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleServer)
	first := startNode(t, c)
	if _, err := node.Start(c); !errors.Is(err, node.ErrDirectoryInUse) {
		t.Errorf("second Start = %v, expected ErrDirectoryInUse", err)
	}
	closeNode(t, first)
	otherKey, otherNetwork := c, c
	otherKey.Key, otherNetwork.Network = identity.GenerateKey(), nodetest.NewSilentConfig(t)
	for _, other := range []node.Config{otherKey, otherNetwork} {
		if _, err := node.Start(other); err == nil || !strings.Contains(err.Error(), "has the data of peer "+c.Key.ID().String()) {
			t.Errorf("Start with another owner = %v", err)
		}
	}
	startNode(t, c)
}

func TestOldSoftwareLeavesTheNewStoreAlone(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleServer)
	closeNode(t, startNode(t, c))
	newStore := filepath.Join(c.DataDirectory, "store", "v2")
	if err := os.Rename(newStore, filepath.Join(t.TempDir(), "v2")); err != nil {
		t.Fatal(err)
	}
	c.Software = oldsoftware.NewSoftware()
	closeNode(t, startNode(t, c))
	if _, err := os.Stat(newStore); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat(%s) = %v, expected the old software not to create it", newStore, err)
	}
}

// unspecifiedConn is a loopback socket that reports itself bound to 0.0.0.0.
type unspecifiedConn struct{ net.PacketConn }

func (c unspecifiedConn) LocalAddr() net.Addr {
	return &net.UDPAddr{IP: net.IPv4zero, Port: c.PacketConn.LocalAddr().(*net.UDPAddr).Port}
}

func listenUnspecified(t *testing.T) (net.PacketConn, netip.AddrPort) {
	t.Helper()
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return unspecifiedConn{conn}, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

type countingHandler struct {
	host.Handler
	count *atomic.Int64
}

func (h countingHandler) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	h.count.Add(1)
	h.Handler.HandleRequest(caller, request, reply)
}

func TestUnspecifiedAddressIsNeverPublished(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	serverConfig := newConfig(t, network.Config, config.RoleServer)
	serverConfig.Conn, _ = listenUnspecified(t)
	if _, err := node.Start(serverConfig); !errors.Is(err, config.ErrNoAddress) {
		t.Errorf("Start without Advertise = %v, expected ErrNoAddress", err)
	}
	var requestCount atomic.Int64
	serverConfig.WrapHandler = func(next host.Handler) host.Handler { return countingHandler{next, &requestCount} }
	serverConfig.Conn, serverConfig.Settings.Advertise = listenUnspecified(t)
	server := startNode(t, serverConfig)
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.ReadyTimeout)
	defer cancel()
	if err := server.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}

	clientConfig, multihashes := newConfig(t, network.Config, config.RoleClient), newMultihashes("content", 1)
	var address netip.AddrPort
	clientConfig.Conn, address = listenUnspecified(t)
	provideAll(t, startNode(t, clientConfig), multihashes)
	result, err := server.Find(t.Context(), multihashes[0], lookup.Options{})
	expected := [][]byte{multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.1/udp/%d", address.Port())).Bytes()}
	if err != nil || len(result.Providers) != 1 || !reflect.DeepEqual(result.Providers[0].Addresses, expected) {
		t.Errorf("Find = %+v, %v, expected address %s", result, err, address)
	}
	if err := server.Leave(t.Context(), time.Minute); err != nil || requestCount.Load() == 0 {
		t.Errorf("Leave = %v after %d wrapped requests", err, requestCount.Load())
	}
}

func TestOnlyOperatorsExecuteCommands(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	command := policy.Command{Kind: policy.CommandDeclareCrashed, Sequence: 1}
	command.Sign(network.Config.ID, identity.GenerateKey())
	if failure, isFailure := errors.AsType[*wire.Failure](network.Servers[0].ExecuteCommand(t.Context(), command)); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("command of another key = %v, expected FailureForbidden", failure)
	}
	command.Sign(network.Config.ID, network.OperatorKey)
	if err := network.Servers[0].ExecuteCommand(t.Context(), command); err != nil {
		t.Fatal(err)
	}
	if status, err := network.Coordinator.GetNetworkStatus(t.Context()); err != nil || status.CommandSequence != 1 {
		t.Errorf("GetNetworkStatus = %+v, %v, expected command sequence 1", status, err)
	}
	_, err := node.StartCoordinator(node.CoordinatorConfig{
		Network: network.Config, Settings: nodetest.NewSettings(config.RoleCoordinator), Key: network.OperatorKey, DataDirectory: t.TempDir(),
	})
	if err == nil || !strings.Contains(err.Error(), "is not among the coordinators") {
		t.Errorf("StartCoordinator with another key = %v", err)
	}
}
