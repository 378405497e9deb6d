package coordinator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// assertConverged waits until all running coordinators have the same state.
func (c *cluster) assertConverged() {
	c.t.Helper()
	running := slices.DeleteFunc(slices.Clone(c.coordinators), func(other *Coordinator) bool { return other == nil })
	c.waitUntil(2*time.Second, "equal epochs", func() bool {
		return !slices.ContainsFunc(running, func(other *Coordinator) bool { return other.roster.GetEpoch() != running[0].roster.GetEpoch() })
	})
	for _, other := range running {
		if !bytes.Equal(other.roster.Encode(), running[0].roster.Encode()) {
			c.t.Fatalf("coordinators %d and %d differ in epoch %d", other.index, running[0].index, other.roster.GetEpoch())
		}
	}
}

func TestLeaderCrashExpiresNoLease(t *testing.T) {
	var longestElection time.Duration
	for seed := range uint64(20) {
		c := newStoppedCluster(t, seed, 3+2*int(seed%2))
		c.startAll()
		c.addServers(10)
		c.crash(c.getLeaderIndex())
		crashTime := c.world.Elapsed()
		c.waitUntil(c.network.RenewInterval*3/2, "a leader", c.hasLeader)
		longestElection = max(longestElection, c.world.Elapsed()-crashTime)
		c.assertNever(2*c.network.MembershipLease, "lapsed lease", func() bool {
			return slices.ContainsFunc(c.servers, func(s *testServer) bool { return !s.isLeased() })
		})
	}
	t.Logf("longest election: %v", longestElection)
}

func TestRestartOfAllAfterCompaction(t *testing.T) {
	for _, count := range []int{1, 3} {
		c := newCluster(t, count, 10)
		c.world.Run(4 * time.Minute)
		if records, _ := c.storages[0].Load(); len(records) > 1000 {
			t.Fatalf("the storage has %d records after about 1,800 writes", len(records))
		}
		epoch, joinEpoch := c.getRoster().GetEpoch(), c.servers[0].getListing().GetJoinEpoch()
		c.startAll()
		c.world.Run(2 * c.network.MembershipLease)
		c.assertConverged()
		if s := c.servers[0]; s.grant.Epoch <= epoch || s.getListing().GetJoinEpoch() != joinEpoch {
			t.Fatalf("after a restart in epoch %d, the grant has epoch %d and the join epoch is %d", epoch, s.grant.Epoch, s.getListing().GetJoinEpoch())
		}
	}
}

// In 2% to 3% of the restarts both survivors campaign at once, which costs one more election timeout.
func TestFewRestartsWithBareMajorityHaveASplitVote(t *testing.T) {
	const restartCount, maxSlowCount = 200, 16
	t.Parallel()
	slowCount := 0
	for seed := range uint64(restartCount) {
		c := newStoppedCluster(t, 1+seed, 3)
		c.startAll()
		c.addServers(3)
		c.crash(0)
		c.start(1)
		c.start(2)
		startTime := c.world.Elapsed()
		if c.waitUntil(4*c.network.RenewInterval, "ready coordinators", c.isReady); c.world.Elapsed()-startTime > 2*c.network.RenewInterval {
			slowCount++
		}
	}
	if t.Logf("%d of %d restarts took over two renewal intervals", slowCount, restartCount); slowCount > maxSlowCount {
		t.Errorf("expected at most %d", maxSlowCount)
	}
}

func TestRestartWithBareMajority(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.crash(0)
	c.start(1)
	c.start(2)
	c.waitUntilReady()
	assertNoError(t, c.newServer().renew())
}

// largeGovernor has a state of several chunks.
type largeGovernor struct{ eagerGovernor }

func (*largeGovernor) Advance(state []byte, _ *policy.Observation) ([]byte, *policy.Policy, error) {
	if len(state) == 0 {
		state = bytes.Repeat([]byte("state"), 1<<20)
	}
	return state, nil, nil
}

func TestWipedCoordinatorsAreReplacedInTurn(t *testing.T) {
	c := newGovernedCluster(t, &largeGovernor{})
	for index := range c.hosts {
		c.wipe(index)
		c.waitUntil(5*time.Second, "the promotion", func() bool { return c.coordinators[index].GetStatus().IsReady })
		c.assertConverged()
	}
	c.crash(c.getLeaderIndex())
	c.waitUntilReady()
	assertNoError(t, c.newServer().renew())
	c.assertCounts(1, 11, 0)
}

