package storedformat

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/node"
	oldsoftware "github.com/wayfern/wayfern/internal/software/v1"
	newsoftware "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// oldClientName is the one peer that testdata/generate.sh runs on the old software.
const oldClientName = "client-3"

// fixture is an extracted archive of testdata/generate.sh. Its processes see the
// time and the addresses of the original network, whatever the real ones are.
type fixture struct {
	directory   string
	clockOffset time.Duration
	// realAddresses maps a stored address to its socket, and storedAddresses back.
	realAddresses, storedAddresses sync.Map
}

func extractFixture(t *testing.T, archivePath string) *fixture {
	t.Helper()
	f := &fixture{directory: t.TempDir()}
	file, err := os.Open(archivePath)
	storetest.RequireNoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	storetest.RequireNoError(t, err)
	root, err := os.OpenRoot(f.directory)
	storetest.RequireNoError(t, err)
	defer root.Close()
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		storetest.RequireNoError(t, err)
		if header.Typeflag == tar.TypeDir {
			storetest.RequireNoError(t, root.MkdirAll(filepath.Clean(header.Name), 0o700))
			continue
		}
		data, err := io.ReadAll(archive)
		storetest.RequireNoError(t, errors.Join(err, root.WriteFile(header.Name, data, header.FileInfo().Mode())))
	}
	text, err := root.ReadFile("stop-time")
	storetest.RequireNoError(t, err)
	stopTime, err := time.Parse(time.RFC3339, string(text))
	storetest.RequireNoError(t, err)
	f.clockOffset = time.Until(stopTime.Add(time.Minute))
	configPaths, err := filepath.Glob(filepath.Join(f.directory, "*", config.PeerFileName))
	storetest.RequireNoError(t, err)
	for _, path := range configPaths {
		key, network, _, err := config.LoadDirectory(filepath.Dir(path))
		storetest.RequireNoError(t, err)
		storetest.RequireNoError(t, node.AcceptCopy(filepath.Dir(path), key.ID(), network.ID))
	}
	return f
}

func (f *fixture) getBackupPath(name string) string {
	return filepath.Join(f.directory, name+".backup")
}

// hasBackups reports whether the release had backups, and with them groups and withdrawals that hide records.
func (f *fixture) hasBackups() bool {
	_, err := os.Stat(f.getBackupPath(oldClientName))
	return err == nil
}

type offsetHost struct {
	host.Host
	offset time.Duration
}

func (h offsetHost) Now() time.Time { return h.Host.Now().Add(h.offset) }

func (f *fixture) newHooks() node.Hooks {
	return node.Hooks{WrapHost: func(loop *eventloop.Loop) host.Host { return offsetHost{loop, f.clockOffset} }}
}

// translatingConn is a socket on a free port that appears to have storedAddress.
// It exchanges packets only with the sockets of its fixture.
type translatingConn struct {
	net.PacketConn
	fixture       *fixture
	storedAddress *net.UDPAddr
}

func (f *fixture) openConn(t *testing.T, storedAddress netip.AddrPort) net.PacketConn {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	storetest.RequireNoError(t, err)
	translating := &translatingConn{conn, f, net.UDPAddrFromAddrPort(storedAddress)}
	f.realAddresses.Store(storedAddress.String(), conn.LocalAddr())
	f.storedAddresses.Store(conn.LocalAddr().String(), translating.storedAddress)
	return translating
}

func (c *translatingConn) LocalAddr() net.Addr { return c.storedAddress }

func (c *translatingConn) Close() error {
	c.fixture.realAddresses.Delete(c.storedAddress.String())
	return c.PacketConn.Close()
}

func (c *translatingConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	if address, exists := c.fixture.realAddresses.Load(to.String()); exists {
		return c.PacketConn.WriteTo(packet, address.(net.Addr))
	}
	return len(packet), nil
}

func (c *translatingConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		length, from, err := c.PacketConn.ReadFrom(buffer)
		if err != nil {
			return 0, nil, err
		}
		if address, exists := c.fixture.storedAddresses.Load(from.String()); exists {
			return length, address.(net.Addr), nil
		}
	}
}

// loadPeerConfig returns the configuration of a server or a client, without a socket.
func (f *fixture) loadPeerConfig(t *testing.T, name string) node.Config {
	t.Helper()
	directory, software := filepath.Join(f.directory, name), newsoftware.NewSoftware()
	key, network, settings, err := config.LoadDirectory(directory)
	storetest.RequireNoError(t, err)
	if name == oldClientName {
		software = oldsoftware.NewSoftware()
	}
	return node.Config{Network: network, Settings: settings, Key: key, DataDirectory: directory, Software: software, Hooks: f.newHooks(), MaxReaderCount: 1}
}

// startServers starts the coordinators and the servers, and returns the servers.
func (f *fixture) startServers(t *testing.T) (servers []*node.Node) {
	t.Helper()
	for index := range coordinatorCount {
		f.startCoordinator(t, fmt.Sprint("coordinator-", index))
	}
	for index := range serverCount {
		servers = append(servers, f.startPeer(t, fmt.Sprint("server-", index)))
	}
	return servers
}

func (f *fixture) startProviders(t *testing.T) []*node.Node {
	t.Helper()
	return []*node.Node{f.startPeer(t, providerNames[0]), f.startPeer(t, providerNames[1])}
}

// startPeer starts a server or a client from its files alone.
func (f *fixture) startPeer(t *testing.T, name string) *node.Node {
	t.Helper()
	peerConfig := f.loadPeerConfig(t, name)
	peerConfig.Conn = f.openConn(t, peerConfig.Settings.Listen)
	started, err := node.Start(peerConfig)
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { storetest.RequireNoError(t, started.Close()) })
	return started
}

// startCoordinator starts a coordinator from its files alone.
func (f *fixture) startCoordinator(t *testing.T, name string) {
	t.Helper()
	directory := filepath.Join(f.directory, name)
	key, network, settings, err := config.LoadDirectory(directory)
	storetest.RequireNoError(t, err)
	started, err := node.StartCoordinator(node.CoordinatorConfig{
		Network: network, Settings: settings, Key: key, DataDirectory: directory, IsNewNetwork: true,
		NewGovernor: migration.NewGovernor, Conn: f.openConn(t, settings.Listen), Hooks: f.newHooks(),
	})
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { storetest.RequireNoError(t, started.Close()) })
}
