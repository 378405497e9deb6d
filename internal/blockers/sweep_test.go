package blockers

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

type handlerFunc func(request wire.Message) wire.Message

func (f handlerFunc) HandleRequest(_ host.Caller, request wire.Message, send func(wire.Message)) {
	send(f(request))
}

// testNetwork has a leader that only lists servers, and servers that only have a census.Counter.
type testNetwork struct {
	*virtual.Network
	leader    *virtual.Host
	servers   []wire.ServerStatus
	positions []keyspace.Position
	hosts     []*virtual.Host
	counters  []*census.Counter
	callCount int
}

// newTestNetwork makes every tenth server old. A round trip takes 200 ms.
func newTestNetwork(serverCount int) *testNetwork {
	n, parameters := &testNetwork{Network: virtual.NewNetwork(1)}, config.NewProductionParameters()
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 100 * time.Millisecond, true }
	positions := map[identity.PeerID]keyspace.Position{}
	for index := range serverCount {
		server := wire.ServerStatus{Endpoint: newEndpoint(index), Software: 2}
		if index%10 == 0 {
			server.Software = 1
		}
		n.servers, positions[server.Endpoint.ID] = append(n.servers, server), server.Endpoint.ID.Position()
	}
	slices.SortFunc(n.servers, func(a, b wire.ServerStatus) int { return positions[a.Endpoint.ID].Compare(positions[b.Endpoint.ID]) })
	for _, server := range n.servers {
		h, counter := n.AddHost(server.Endpoint), census.NewCounter(&parameters)
		h.SetHandler(handlerFunc(func(wire.Message) wire.Message {
			n.callCount++
			reply := &wire.OldPeers{Clients: counter.ListOldPeers(0)}
			if server.Software == 1 {
				reply.Profile = &census.Profile{Release: "v0.9"}
			}
			return reply
		}))
		n.positions, n.hosts, n.counters = append(n.positions, positions[server.Endpoint.ID]), append(n.hosts, h), append(n.counters, counter)
	}
	n.leader = n.AddHost(newEndpoint(serverCount))
	n.leader.SetHandler(handlerFunc(n.listServers))
	return n
}

func newEndpoint(index int) (endpoint identity.Endpoint) {
	binary.BigEndian.PutUint64(endpoint.ID[:], uint64(index+1))
	endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), byte(index>>16 + 1)}), 4100)
	return endpoint
}

func (n *testNetwork) listServers(message wire.Message) wire.Message {
	request, _ := message.(*wire.GetServers)
	page := &wire.Servers{Counts: [wire.ServerStateCount]int{len(n.servers)}}
	for _, server := range n.servers[sort.Search(len(n.servers), func(i int) bool { return n.positions[i].Compare(request.After) > 0 }):] {
		if page.HasMore = len(page.List) == request.Limit; page.HasMore {
			break
		}
		if !request.IsOld || server.Software == 1 {
			page.List = append(page.List, server)
		}
	}
	return page
}

// addClients adds old clients, 10 to a subnet. Each hundredth provides as many ids as its index, plus 1.
func (n *testNetwork) addClients(count int) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range count {
		id, first, profile := newEndpoint(1<<20+index).ID, random.IntN(len(n.servers)-census.ServerCount+1), census.Profile{Release: "v1.0"}
		if index%100 == 0 {
			profile.ProvidedCount = index + 1
		}
		for _, counter := range n.counters[first : first+census.ServerCount] {
			counter.Record(0, id, netip.AddrFrom4([4]byte{100, byte(index / 10 >> 8), byte(index / 10), byte(index % 10)}), 1, 0)
			counter.RecordProfile(id, profile)
		}
	}
}

func (n *testNetwork) startSweep(authorization *policy.CensusAuthorization, done func(*Tally, error)) (cancel func()) {
	h := n.AddHost(newEndpoint(len(n.servers) + 1))
	return Start(Config{Host: h, Client: membership.NewClient(h, &identity.Committee{n.leader.Endpoint()}), RequestTimeout: 3 * time.Second, Authorization: authorization}, done)
}