// A lost disk and a follower that lags must not elect a leader that lacks a
// committed entry.
func TestLostDiskDoesNotVoteBeforeCatchingUp(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		c := newCluster(t, 3, 0)
		leaderIndex, lostIndex, laggingIndex := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
		oldStorage := c.copyStorage(lostIndex)
		c.world.Run(time.Second)
		c.crash(laggingIndex)
		s := c.newServer()
		assertNoError(t, s.renew())
		c.crash(leaderIndex)
		if c.storages[lostIndex] = oldStorage; isWiped {
			c.storages[lostIndex] = NewMemoryStorage()
		}
		c.start(lostIndex)
		c.start(laggingIndex)
		c.assertNever(10*time.Second, "leader", c.hasLeader)

		c.start(leaderIndex)
		c.waitUntil(5*time.Second, "the promotion", func() bool { return c.coordinators[lostIndex].GetStatus().IsReady })
		c.assertConverged()
		c.assertCounts(1, 1, 0)
	}
}

func TestWipedMajorityStartsNoSecondHistory(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.crash(2)
	c.wipe(0)
	c.wipe(1)
	c.assertNever(10*time.Second, "leader", c.hasLeader)
	c.start(2)
	c.assertNever(10*time.Second, "leader", c.hasLeader)
}

func TestFoundingSurvivesCrashAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 2 * time.Millisecond {
		c := newStoppedCluster(t, 1, 3)
		for i := range c.hosts {
			c.start(i)
		}
		c.world.Run(delay)
		c.startAll()
	}
}

// failingStorage fails every write while isFailing is set.
type failingStorage struct {
	Storage
	isFailing bool
}

func (s *failingStorage) Append(record []byte) error {
	if s.isFailing {
		return errors.New("no space left on device")
	}
	return s.Storage.Append(record)
}

func TestLeaderWithFailingDiskIsReplacedAndRecovers(t *testing.T) {
	c := newStoppedCluster(t, 1, 3)
	storage := &failingStorage{Storage: NewMemoryStorage()}
	c.storages[0] = storage
	c.startAll()
	storage.isFailing = true
	c.waitUntil(2*time.Second, "another leader", func() bool { return c.coordinators[1].leader != nil || c.coordinators[2].leader != nil })
	if c.coordinators[0].GetStatus().IsReady {
		t.Error("the coordinator is ready although it cannot write")
	}
	storage.isFailing = false
	c.world.Run(2 * time.Second)
	if !c.coordinators[0].GetStatus().IsReady {
		t.Error("the coordinator is not ready although it can write again")
	}
	c.assertConverged()
}

// newFailingCluster returns a sharded cluster, and the storage of its last coordinator.
func newFailingCluster(t *testing.T, coordinatorCount, serverCount int) (*cluster, *failingStorage) {
	c, storage := newStoppedCluster(t, 1, coordinatorCount), &failingStorage{Storage: NewMemoryStorage()}
	c.network.ShardThreshold, c.storages[coordinatorCount-1] = serverCount/2, storage
	c.startAll()
	c.addServers(serverCount)
	c.world.Run(c.network.MembershipLease)
	return c, storage
}

func TestCoordinatorWithFailingDiskQueuesNothing(t *testing.T) {
	for _, coordinatorCount := range []int{1, 3} {
		c, storage := newFailingCluster(t, coordinatorCount, 10)
		storage.isFailing = true
		c.world.Run(5 * time.Minute)
		messageCounts := map[time.Duration]int{}
		c.world.Observe = func(from, _ identity.Endpoint, _ wire.Message, _ []byte) {
			if from.ID == c.network.Coordinators[coordinatorCount-1].ID {
				messageCounts[c.world.Elapsed()]++
			}
		}
		storage.isFailing = false
		c.world.Run(10 * time.Second)
		if burst := slices.Max(slices.Collect(maps.Values(messageCounts))); burst > 3*len(c.servers) {
			t.Errorf("one of %d coordinators sent %d messages at once when it could write again", coordinatorCount, burst)
		}
		c.waitUntilReady()
		c.waitUntilLeased(c.servers)
	}
}

