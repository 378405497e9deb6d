package fleet_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

func newWorldConfig() world.Config {
	return world.Config{NetworkID: identity.NewNetworkID(), Parameters: fleettest.NewParameters(), Coordinators: []world.KeySeed{{1}}}
}

func TestWorldRunsCallbacksInOrderAndRemovesItsFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	w, err := fleet.NewWorld(newWorldConfig(), fleet.Options{ParentDirectory: directory})
	fleettest.RequireNoError(t, err)
	var events []string
	w.AfterFunc(time.Hour, func() { events = append(events, "late timer") })
	w.AfterFunc(0, func() { events = append(events, "first timer") })
	w.AfterFunc(0, func() {
		events = append(events, "second timer")
		w.Start(world.NodeSpec{ID: 1, Role: config.RoleClient, Version: world.NewVersion, Disk: world.DiskWiped}, func(_ world.Started, err error) {
			fleettest.RequireNoError(t, err)
			w.Find(1, 0, world.FindOptions{Timeout: time.Hour}, func(_ world.FindResult, err error) {
				expectError(t, "a lookup on a node that crashes", err, world.ErrStopped)
				events = append(events, "ended")
			})
			w.Stop(1, world.StopCrash, func(err error) {
				fleettest.RequireNoError(t, err)
				events = append(events, "ended")
			})
		})
	})
	expected := []string{"first timer", "second timer", "ended", "ended"}
	fleettest.RequireNoError(t, errors.Join(w.Run(func() bool { return len(events) == len(expected) }), w.Close()))
	if entries, err := os.ReadDir(directory); !slices.Equal(events, expected) || len(entries) > 0 || err != nil {
		t.Errorf("got events %q, files %v and error %v, expected %q and no file", events, entries, err, expected)
	}
}

func TestWorldFindsLeaderUntilItStops(t *testing.T) {
	t.Parallel()
	worldConfig := newWorldConfig()
	w, err := fleet.NewWorld(worldConfig, fleet.Options{ParentDirectory: t.TempDir()})
	fleettest.RequireNoError(t, err)
	defer w.Close()
	w.AfterFunc(fleettest.Timeout, func() { t.Fatal("FindLeader did not change") })
	runUntilLeader := func(expected bool) {
		fleettest.RequireNoError(t, w.Run(func() bool {
			_, hasLeader := w.FindLeader()
			return hasLeader == expected
		}))
	}
	w.Start(world.NodeSpec{Role: config.RoleCoordinator, Key: worldConfig.Coordinators[0], Disk: world.DiskWiped}, func(_ world.Started, err error) { fleettest.RequireNoError(t, err) })
	runUntilLeader(true)
	w.Stop(0, world.StopCrash, func(err error) { fleettest.RequireNoError(t, err) })
	runUntilLeader(false)
}

func TestFleetReportsWorkerThatExits(t *testing.T) {
	t.Parallel()
	machine, err := fleet.NewLocalMachine(t.TempDir())
	fleettest.RequireNoError(t, err)
	machine.WorkerCommand = []string{"sh", "-c", "exit 7"}
	f, err := fleet.New(fleet.Config{Config: newWorldConfig(), Machines: []fleet.Machine{machine}})
	fleettest.RequireNoError(t, err)
	if _, err := f.Start(world.NodeSpec{Role: config.RoleCoordinator, Key: world.KeySeed{1}, Disk: world.DiskWiped}); err == nil {
		t.Error("expected Start to fail")
	}
	if err := f.Close(); err == nil || !strings.Contains(err.Error(), "exit status 7") {
		t.Errorf("got error %v from Close, expected one with the exit status", err)
	}
}
