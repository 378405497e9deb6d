// Package nodetest runs a small network on loopback inside a test process.
package nodetest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/node"
	software "github.com/wayfern/wayfern/internal/software/v2"
)

// ServerCount is the fewest servers that confirm a write with the default fault count.
const ServerCount = 8

// ReadyTimeout allows for a loaded machine.
const ReadyTimeout = time.Minute

// membershipLease outlasts the stalls of a loaded machine, where a lapse would leave fewer than ServerCount members.
const membershipLease = 9 * time.Second

// Network is one coordinator and ServerCount upgraded servers, held in serve-both.
type Network struct {
	Config *config.Network
	// File is the path of the network file.
	File        string
	OperatorKey identity.Key
	Coordinator *node.Coordinator
	Servers     []*node.Node

	directory string
	running   []io.Closer
}

// Start returns a network that is ready.
func Start() (*Network, error) { return StartAt(NewSettings(config.RoleServer).Listen.Addr()) }

// StartAt is Start on the loopback address ip.
func StartAt(ip netip.Addr) (*Network, error) {
	directory, err := os.MkdirTemp("", "wayfern-nodetest-")
	if err != nil {
		return nil, err
	}
	n := &Network{directory: directory, File: filepath.Join(directory, config.NetworkFileName), OperatorKey: identity.GenerateKey()}
	if err := n.start(netip.AddrPortFrom(ip, 0)); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// StartForTest is Start, with the network closed at the end of the test.
func StartForTest(t testing.TB) *Network {
	t.Helper()
	n, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return n
}

func (n *Network) start(listen netip.AddrPort) error {
	settings, key := NewSettings(config.RoleCoordinator), identity.GenerateKey()
	serverSettings := NewSettings(config.RoleServer)
	settings.Listen, serverSettings.Listen = listen, listen
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(settings.Listen))
	if err != nil {
		return err
	}
	n.Config = NewConfig(identity.Endpoint{ID: key.ID(), Address: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
	n.Config.MembershipLease = membershipLease
	n.Config.Operators = []identity.PeerID{n.OperatorKey.ID()}
	n.Coordinator, err = node.StartCoordinator(node.CoordinatorConfig{
		Network: n.Config, Settings: settings, Key: key, Conn: conn, IsNewNetwork: true,
		DataDirectory: filepath.Join(n.directory, "coordinator"), NewGovernor: migration.NewGovernor,
	})
	if err != nil {
		return err
	}
	n.running = append(n.running, n.Coordinator)
	for index := range ServerCount {
		server, err := node.Start(node.Config{
			Network: n.Config, Settings: serverSettings, Key: identity.GenerateKey(),
			DataDirectory: filepath.Join(n.directory, fmt.Sprint("server-", index)), Software: software.NewSoftware(),
		})
		if err != nil {
			return err
		}
		n.Servers, n.running = append(n.Servers, server), append(n.running, server)
	}
	ctx, cancel := context.WithTimeout(context.Background(), ReadyTimeout)
	defer cancel()
	for index, server := range n.Servers {
		if err := server.WaitUntilReady(ctx); err != nil {
			return fmt.Errorf("wait until server %d is ready: %w", index, err)
		}
	}
	return config.SaveNetwork(n.File, n.Config)
}

// Close stops every process and removes their data.
func (n *Network) Close() (err error) {
	for _, process := range n.running {
		err = errors.Join(err, process.Close())
	}
	return errors.Join(err, os.RemoveAll(n.directory))
}

// NewConfig returns a development network that is held in serve-both.
func NewConfig(coordinator identity.Endpoint) *config.Network {
	network := &config.Network{ID: identity.NewNetworkID(), Coordinators: identity.Committee{coordinator}, Parameters: config.NewDevelopmentParameters(time.Hour)}
	network.StartHeld = true
	return network
}

// NewSilentConfig returns a network whose coordinator is a socket that never answers.
func NewSilentConfig(t testing.TB) *config.Network {
	t.Helper()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(NewSettings(config.RoleCoordinator).Listen))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return NewConfig(identity.Endpoint{ID: identity.GenerateKey().ID(), Address: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
}

// NewSettings returns settings with free ports on loopback.
func NewSettings(role config.Role) config.Peer {
	settings := config.NewPeer(role)
	settings.Listen, settings.API = netip.MustParseAddrPort("127.0.0.1:0"), "127.0.0.1:0"
	return settings
}

// NewCID returns the CIDv1 of content.
func NewCID(content string) cid.Cid {
	hash, _ := multihash.Sum([]byte(content), multihash.SHA2_256, -1) // SHA-256 cannot fail
	return cid.NewCidV1(cid.Raw, hash)
}
