package fleet_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

func restart(t *testing.T, network *fleettest.Network, node *fleet.Node, disk world.DiskMode) *fleet.Node {
	t.Helper()
	spec := node.Spec
	spec.Disk = disk
	restarted, err := network.Start(spec)
	fleettest.RequireNoError(t, err)
	return restarted
}

func expectError(t *testing.T, name string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: got error %v, expected %v", name, err, expected)
	}
}

func TestPowerLossOfEveryNodeKeepsStoredRecords(t *testing.T) {
	t.Parallel()
	for _, processCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("process count %d", processCount), func(t *testing.T) {
			t.Parallel()
			network := fleettest.NewNetwork(t, fleettest.NewParameters(), 1, processCount)
			servers, clients := network.StartNodes(t, config.RoleServer, 8, 4), network.StartNodes(t, config.RoleClient, 2, 1)
			fleettest.WaitUntilReady(t, fleettest.Timeout, slices.Concat(servers, clients)...)
			fleettest.Store(t, clients[0], fleettest.NewContents(0, 10))
			before, err := network.GetCost()
			fleettest.RequireNoError(t, err)

			nodes := slices.Concat(network.Coordinators, servers, clients)
			fleettest.RequireNoError(t, fleettest.ForEach(len(nodes), func(index int) error { return nodes[index].Stop(world.StopPowerLoss) }))
			if after, err := network.GetCost(); err != nil || before.ByteCount == 0 || after.ByteCount < before.ByteCount || after.ResidentBytes != 0 {
				t.Errorf("expected the totals %+v to outlast the processes, and no memory in use; got %+v and error %v", before, after, err)
			}
			for _, node := range slices.Concat(network.Coordinators, servers) {
				if restarted := restart(t, network, node, world.DiskKept); restarted.Endpoint != node.Endpoint {
					t.Errorf("got endpoint %s, expected %s", restarted.Endpoint, node.Endpoint)
				}
			}
			reader := restart(t, network, clients[1], world.DiskWiped)
			for _, content := range fleettest.NewContents(0, 10) {
				_, err := fleettest.CheckLookup(reader, content, clients[0])
				fleettest.RequireNoError(t, err)
			}
			_, err = clients[1].GetStatus()
			expectError(t, "a call on an earlier start", err, world.ErrStopped)
		})
	}
}

func TestDiskModes(t *testing.T) {
	t.Parallel()
	network := fleettest.NewNetwork(t, fleettest.NewParameters(), 1, 1)
	server := network.StartNodes(t, config.RoleServer, 1, 1)[0]
	ids := []world.NodeID{server.Spec.ID}
	plant := func(provider byte) {
		fleettest.RequireNoError(t, network.Plant(world.Planting{Count: 1, Servers: world.Candidates{world.NewVersion: {server.Spec.ID: {}}}, Provider: world.KeySeed{provider}, Expiry: time.Now().Add(time.Hour)}))
	}
	plant(1)
	fleettest.RequireNoError(t, network.SaveSnapshot(server.Spec.ID))
	plant(2)
	for _, step := range []struct {
		disk          world.DiskMode
		expectedCount int
	}{{world.DiskKept, 2}, {world.DiskSnapshot, 1}, {world.DiskWiped, 0}, {world.DiskSnapshot, 1}} {
		fleettest.RequireNoError(t, server.Stop(world.StopCrash))
		server = restart(t, network, server, step.disk)
		copies, err := network.GetCopies([]world.CopyQuery{{Keyspace: world.NewVersion, Servers: ids}})
		if err != nil || len(copies[0]) != step.expectedCount {
			t.Fatalf("disk %q: got %v and error %v, expected %d copies", step.disk, copies, err, step.expectedCount)
		}
	}
}

func TestConditions(t *testing.T) {
	t.Parallel()
	network := fleettest.NewNetwork(t, fleettest.NewParameters(), 1, 1)
	servers := network.StartNodes(t, config.RoleServer, 2, 0)
	server := servers[0]
	fleettest.WaitUntilReady(t, fleettest.Timeout, servers...)
	probe := func() (wire.Message, error) {
		return network.Operator.Call(server.Endpoint, &wire.Query{Context: wire.Context{Keyspace: keyspace.BaseVersion}})
	}

	fleettest.RequireNoError(t, server.SetConditions(world.Conditions{IsPaused: true}))
	if reply, err := probe(); err == nil {
		t.Fatalf("a paused server answered %+v", reply)
	}
	fleettest.RequireNoError(t, server.SetConditions(world.Conditions{ClockOffset: time.Hour, IsDiskFull: true}))
	fleettest.WaitUntil(t, fleettest.Timeout, func() error {
		message, err := probe()
		if reply, isReply := message.(*wire.QueryReply); isReply && (reply.IsLeased || time.Until(time.UnixMilli(reply.Time)) < time.Hour/2) {
			return fmt.Errorf("expected a clock an hour ahead and no lease, got %+v", reply)
		}
		return err
	})
	if err := server.SetConditions(world.Conditions{Behavior: "unknown"}); err == nil {
		t.Error("expected an error for an unknown behavior")
	}

	fleettest.RequireNoError(t, server.SetConditions(world.Conditions{IsPaused: true}))
	pending := make(chan error)
	go func() {
		_, err := server.Find(0, world.FindOptions{})
		pending <- err
	}()
	fleettest.RequireNoError(t, server.Stop(world.StopCrash))
	expectError(t, "a lookup on a paused node that crashes", <-pending, world.ErrStopped)
	expectError(t, "a second stop", server.Stop(world.StopCrash), world.ErrStopped)
}
