package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// Under the race detector, this also shows that only the loops read the live configuration.
func TestRevisionsReachABusyPeerThatHasOnlyAHostName(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	file, coordinator := network.Config.Clone(), network.Coordinator.Endpoint()
	file.Coordinators = file.AddHostNames([]config.NamedEndpoint{{Endpoint: identity.Endpoint{ID: coordinator.ID}, HostName: config.HostName{Name: "coordinator.test", Port: coordinator.Address.Port()}}})
	c := newConfig(t, file, config.RoleServer)
	var lookupCount atomic.Int64
	c.Hooks.LookupHost = func(context.Context, string) ([]netip.Addr, error) {
		if lookupCount.Add(1) == 1 {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{coordinator.Address.Addr()}, nil
	}
	server := startNode(t, c)
	if err := server.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}

	var isDone atomic.Bool
	var caller sync.WaitGroup
	defer caller.Wait()
	defer isDone.Store(true)
	caller.Go(func() {
		for round := 0; !isDone.Load(); round++ {
			multihashes := newMultihashes(fmt.Sprint("revision", round), 20)
			provideAll(t, server, multihashes)
			if result, err := network.Servers[0].Find(t.Context(), multihashes[0], lookup.Options{}); err != nil || result.Outcome != lookup.Found {
				t.Errorf("Find = %+v, %v", result, err)
			}
		}
	})
	for index, parameter := range []config.Parameter{{Key: "record_lifetime", Value: "10m"}, {Key: "max_peer_request_rate", Value: "1000"}, {Key: "membership_lease", Value: "12s"}} {
		command := policy.Command{Kind: policy.CommandConfigure, Sequence: uint64(1 + index), Change: &config.Change{Parameters: []config.Parameter{parameter}}}
		command.Sign(file.ID, network.OperatorKey)
		if err := server.ExecuteCommand(t.Context(), command); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, parameter.String(), func() bool {
			status, err := server.GetStatus(t.Context())
			return err == nil && status.Configuration.Revision == uint64(2+index)
		})
	}
}

func TestRestartWithAnOldNetworkFileKeepsTheSavedRevision(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	file := network.Config.Clone()
	file.RequireForwardSecrecy = false
	c := newConfig(t, file, config.RoleServer)
	server := startNode(t, c)
	waitUntil(t, "the revision sets require_forward_secrecy", server.RequiresForwardSecrecy)
	waitUntil(t, "the revision is saved", func() bool {
		state, err := os.ReadFile(filepath.Join(c.DataDirectory, "peer.state"))
		return err == nil && bytes.Contains(state, []byte("require_forward_secrecy"))
	})
	closeNode(t, server)
	if err := network.Close(); err != nil { // no peer can tell the revision again
		t.Fatal(err)
	}
	if !startNode(t, c).RequiresForwardSecrecy() {
		t.Error("the restarted server has the parameter of its file, expected that of its saved revision")
	}
}

func TestCoordinatorOfAGrownNetworkStartsWithADamagedLogAndItsFirstFile(t *testing.T) {
	checkLogReplacementAfterGrowth(t, func(string) error { return nil })
}

func TestCoordinatorOfAGrownNetworkStartsWithADamagedLogAndNoRevisions(t *testing.T) {
	t.Parallel()
	t.Run("corrupt", func(t *testing.T) {
		checkLogReplacementAfterGrowth(t, func(path string) error { return os.Truncate(path, 10) })
	})
	t.Run("missing", func(t *testing.T) { checkLogReplacementAfterGrowth(t, os.Remove) })
}

// checkLogReplacementAfterGrowth passes the path of revisions.state to modifyRevisions before the restart.
func checkLogReplacementAfterGrowth(t *testing.T, modifyRevisions func(path string) error) {
	t.Parallel()
	var configs [2]node.CoordinatorConfig
	var endpoints identity.Committee
	for i := range configs {
		settings, key := nodetest.NewSettings(config.RoleCoordinator), identity.GenerateKey()
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(settings.Listen))
		storetest.RequireNoError(t, err)
		configs[i] = node.CoordinatorConfig{Settings: settings, Key: key, Conn: conn, DataDirectory: t.TempDir(), IsNewNetwork: true}
		endpoints = append(endpoints, identity.Endpoint{ID: key.ID(), Address: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
	}
	file, operator := nodetest.NewConfig(endpoints[0]), identity.GenerateKey()
	file.Coordinators, file.Operators = endpoints, []identity.PeerID{operator.ID()}
	startCoordinator := func(c node.CoordinatorConfig) *node.Coordinator {
		c.Network = file
		started, err := node.StartCoordinator(c)
		storetest.RequireNoError(t, err)
		t.Cleanup(func() { storetest.RequireNoError(t, started.Close()) })
		return started
	}
	c, first := configs[0], startCoordinator(configs[0])
	startCoordinator(configs[1])
	added := config.NamedEndpoint{Endpoint: nodetest.NewSilentConfig(t).Coordinators[0]}
	command := policy.Command{Kind: policy.CommandConfigure, Change: config.NewAddition(added)}
	waitUntil(t, "the addition is saved", func() bool {
		status, err := first.GetNetworkStatus(t.Context())
		if err != nil {
			return false
		}
		command.Sequence = status.CommandSequence + 1
		command.Sign(file.ID, operator)
		_ = first.ExecuteCommand(t.Context(), command) // fails until the first revision exists
		saved, err := os.ReadFile(filepath.Join(c.DataDirectory, "revisions.state"))
		return err == nil && bytes.Contains(saved, added.Endpoint.ID[:])
	})
	storetest.RequireNoError(t, first.Close())

	storetest.RequireNoError(t, modifyRevisions(filepath.Join(c.DataDirectory, "revisions.state")))
	manifests, err := filepath.Glob(filepath.Join(c.DataDirectory, "raft", "MANIFEST-*"))
	storetest.RequireNoError(t, err)
	for _, path := range manifests {
		storetest.RequireNoError(t, os.Truncate(path, 10))
	}
	c.Conn, c.IsNewNetwork = nil, false
	startCoordinator(c)
	_, err = os.Stat(filepath.Join(c.DataDirectory, "raft.damaged"))
	storetest.RequireNoError(t, err)
}

func TestRemedyForANewNetworkIDKeepsTheProvidedIDs(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.StartForTest(t).Config, config.RoleClient)
	provider := startNode(t, c)
	provideAll(t, provider, newMultihashes("content", 3))
	closeNode(t, provider)
	c.Network = nodetest.NewSilentConfig(t)
	_, refusal := node.Start(c)
	if refusal == nil {
		t.Fatal("the directory of another network was accepted")
	}
	_, keptNames, _ := strings.Cut(refusal.Error(), "delete everything in it but")
	entries, err := os.ReadDir(c.DataDirectory)
	storetest.RequireNoError(t, err)
	for _, entry := range entries {
		if !strings.Contains(keptNames, entry.Name()) {
			storetest.RequireNoError(t, os.RemoveAll(filepath.Join(c.DataDirectory, entry.Name())))
		}
	}
	if status, err := startNode(t, c).GetStatus(t.Context()); err != nil || status.ProvidedCount != 3 {
		t.Errorf("%d ids are provided, with error %v, expected 3", status.ProvidedCount, err)
	}
}
