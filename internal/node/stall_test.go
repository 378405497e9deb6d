package node_test

import (
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// newStallingFileSystem returns a file system whose operations wait while stall is locked.
func newStallingFileSystem(stall *sync.Mutex) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.Lock()
		defer stall.Unlock()
		return nil
	}))
}

func TestMetricsOfABlockedLoopSayUnready(t *testing.T) {
	t.Parallel()
	client := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	defer client.BlockLoop()()
	if metrics := formatMetrics(t, client); !strings.Contains(metrics, "\nwayfern_ready 0\n") {
		t.Errorf("the metrics lack wayfern_ready 0:\n%s", metrics)
	}
}

func TestServerNamesItsStalledDisk(t *testing.T) {
	t.Parallel()
	var stall sync.Mutex
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleServer)
	c.Hooks.FileSystem = newStallingFileSystem(&stall)
	server := startNode(t, c)
	stall.Lock()
	defer stall.Unlock()
	waitUntil(t, "the lease error names the disk", func() bool {
		status, err := server.GetStatus(t.Context())
		return err == nil && strings.Contains(status.Keyspaces[0].LeaseError, "the disk")
	})
}

func TestSingleCoordinatorWithAStalledDiskReportsNoLeader(t *testing.T) {
	t.Parallel()
	var stall sync.Mutex
	c := node.CoordinatorConfig{Settings: nodetest.NewSettings(config.RoleCoordinator), Key: identity.GenerateKey(), DataDirectory: t.TempDir(), IsNewNetwork: true}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(c.Settings.Listen))
	storetest.RequireNoError(t, err)
	c.Conn, c.Network = conn, nodetest.NewConfig(identity.Endpoint{ID: c.Key.ID(), Address: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
	c.Hooks.FileSystem = newStallingFileSystem(&stall)
	coordinator, err := node.StartCoordinator(c)
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { storetest.RequireNoError(t, coordinator.Close()) })
	waitForLeadership := func(description string, isExpected bool) {
		waitUntil(t, description, func() bool {
			status, err := coordinator.GetStatus(t.Context())
			return err == nil && status.IsLeader == isExpected
		})
	}
	waitForLeadership("it leads", true)
	stall.Lock()
	defer stall.Unlock()
	waitForLeadership("it no longer leads", false)
}