func (n *testNetwork) runSweep(t testing.TB, authorization *policy.CensusAuthorization) Report {
	t.Helper()
	var result *Tally
	n.startSweep(authorization, func(tally *Tally, err error) {
		if result = tally; err != nil {
			t.Fatal(err)
		}
	})
	if !n.RunUntil(policy.CensusAuthorizationLifetime, func() bool { return result != nil }) {
		t.Fatal("the sweep has outlasted its authorization")
	}
	return result.NewReport()
}

func TestSweepOfALargeNetworkWithCrashedServersCountsEveryClient(t *testing.T) {
	const serverCount, clientCount = 60_000, 600_000
	n := newTestNetwork(serverCount)
	n.addClients(clientCount)
	for index := 0; index < serverCount; index += 100 {
		n.hosts[index].Crash()
	}
	n.AfterFunc(2*time.Second, n.leader.Pause) // as long as an election
	n.AfterFunc(8*time.Second, n.leader.Resume)
	report := n.runSweep(t, &policy.CensusAuthorization{})
	t.Logf("the sweep took %v of virtual time", n.Elapsed())
	if report.ServerCount != serverCount || report.AnsweredCount != serverCount*99/100 || report.IsTruncated || len(report.Servers) != serverCount/10 {
		t.Errorf("%d of %d servers answered, %d are old, and truncated is %t", report.AnsweredCount, report.ServerCount, len(report.Servers), report.IsTruncated)
	}
	countedCount := 0
	for _, group := range report.Clients {
		countedCount += group.ClientCount
	}
	if len(report.Clients) != clientCount/10 || countedCount > clientCount || countedCount < clientCount*99/100 {
		t.Errorf("the report has %d clients in %d groups, expected about %d in %d", countedCount, len(report.Clients), clientCount, clientCount/10)
	}
	if largest := report.Providers[0]; len(report.Providers) != clientCount/100 || largest.RecordCount != clientCount-99 || largest.Release != "v1.0" {
		t.Errorf("the report has %d providers, the largest %+v", len(report.Providers), largest)
	}
}

func TestSweepWithoutAnAuthorizationAsksNoServer(t *testing.T) {
	n := newTestNetwork(30)
	n.addClients(20)
	if report := n.runSweep(t, nil); n.callCount != 0 || len(report.Servers) != 3 || report.ServerCount != 30 || len(report.Clients)+len(report.Providers) != 0 {
		t.Errorf("after %d calls the report is %+v", n.callCount, report)
	}
}

func TestCanceledSweepStartsNoMoreCalls(t *testing.T) {
	n := newTestNetwork(10 * maxCallCount)
	cancel := n.startSweep(&policy.CensusAuthorization{}, func(*Tally, error) { t.Error("a canceled sweep has ended") })
	n.RunUntil(time.Minute, func() bool { return n.callCount > 0 })
	cancel()
	if n.Run(time.Minute); n.callCount > maxCallCount {
		t.Errorf("%d servers were asked, expected at most %d", n.callCount, maxCallCount)
	}
}

func TestFaultyServerCannotWriteToTheTerminalOrHideAProvider(t *testing.T) {
	tally, origin := newTally(), census.Origin{Subnet: netip.MustParseAddr("192.0.2.77"), Release: "\x1b[2J"}
	for _, count := range []int{5, 1} {
		tally.addReply(identity.Endpoint{}, &wire.OldPeers{Clients: census.OldPeers{
			Groups: []census.ClientGroup{{Origin: origin, ClientCount: 1}}, Providers: []census.OldProvider{{Origin: origin, ProvidedCount: count}},
		}})
	}
	report := tally.NewReport()
	if expected := (ClientGroup{"192.0.2.0/24", census.UnknownRelease, 1}); !slices.Equal(report.Clients, []ClientGroup{expected}) ||
		!slices.Equal(report.Providers, []Provider{{Subnet: expected.Subnet, Release: expected.Release, RecordCount: 5}}) {
		t.Errorf("the report is %+v", report)
	}
}

// BenchmarkSweep includes the work of the simulated servers, and no cryptography.
func BenchmarkSweep(b *testing.B) {
	for _, serverCount := range []int{60, 6000, 60_000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			n := newTestNetwork(serverCount)
			n.addClients(10 * serverCount)
			for b.Loop() {
				n.runSweep(b, &policy.CensusAuthorization{})
			}
			b.ReportMetric(n.Elapsed().Seconds()/float64(b.N), "virtual-s/op")
		})
	}
}
