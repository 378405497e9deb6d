package lookup_test

import (
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

const (
	// inputsPerCluster spreads the cost of a cluster's start. A failure may depend on the earlier inputs.
	inputsPerCluster = 200
	// maxFuzzAllocation is the bytes that the whole cluster may allocate for one input.
	maxFuzzAllocation = 256 << 20
	seedsPerType      = 3
)

// fuzzCluster is a small network with records, of which the first server can send any reply.
type fuzzCluster struct {
	*simulation.Cluster
	servers, clients []*simulation.Node
	inputCount       int
	// replacement, if not nil, replaces the first server's replies of its type, or all if it is a Failure.
	replacement wire.Message
}

func (c *fuzzCluster) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	c.servers[0].Peer.HandleRequest(caller, request, func(reply wire.Message) { send(c.replaceReply(reply)) })
}

func (c *fuzzCluster) replaceReply(reply wire.Message) wire.Message {
	if _, isFailure := c.replacement.(*wire.Failure); isFailure || reflect.TypeOf(reply) == reflect.TypeOf(c.replacement) {
		return c.replacement
	}
	return reply
}

func startFuzzCluster(t testing.TB, observe func(_, _ identity.Endpoint, message wire.Message, encoded []byte)) *fuzzCluster {
	t.Helper()
	parameters := config.NewDevelopmentParameters(time.Minute)
	parameters.StartHeld, parameters.FaultCount, parameters.RepairInterval = true, 1, time.Second
	c := &fuzzCluster{Cluster: simulation.NewCluster(1, parameters, 3)}
	c.Observe = observe
	for range 5 {
		c.servers = append(c.servers, c.AddPeer(config.RoleServer, simtest.NewVersion))
	}
	c.clients = []*simulation.Node{c.AddPeer(config.RoleClient, simtest.OldVersion), c.AddPeer(config.RoleClient, simtest.NewVersion)}
	if !c.WaitUntil(time.Minute, c.IsReady) {
		t.Fatal("the cluster is not ready")
	}
	c.servers[0].Host.SetHandler(c)
	c.runWorkload()
	return c
}

func (c *fuzzCluster) runWorkload() {
	for index, client := range c.clients {
		_, _ = client.Provide(simulation.NewContent(index)) // a faulty server may make it fail
		client.Find(simulation.NewContent(0))
		client.Find(simulation.NewContent(len(c.clients)))
	}
	c.Run(time.Second)
}

// fuzzMessages calls deliver for each input that decodes. The seeds are a cluster's own messages.
func fuzzMessages(f *testing.F, deliver func(*testing.T, *fuzzCluster, wire.Message)) {
	seedSizes := map[reflect.Type][]int{}
	seeded := startFuzzCluster(f, func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		kind, sizeClass := reflect.TypeOf(message), len(encoded)/64
		if reply, isReply := message.(*wire.QueryReply); isReply && len(reply.Groups) > 0 {
			kind = reflect.TypeOf(reply.Groups)
		} else if query, isQuery := message.(*wire.Query); isQuery && query.Read != nil {
			kind, sizeClass = reflect.TypeOf(query.Read), len(encoded)
		}
		if len(seedSizes[kind]) < seedsPerType && !slices.Contains(seedSizes[kind], sizeClass) {
			seedSizes[kind] = append(seedSizes[kind], sizeClass)
			f.Add(slices.Clone(encoded))
		}
	})
	seeded.AddPeer(config.RoleServer, simtest.NewVersion)
	seeded.Run(time.Minute)
	var c *fuzzCluster
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		if c == nil || c.inputCount == inputsPerCluster {
			c = startFuzzCluster(t, nil)
		}
		c.inputCount++
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		deliver(t, c, message)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > maxFuzzAllocation {
			t.Errorf("a %T of %d bytes allocated %d bytes, expected at most %d", message, len(data), after.TotalAlloc-before.TotalAlloc, maxFuzzAllocation)
		}
	})
}

// FuzzRequestHandlers sends a request to a server and each coordinator, from a member and each client.
func FuzzRequestHandlers(f *testing.F) {
	fuzzMessages(f, func(t *testing.T, c *fuzzCluster, request wire.Message) {
		pendingCount := 0
		for _, caller := range slices.Concat(c.servers[:1], c.clients) {
			for _, target := range slices.Concat(c.servers[1:2], c.Coordinators) {
				pendingCount++
				caller.Host.Call(target.Endpoint, request, host.CallOptions{Timeout: 2 * time.Minute}, func(wire.Message, error) { pendingCount-- })
			}
		}
		if !c.RunUntil(90*time.Second, func() bool { return pendingCount == 0 }) {
			t.Errorf("%d calls with %T %+v got no reply", pendingCount, request, request)
		}
		c.Run(20 * time.Millisecond)
	})
}

// FuzzReplyHandlers makes one server send a reply during announces, lookups, heartbeats and repair.
func FuzzReplyHandlers(f *testing.F) {
	fuzzMessages(f, func(_ *testing.T, c *fuzzCluster, reply wire.Message) {
		c.replacement = reply
		c.runWorkload()
	})
}
