package census

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const interval = time.Minute

var clientAddress = netip.MustParseAddr("192.0.2.1")

func newTestCounter(maxClientsPerSubnet int) *Counter {
	return NewCounter(&config.Parameters{HeartbeatInterval: interval, MaxClientsPerSubnet: maxClientsPerSubnet})
}

func newClientID(index int) (id identity.PeerID) {
	binary.BigEndian.PutUint64(id[:], uint64(index))
	return id
}

func expectReport(t *testing.T, actual Report, expected ...Count) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("report is %+v, expected %+v", actual, expected)
	}
}

func TestJitteredClientCountsOnceUntilItStops(t *testing.T) {
	counter, random := newTestCounter(0), rand.New(rand.NewPCG(1, 2))
	var now, heartbeatTime time.Duration
	for ; now < 100*interval; now += time.Second {
		if now >= heartbeatTime {
			counter.Record(now, newClientID(0), clientAddress, 1, 0)
			heartbeatTime = now + interval*3/4 + time.Duration(random.Int64N(int64(interval/2)))
		}
		if now < 2*interval {
			expectReport(t, counter.GetReport(now))
		} else {
			expectReport(t, counter.GetReport(now), Count{Version: 1, Clients: ClientWeight})
		}
	}
	expectReport(t, counter.GetReport(now+2*interval))
	if len(counter.sessions)+len(counter.subnetSizes) != 0 {
		t.Errorf("%d sessions and %d subnets remain", len(counter.sessions), len(counter.subnetSizes))
	}
}

func TestOnePeerWeighsAtMostOneClient(t *testing.T) {
	const duration = 200 * interval
	for _, gap := range []time.Duration{time.Second, interval / 2, interval, 2 * interval, 3 * interval} {
		for _, heartbeatsPerIdentity := range []int{1, 2, 3, 10, math.MaxInt} {
			counter := newTestCounter(0)
			var weight uint64
			for now := time.Duration(0); now < duration; now += time.Second {
				if now%gap == 0 {
					counter.Record(now, newClientID(int(now/gap)/heartbeatsPerIdentity), clientAddress, 2, 0)
				}
				for _, count := range counter.GetReport(now + time.Second/2) {
					weight += count.Clients
				}
			}
			mean, expected := float64(weight)/duration.Seconds()/ClientWeight, 1-1/float64(heartbeatsPerIdentity)
			if gap > 2*interval {
				expected = 0
			}
			if math.Abs(mean-expected) > 0.02 {
				t.Errorf("gap %s, %d heartbeats per identity: mean weight %.3f, expected %.3f", gap, heartbeatsPerIdentity, mean, expected)
			}
		}
	}
}

func TestRestartWithAnotherVersionCountsOnce(t *testing.T) {
	counter := newTestCounter(0)
	for i, version := range []keyspace.Version{1, 1, 1, 2, 7, 1} {
		now := time.Duration(i) * interval
		counter.Record(now, newClientID(0), clientAddress, version, 6)
		counter.Record(now, newClientID(1), clientAddress, keyspace.MaxVersion+1, 6)
		if i >= 2 {
			expectReport(t, counter.GetReport(now), Count{Version: version, Clients: ClientWeight, Lookups: 100})
		}
	}
}

func TestLookupRateIgnoresHeartbeatFrequency(t *testing.T) {
	counter := newTestCounter(0)
	for now := time.Duration(0); now <= 3*interval; now += time.Second {
		counter.Record(now, newClientID(0), clientAddress, 1, 2)
		counter.Record(now, newClientID(0), clientAddress, 1, 0)
	}
	expectReport(t, counter.GetReport(3*interval), Count{Version: 1, Clients: ClientWeight, Lookups: 2000})
}

