package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
)

// slowDisk is a host and its storage. Offloaded work that writes ends after half to all of maxWriteTime.
type slowDisk struct {
	host.Host
	Storage
	maxWriteTime time.Duration
	hasWritten   bool
}

func (d *slowDisk) Append(record []byte) error {
	d.hasWritten = true
	return d.Storage.Append(record)
}

func (d *slowDisk) Replace(record []byte) error {
	d.hasWritten = true
	return d.Storage.Replace(record)
}

func (d *slowDisk) Offload(work, done func()) {
	var delay time.Duration
	d.Host.Offload(func() {
		d.hasWritten = false
		if work(); d.hasWritten {
			delay = d.maxWriteTime/2 + time.Duration(d.Random().Int64N(int64(d.maxWriteTime/2)+1))
		}
	}, func() { d.AfterFunc(delay, done) })
}

// newSlowDiskCluster returns 3 coordinators and 10 leased servers. The disks are fast so far.
func newSlowDiskCluster(t *testing.T, seed uint64) (c *cluster, disks []*slowDisk) {
	c = newStoppedCluster(t, seed, 3)
	for index, endpoint := range c.network.Coordinators {
		c.hosts[index] = c.world.AddHost(endpoint)
		disk := &slowDisk{Host: c.hosts[index], Storage: c.storages[index]}
		coordinator, err := New(disk, Config{Network: c.network, Key: virtual.NewKey(index), Storage: disk})
		assertNoError(t, err)
		c.hosts[index].SetHandler(coordinator)
		c.coordinators[index], disks = coordinator, append(disks, disk)
	}
	c.waitUntilReady()
	c.addServers(10)
	c.world.Run(c.network.MembershipLease)
	return c, disks
}

func (c *cluster) hasLapsedLease() bool {
	return slices.ContainsFunc(c.servers, func(s *testServer) bool { return !s.isLeased() })
}

// The election timeout is 1 s. A grant can wait for one write of the leader, so one that outlasts a lease can cost that.
func TestCoordinatorsWithEquallySlowDisksKeepAndReplaceTheirLeader(t *testing.T) {
	for _, writeTime := range []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%v/%d", writeTime, seed), func(t *testing.T) {
				c, disks := newSlowDiskCluster(t, seed)
				for _, disk := range disks {
					disk.maxWriteTime = writeTime
				}
				expectStableLeader := func() {
					t.Helper()
					current := c.coordinators[c.getLeaderIndex()]
					term := current.leader
					c.assertNever(time.Minute, "election or lapsed lease", func() bool {
						return current.leader != term || writeTime < c.network.MembershipLease && c.hasLapsedLease()
					})
				}
				expectStableLeader()
				c.crash(c.getLeaderIndex())
				c.world.Run(c.network.MembershipLease)
				c.waitUntil(5*time.Second+10*writeTime, "leases from another leader", func() bool { return !c.hasLapsedLease() })
				expectStableLeader()
				if count := c.coordinators[c.getLeaderIndex()].roster.GetMembership(keyspace.BaseVersion).GetMemberCount(); count != len(c.servers) {
					t.Errorf("the roster has %d members, expected %d", count, len(c.servers))
				}
			})
		}
	}
}

func TestLeaderWhoseDiskAloneIsSlowIsReplaced(t *testing.T) {
	c, disks := newSlowDiskCluster(t, 1)
	slowIndex := c.getLeaderIndex()
	disks[slowIndex].maxWriteTime = time.Minute
	c.waitUntil(3*c.network.RenewInterval, "another leader", func() bool {
		return slices.ContainsFunc(c.coordinators, func(other *Coordinator) bool { return other.index != slowIndex && other.leader != nil })
	})
	c.world.Run(c.network.MembershipLease)
	c.assertNever(time.Minute, "lapsed lease", c.hasLapsedLease)
}

func TestWritesThatOutlastALeaseCostNoLease(t *testing.T) {
	c, disks := newSlowDiskCluster(t, 1)
	for _, disk := range disks {
		disk.maxWriteTime = 3 * c.network.MembershipLease
	}
	hasLapsed := c.world.RunUntil(2*time.Minute, c.hasLapsedLease)
	knownbug.ExpectFailure(t, 304, func(t testing.TB) {
		if hasLapsed {
			t.Errorf("a lease has lapsed at %v", c.world.Elapsed())
		}
	})
}
