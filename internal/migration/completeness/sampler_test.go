package completeness

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// replyDelay is what a modelled server takes for the walks of one request.
const replyDelay = 10 * time.Second

var healthyProvider, faultyProvider = identity.PeerID{1}, identity.PeerID{2}

// modelNetwork answers samples as if evenly spaced records were on its servers.
// One record in faultyPeriod belongs to faultyProvider.
type modelNetwork struct {
	host.Host
	world                     *virtual.Network
	parameters                config.Parameters
	sampler                   *Sampler
	input                     Input
	recordCount, faultyPeriod uint64
	// addFaulty adds a record of faultyProvider to a reply.
	addFaulty func(reply *wire.SampleReply, key wire.ProviderKey)
	// isDown reports whether a server fails its requests.
	isDown        func(identity.PeerID) bool
	requestCounts map[identity.PeerID]int
}

func newModelNetwork(serverCount int, recordCount, faultyPeriod uint64) *modelNetwork {
	n := &modelNetwork{
		world: virtual.NewNetwork(1), parameters: config.NewProductionParameters(), input: Input{IsDue: true},
		recordCount: recordCount, faultyPeriod: faultyPeriod, requestCounts: map[identity.PeerID]int{},
		isDown: func(id identity.PeerID) bool { return id[0]%10 == 0 },
	}
	n.Host = n.world.AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0))
	n.sampler = NewSampler(n, &n.parameters)
	random, ids := rand.New(rand.NewPCG(1, 2)), map[keyspace.Position]identity.PeerID{}
	var positions []keyspace.Position
	for range serverCount {
		id := identity.PeerID(keyspace.NewRandomPosition(random, keyspace.Prefix{}))
		ids[id.Position()], positions = id, append(positions, id.Position())
	}
	slices.SortFunc(positions, keyspace.Position.Compare)
	for _, position := range positions {
		server := policy.Server{Endpoint: identity.Endpoint{ID: ids[position]}, Listed: keyspace.NewVersions(oldVersion)}
		if random.Float64() < 0.7 {
			server.Listed |= keyspace.NewVersions(newVersion)
		}
		n.input.Servers = append(n.input.Servers, server)
	}
	return n
}

func (n *modelNetwork) Call(to identity.Endpoint, request wire.Message, _ time.Duration, done func(wire.Message, error)) func() {
	n.requestCounts[to.ID]++
	return n.AfterFunc(replyDelay, func() {
		if n.isDown(to.ID) {
			done(nil, host.ErrTimeout)
		} else {
			done(n.newReply(request.(*wire.Sample)), nil)
		}
	})
}

func (n *modelNetwork) newReply(request *wire.Sample) *wire.SampleReply {
	reply, spacing, count := &wire.SampleReply{}, math.MaxUint64/max(n.recordCount, 1), 0
	for index := record.GetOffset(getPosition(request.Bounds)) / spacing; index < n.recordCount; index++ {
		key := wire.ProviderKey{Position: record.GetFirstPosition(index * spacing), Provider: healthyProvider}
		if n.faultyPeriod > 0 && index%n.faultyPeriod == 0 {
			key.Provider = faultyProvider
		}
		switch id := record.NewID(key.Position, record.ClaimID{Provider: key.Provider}); {
		case !(record.Range{Upper: request.Bounds.Upper}).Contains(id):
			return reply
		case !request.Bounds.Contains(id) || slices.Contains(request.WaivedProviders, key.Provider):
			continue
		case count == wire.MaxSampleCount:
			reply.Next = id[:]
			return reply
		case key.Provider == faultyProvider:
			n.addFaulty(reply, key)
		default:
			reply.PresentCount++
		}
		count++
	}
	return reply
}

// run advances the sampler until it has passed or timeout is over, and returns its status.
func (n *modelNetwork) run(timeout time.Duration) *Status {
	for end := n.world.Elapsed() + timeout; n.world.Elapsed() < end && !n.sampler.HasPassed(); n.world.Run(n.parameters.EpochInterval) {
		n.sampler.Advance(n.input)
	}
	return n.sampler.GetStatus()
}

// addRenewedMiss is a record whose provider keeps renewing it in v1 alone.
func (n *modelNetwork) addRenewedMiss(reply *wire.SampleReply, key wire.ProviderKey) {
	reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: n.Now().Truncate(time.Hour).Add(n.parameters.RecordLifetime).UnixMilli()})
}

func TestProductionSampleIsSmallAndSpread(t *testing.T) {
	n := newModelNetwork(60_000, 2_000_000_000, 0)
	status := n.run(time.Hour)
	requestCount, maxRequestCount := 0, 0
	for _, count := range n.requestCounts {
		requestCount, maxRequestCount = requestCount+count, max(maxRequestCount, count)
	}
	t.Logf("%d records in %v, with %d requests to %d servers", status.CheckedCount, n.world.Elapsed(), requestCount, len(n.requestCounts))
	if !n.sampler.HasPassed() || status.CheckedCount < DecidingCount || status.IsExhaustive || requestCount > 1500 || maxRequestCount > 5 {
		t.Errorf("got %+v after %d requests, up to %d to a server; expected to pass with at most 1500 and 5", status, requestCount, maxRequestCount)
	}
}