func TestSubnetWeightIsCapped(t *testing.T) {
	for _, addresses := range [][3]string{
		{"192.0.2.1", "::ffff:192.0.2.200", "192.0.3.1"},
		{"2001:db8:1::1", "2001:db8:1:ffff::1", "2001:db8:2::1"},
	} {
		counter := newTestCounter(8)
		for now := time.Duration(0); now <= 2*interval; now += interval {
			for i := range 40 {
				counter.Record(now, newClientID(i), netip.MustParseAddr(addresses[i%2]), keyspace.Version(1+i/10%2), 0)
			}
			counter.Record(now, newClientID(40), netip.MustParseAddr(addresses[2]), 1, 0)
		}
		expectReport(t, counter.GetReport(2*interval), Count{Version: 1, Clients: 5 * ClientWeight}, Count{Version: 2, Clients: 4 * ClientWeight})
	}
}

func TestFullTableKeepsItsClients(t *testing.T) {
	for maxClientsPerSubnet, expectedCount := range map[int]int{0: maxSessionCount, 8: maxSessionCount / 2} {
		counter := newTestCounter(maxClientsPerSubnet)
		for round := range 3 {
			now := time.Duration(round) * interval
			counter.Record(now, newClientID(0), netip.MustParseAddr("198.51.100.1"), 1, 0)
			for i := range maxSessionCount {
				counter.Record(now, newClientID(1+round*maxSessionCount+i), clientAddress, 2, 0)
			}
		}
		if len(counter.sessions) != expectedCount {
			t.Errorf("the counter has %d sessions, expected %d", len(counter.sessions), expectedCount)
		}
		report := counter.GetReport(2*interval + time.Second)
		if expectReport(t, report[:1], Count{Version: 1, Clients: ClientWeight}); maxClientsPerSubnet > 0 {
			expectReport(t, report[1:], Count{Version: 2, Clients: 8 * ClientWeight})
		}
	}
}

// recordPopulation sends a heartbeat of each client of one subnet, the upgraded ones first.
func recordPopulation(counter *Counter, now time.Duration, oldCount, newCount int) {
	for i := range newCount {
		counter.Record(now, newClientID(2*i), clientAddress, 2, 0)
	}
	for i := range oldCount {
		counter.Record(now, newClientID(2*i+1), clientAddress, 1, 0)
	}
}

func TestLateClientsOfALargeSubnetCountByVersion(t *testing.T) {
	for _, test := range []struct {
		limit, oldCount, newCount int
		oldWeight, newWeight      uint64
	}{
		{2, 20, 32, 769, 1231},
		{8, 1, 9999, 1, 7999},
		{8, 1, maxSessionCount, 1, 8000},
		{8, maxSessionCount / 4, 3 * maxSessionCount / 4, 2000, 6000},
		{0, 5, maxSessionCount + 7, 5 * ClientWeight, (maxSessionCount + 7) * ClientWeight},
	} {
		counter := newTestCounter(test.limit)
		const now = 4*interval - time.Millisecond
		for round := range 4 {
			recordPopulation(counter, time.Duration(round)*interval, test.oldCount, test.newCount)
		}
		expectReport(t, counter.GetReport(now), Count{Version: 1, Clients: test.oldWeight}, Count{Version: 2, Clients: test.newWeight})
		expected := []ClientGroup{{Origin{GetSubnet(clientAddress).Addr(), UnknownRelease}, uint32(test.oldCount)}}
		if groups := counter.ListOldPeers(now).Groups; !slices.Equal(groups, expected) {
			t.Errorf("the old clients are %+v, expected %+v", groups, expected)
		}
		expectReport(t, counter.GetReport(now+3*interval))
	}
}

func TestOverflowOfManySubnetsIsBounded(t *testing.T) {
	var o overflow
	const subnetCount = 2 * maxOverflowClassCount
	for i := range subnetCount {
		o.addHeartbeat(clientClass{GetSubnet(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1})), 1}, 0, interval)
	}
	var heartbeatCount uint64
	for _, count := range o.windows[0] {
		heartbeatCount += count
	}
	if len(o.windows[0]) > maxOverflowClassCount+1 || heartbeatCount != subnetCount {
		t.Errorf("%d classes have %d heartbeats, expected at most %d with %d", len(o.windows[0]), heartbeatCount, maxOverflowClassCount+1, subnetCount)
	}
}
