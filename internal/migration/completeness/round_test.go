package completeness

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// One record is renewed in v1 alone after an hour. All others are withdrawn, and expire after its first lease.
func TestLaterMissesOfOtherProvidersDisplaceNoLiveProvider(t *testing.T) {
	const recordCount = maxMissCount + 500
	for _, providerCount := range []int{1, recordCount} {
		for _, changesLeader := range []bool{false, true} {
			n := newModelNetwork(40, recordCount, 1)
			startTime, indexes := n.Now(), map[keyspace.Position]int{}
			n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
				if _, exists := indexes[key.Position]; !exists {
					indexes[key.Position] = len(indexes)
				}
				switch index, age := indexes[key.Position], n.Now().Sub(startTime); {
				case index == 0 && age < time.Hour:
					reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: startTime.Add(2 * time.Hour).UnixMilli()})
				case index == 0:
					n.addRenewedMiss(reply, key)
				case age < 3*time.Hour:
					key.Provider = identity.PeerID{3}
					binary.BigEndian.PutUint32(key.Provider[1:], uint32(index%providerCount))
					reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: startTime.Add(3 * time.Hour).UnixMilli()})
				}
			}
			if n.run(30 * time.Minute); changesLeader {
				n.input.Checkpoint, n.sampler = n.sampler.GetCheckpoint(), NewSampler(n, &n.parameters)
			}
			if status := n.run(8 * time.Hour); n.sampler.HasPassed() {
				t.Errorf("with %d other providers (leader change: %t), the sample passed: %+v", providerCount, changesLeader, status)
			}
		}
	}
}

// One record is renewed in v1 alone. Its provider has withdrawn all others, which expire after its first lease.
func TestWithdrawnRecordsHideNoLiveRecordOfTheirProvider(t *testing.T) {
	t.Parallel()
	for _, isRenewed := range []bool{true, false} {
		for _, changesLeader := range []bool{false, true} {
			n := newModelNetwork(40, maxMissCount+500, 1)
			startTime := n.Now()
			n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
				switch isLive, age := key.Position == (keyspace.Position{}), n.Now().Sub(startTime); {
				case isLive && age < time.Hour:
					reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: startTime.Add(2 * time.Hour).UnixMilli()})
				case isLive && isRenewed:
					n.addRenewedMiss(reply, key)
				case !isLive && age < 3*time.Hour:
					reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: startTime.Add(3 * time.Hour).UnixMilli()})
				}
			}
			if n.run(30 * time.Minute); changesLeader {
				n.input.Checkpoint, n.sampler = n.sampler.GetCheckpoint(), NewSampler(n, &n.parameters)
			}
			if status := n.run(8 * time.Hour); n.sampler.HasPassed() == isRenewed {
				t.Errorf("renewed: %t, leader change: %t, passed: %t, status: %+v", isRenewed, changesLeader, n.sampler.HasPassed(), status)
			}
		}
	}
}

// Every 3 hours, other records are abandoned. No reading finds fewer than a round follows.
func TestContinualAbandonedRecordsOnlyDelayTheMark(t *testing.T) {
	t.Parallel()
	const period = 3 * time.Hour
	n := newModelNetwork(40, 2*(maxMissCount+500), 1)
	startTime := n.Now()
	n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
		index := record.GetOffset(key.Position) / (math.MaxUint64 / n.recordCount)
		if generation := n.Now().Sub(startTime) / period; index%2 == uint64(generation%2) {
			reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: startTime.Add((generation + 1) * period).UnixMilli()})
		}
	}
	if status := n.run(2 * period); !n.sampler.HasPassed() {
		t.Errorf("the sample did not pass: %+v", status)
	}
}
