package completeness

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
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