func TestFollowerWithFailingDiskLosesItsShard(t *testing.T) {
	c, storage := newFailingCluster(t, 5, 100)
	storage.isFailing = true
	c.assertNever(time.Minute, "lapsed lease", func() bool { return slices.ContainsFunc(c.servers, func(s *testServer) bool { return !s.isLeased() }) })
	if shards := c.coordinators[c.getLeaderIndex()].leader.shards; slices.Contains(shards, 4) {
		t.Errorf("the shards are %v, expected none on coordinator 4", shards)
	}
}

func TestNewRejectsForeignKeyAndStorage(t *testing.T) {
	c := newCluster(t, 3, 0)
	corrupt := NewMemoryStorage()
	assertNoError(t, corrupt.Append([]byte{9}))
	for expected, config := range map[string]Config{
		"is not one of the 3 coordinators": {Key: virtual.NewKey(7), Storage: NewMemoryStorage()},
		"coordinator with index 1":         {Key: virtual.NewKey(0), Storage: c.storages[1]},
		"format version 9":                 {Key: virtual.NewKey(0), Storage: corrupt},
	} {
		config.Network = c.network
		if _, err := New(c.operator.host, config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}

// runRandomFaults checks that no leased server is ever unlisted and that an
// epoch has one state. It returns a digest of all messages.
func runRandomFaults(t *testing.T, seed uint64) []byte {
	c := newStoppedCluster(t, seed, 3+2*int(seed%2))
	digest, random := sha256.New(), c.world.Random()
	c.world.Observe = func(from, to identity.Endpoint, _ wire.Message, encoded []byte) {
		fmt.Fprint(digest, c.world.Elapsed(), from.Address, to.Address)
		digest.Write(encoded)
	}
	c.startAll()
	c.addServers(12)
	reliableLink := c.world.Link
	c.world.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		delay, isDelivered := reliableLink(from, to)
		if random.IntN(50) == 0 {
			delay *= 40
		}
		return delay, isDelivered && random.IntN(100) > 0
	}
	states, checkedEpochs := map[view.Epoch][]byte{}, make([]view.Epoch, len(c.hosts))
	checkInvariants := func() bool {
		for i, coordinator := range c.coordinators {
			if epoch := coordinator.roster.GetEpoch(); epoch != checkedEpochs[i] {
				checkedEpochs[i] = epoch
				state := coordinator.roster.Encode()
				if states[epoch] != nil && !bytes.Equal(states[epoch], state) {
					t.Fatalf("seed %d: epoch %d has two states", seed, epoch)
				}
				states[epoch] = state
				for _, s := range c.servers {
					if s.isLeased() && epoch >= s.grant.Epoch && !coordinator.roster.GetMembership(1).FindServer(s.endpoint.ID).IsMember() {
						t.Fatalf("seed %d: a leased server is not listed in epoch %d", seed, epoch)
					}
				}
			}
		}
		return false
	}
	run := func(duration time.Duration) { c.world.RunUntil(duration, checkInvariants) }
	for range 12 {
		index, duration := random.IntN(len(c.hosts)), time.Duration(random.Int64N(int64(6*time.Second)))
		if c.hasLeader() && random.IntN(2) == 0 {
			index = c.getLeaderIndex()
		}
		switch oldStorage := c.copyStorage(index); random.IntN(5) {
		case 0:
			c.hosts[index].Crash()
			run(duration)
			c.start(index)
		case 1:
			c.hosts[index].Pause()
			run(duration)
			c.hosts[index].Resume()
		case 2:
			c.isolated[c.network.Coordinators[index].ID] = true
			c.setIsolated(c.servers[:random.IntN(12)], true)
			run(duration)
			clear(c.isolated)
		case 3:
			c.wipe(index)
		case 4:
			run(duration)
			c.storages[index] = oldStorage
			c.start(index)
		}
		run(6 * time.Second)
	}
	c.world.Link = reliableLink
	c.waitUntilReady()
	c.waitUntilLeased(c.servers)
	c.assertConverged()
	return digest.Sum(nil)
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	if !bytes.Equal(runRandomFaults(t, 101), runRandomFaults(t, 101)) {
		t.Fatal("two runs with one seed sent different messages")
	}
}
