package recovery_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

var (
	movementServerCount = flag.Int("movement-servers", 0, "run TestBytesMoved with so many servers")
	movementEntryCount  = flag.Int("movement-entries", 33_000, "the entries per server of TestBytesMoved")
	movementSeed        = flag.Uint64("movement-seed", 1, "the seed of the churn and the faults of TestBytesMoved")
)

// churningNetwork replaces 30% of its servers an hour with fresh identities. Its
// stores change as in production, where each record is written once in 22 hours.
type churningNetwork struct {
	*simtest.Network
	random    *rand.Rand
	slots     []*simulation.Node
	contents  [][]byte
	entrySize int
	// joinedEntryCount is what the joiners had to download.
	joinedEntryCount int
}

func newChurningNetwork(t *testing.T) *churningNetwork {
	n := &churningNetwork{Network: simtest.NewNetwork(t, *movementServerCount, 0, simtest.UseProductionTimers), random: rand.New(rand.NewPCG(*movementSeed, 0))}
	n.slots = n.GetServers()
	for len(n.contents)*keyspace.ReplicaCount < *movementEntryCount*len(n.slots) {
		stored, _ := n.StoreAndExit(simtest.OldVersion, 3000)
		n.contents = append(n.contents, stored...)
	}
	n.entrySize = len(codec.Encode(&n.GetReplicas(simtest.OldVersion, n.contents[0])[0].GetRecords(simtest.OldVersion, n.contents[0])[0].Entry))
	startWrites(n.Network, n.Config.ReannounceInterval/time.Duration(len(n.contents)))
	n.scheduleChurn()
	n.Run(2 * time.Hour) // so that displaced holders have outdated records
	return n
}

// scheduleChurn crashes a server, and starts another at an independent time.
func (n *churningNetwork) scheduleChurn() {
	interval := float64(time.Hour) / (n.Config.ChurnRate * float64(len(n.slots)))
	index, downtime := n.random.IntN(len(n.slots)), time.Duration(n.random.Float64()*float64(time.Hour/2))
	n.AfterFunc(time.Duration(n.random.ExpFloat64()*interval), func() {
		if crashed := n.slots[index]; crashed != nil {
			crashed.Crash()
			n.slots[index] = nil
			n.AfterFunc(downtime, func() { n.addJoiner(index) })
		}
		n.scheduleChurn()
	})
}

func (n *churningNetwork) addJoiner(index int) {
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.slots[index] = joiner
	n.AfterFunc(time.Minute, func() { n.joinedEntryCount += countEntries([]*simulation.Node{joiner}) })
}

func (n *churningNetwork) drawServers(share float64) []*simulation.Node {
	servers := n.GetServers()
	rand.New(rand.NewPCG(*movementSeed, 1)).Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:int(share*float64(len(servers))+0.5)]
}

// movedShare is what servers have sent each other, as shares of 20 copies of all records.
type movedShare struct {
	records float64
	// bytes includes digests, lists and views.
	bytes float64
}

// measureMovedShare runs for duration, which starts with disturb.
func (n *churningNetwork) measureMovedShare(duration time.Duration, disturb func(*churningNetwork)) *movedShare {
	count, end := countTransfers(n.Network), n.Elapsed()+duration
	disturb(n)
	n.Run(end - n.Elapsed())
	copyCount := float64(keyspace.ReplicaCount * len(n.contents))
	return &movedShare{float64(count.recordCount) / copyCount, float64(count.byteCount) / copyCount / float64(n.entrySize)}
}

func (n *churningNetwork) restartEveryServer() {
	for _, server := range n.GetServers() {
		if !slices.Contains(n.slots, server) {
			continue
		}
		n.Stop(server)
		n.Run(5 * time.Second)
		n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.NotFound)
		n.ExpectOutcome(n.OldClient, n.contents[n.ContentCount%len(n.contents)], lookup.Found)
		if slices.Contains(n.slots, server) {
			server.Start()
			n.WaitUntil(time.Minute, func() bool { return server.Peer == nil || server.Peer.GetStatus().IsReady })
		}
	}
}