func TestSmallNetworkChecksEveryRecordOnce(t *testing.T) {
	for _, recordCount := range []uint64{0, 1, 100_000} {
		n := newModelNetwork(40, recordCount, 0)
		if status := n.run(time.Hour); !n.sampler.HasPassed() || !status.IsExhaustive || status.CheckedCount != int(recordCount) {
			t.Errorf("got %+v for %d records", status, recordCount)
		}
	}
}

func TestNothingPassesEarlyOrWithoutAnswers(t *testing.T) {
	n := newModelNetwork(40, 1000, 0)
	n.input.IsDue = false
	if status := n.run(time.Hour); n.sampler.HasPassed() || status.CheckedCount != 1000 {
		t.Fatalf("before the horizon, expected a result that does not pass, got %+v", status)
	}
	n.input.IsDue, n.isDown = true, func(identity.PeerID) bool { return true }
	if n.run(time.Hour); n.sampler.HasPassed() {
		t.Error("a sample passed that no server answered")
	}
}

func TestLiveProviderBlocksUntilWaived(t *testing.T) {
	for _, period := range []uint64{8, 20_011} {
		n := newModelNetwork(60_000, 2_000_000_000, period)
		n.addFaulty = n.addRenewedMiss
		status := n.run(2 * time.Hour)
		if share := status.MissingShare * float64(period); n.sampler.HasPassed() || share < 0.5 || share > 1.5 ||
			!slices.Equal(status.BlockingProviders, []ProviderStatus{{faultyProvider, status.MissingCount}}) {
			t.Fatalf("with one record in %d missing, got %+v", period, status)
		}
		if !n.sampler.current.hasFailed {
			t.Errorf("with one record in %d missing, the round is still open", period)
		}
		n.input.WaivedProviders = []identity.PeerID{faultyProvider}
		if status = n.run(time.Hour); !n.sampler.HasPassed() || status.CheckedCount < DecidingCount || status.MissingShare != 0 {
			t.Errorf("after the waiver, got %+v", status)
		}
	}
}

// Such records never cease in a large network, so no sample would be free of them.
func TestMissesThatSettleOnlyDelayTheMark(t *testing.T) {
	const settleTime = 3 * time.Hour
	for _, isAbandoned := range []bool{false, true} {
		n := newModelNetwork(2000, 2_000_000_000, 10_007)
		n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
			switch {
			case n.world.Elapsed() < settleTime:
				reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: 1})
			case !isAbandoned: // an abandoned record has expired
				reply.PresentCount++
			}
		}
		if status := n.run(settleTime); n.sampler.HasPassed() || status.MissingCount == 0 {
			t.Fatalf("before the misses settled, got %+v", status)
		}
		if status := n.run(2 * n.parameters.RepairInterval); !n.sampler.HasPassed() || (status.AbandonedCount > 0) != isAbandoned {
			t.Errorf("after the misses settled (abandoned: %t), got %+v", isAbandoned, status)
		}
	}
}

// A withdrawn record expires earlier in one keyspace, so a large network always has many such misses.
func TestMoreMissesThanARoundFollowsOnlyDelayTheMark(t *testing.T) {
	n := newModelNetwork(2000, 2_000_000_000, 11)
	endTime := n.Now().Add(3 * time.Hour)
	n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
		expiry := endTime.Add(-time.Duration(key.Position[3]) * time.Second)
		if n.Now().Before(expiry) {
			reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: expiry.UnixMilli()})
		}
	}
	if status := n.run(2 * time.Hour); n.sampler.HasPassed() || n.sampler.current.hasFailed || status.MissingCount != maxMissCount {
		t.Fatalf("before the misses expired, got %+v", status)
	}
	if status := n.run(3 * time.Hour); !n.sampler.HasPassed() {
		t.Errorf("after the misses expired, got %+v", status)
	}
}

func TestLaterLeaseOfAnotherReplicaIsNoRenewal(t *testing.T) {
	n := newModelNetwork(40, 1000, 100)
	staleExpiry, expiry, seen := n.Now().Add(time.Hour), n.Now().Add(3*time.Hour), map[wire.ProviderKey]bool{}
	n.addFaulty = func(reply *wire.SampleReply, key wire.ProviderKey) {
		switch {
		case !seen[key]:
			seen[key], reply.Misses = true, append(reply.Misses, wire.Miss{Key: key, Expiry: staleExpiry.UnixMilli()})
		case n.Now().Before(staleExpiry):
			reply.Misses = append(reply.Misses, wire.Miss{Key: key, Expiry: expiry.UnixMilli()})
		}
	}
	if status := n.run(2 * time.Hour); n.sampler.HasPassed() || n.sampler.current.hasFailed {
		t.Fatalf("before the later leases expired, got %+v", status)
	}
	if status := n.run(2 * time.Hour); !n.sampler.HasPassed() {
		t.Errorf("after they expired, got %+v", status)
	}
}

func TestReplyCannotInflateOrStallARange(t *testing.T) {
	bounds := record.Range{Lower: []byte{2}, Upper: []byte{4}}
	for _, reply := range []wire.SampleReply{{PresentCount: wire.MaxSampleCount + 1}, {Next: []byte{2}}, {Next: []byte{4}}} {
		if isValidReply(&reply, bounds) {
			t.Errorf("%+v is valid for %v", reply, bounds)
		}
	}
}