// countMissingCopies counts the replicas that lack a record, among those that have run since before.
func (n *churningNetwork) countMissingCopies(replicasBefore [][]*simulation.Node) (count int) {
	for index, before := range replicasBefore {
		for _, replica := range n.GetReplicas(simtest.OldVersion, n.contents[index]) {
			if slices.Contains(before, replica) && len(replica.GetRecords(simtest.OldVersion, n.contents[index])) == 0 {
				count++
			}
		}
	}
	return count
}

func TestBytesMoved(t *testing.T) {
	if *movementServerCount == 0 {
		t.Skip("takes minutes; set -movement-servers")
	}
	window := max(30*time.Minute, time.Duration(*movementServerCount)*20*time.Second)
	var control, split, restart *movedShare
	t.Run("runs", func(t *testing.T) {
		t.Run("control", func(t *testing.T) {
			control = newChurningNetwork(t).measureMovedShare(window, func(*churningNetwork) {})
		})
		t.Run("churn", func(t *testing.T) {
			n := newChurningNetwork(t)
			n.Run(window)
			n.joinedEntryCount = 0
			count := countTransfers(n.Network)
			n.Run(6 * time.Hour)
			bytesPerEntry := float64(count.byteCount) / float64(n.joinedEntryCount)
			ratio := bytesPerEntry / (float64(count.batchByteCount) / float64(count.recordCount))
			t.Logf("repair cost %.2f times the joiners' entries and leases, or %.2f times their entries alone: %+v", ratio, bytesPerEntry/float64(n.entrySize), *count)
			if ratio > 1.4 {
				t.Errorf("the ratio is %.2f, expected at most 1.4", ratio)
			}
		})
		t.Run("split", func(t *testing.T) {
			split = newChurningNetwork(t).measureMovedShare(window, func(n *churningNetwork) {
				n.Partition(n.drawServers(0.3))
				n.Run(25 * time.Second)
				n.Heal()
			})
		})
		t.Run("restart", func(t *testing.T) {
			restart = newChurningNetwork(t).measureMovedShare(window, (*churningNetwork).restartEveryServer)
		})
		t.Run("loss", func(t *testing.T) {
			n := newChurningNetwork(t)
			simtest.Crash(n.drawServers(0.05)...)
			start, replicas := n.Elapsed(), make([][]*simulation.Node, min(len(n.contents), 1000))
			for index := range replicas {
				replicas[index] = n.GetReplicas(simtest.OldVersion, n.contents[index])
			}
			for n.countMissingCopies(replicas) > 0 {
				if n.Run(10 * time.Second); n.Elapsed()-start > 30*time.Minute {
					t.Fatalf("%d copies are missing 30 minutes after the loss", n.countMissingCopies(replicas))
				}
			}
			t.Logf("every successor had its records %v after the loss", n.Elapsed()-start)
		})
	})
	if control == nil {
		return
	}
	t.Logf("in %v, churn alone moved %.2f%% of the records and sent %.2f%% of their bytes", window, 100*control.records, 100*control.bytes)
	for name, moved := range map[string]*movedShare{"a split": split, "a rolling restart": restart} {
		if moved == nil {
			continue
		}
		t.Logf("%s moved %+.2f%% and sent %+.2f%% more", name, 100*(moved.records-control.records), 100*(moved.bytes-control.bytes))
		t.Run(name, func(t *testing.T) {
			if moved.records-control.records >= 0.01 {
				t.Fatal("it moved 1% of the stored records, or more")
			}
			assertBytes := func(t testing.TB) {
				if moved.bytes-control.bytes >= 0.01 {
					t.Error("it sent 1% of the stored bytes, or more")
				}
			}
			if moved == restart {
				if moved.bytes-control.bytes >= 0.04 { // journal/restart-bytes.md measures 3.6%
					t.Fatal("it sent 4% of the stored bytes, or more")
				}
				knownbug.ExpectFailure(t, 26, assertBytes)
			} else {
				assertBytes(t)
			}
		})
	}
}
