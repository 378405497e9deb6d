package simulation

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// statefulReplier stands for a peer, and is large enough for an allocation of its own.
type statefulReplier struct {
	emptyReplier
	state [1024]byte
}

func TestCrashedRunIsFreedDespiteSessionsAndTimers(t *testing.T) {
	runWithAndWithoutMachines(t, func(t *testing.T, w *World, client, server *worldNode) {
		replier := &statefulReplier{}
		server.linked.handler = replier
		server.linked.AfterFunc(time.Hour, func() { replier.state[0]++ })
		reference := weak.Make(replier)
		measureOperations(t, w, client, 1, func(h host.Host, done func()) {
			h.Call(server.Endpoint, &wire.Empty{}, host.CallOptions{Timeout: time.Second}, func(wire.Message, error) { done() })
		})
		restartHost(w, server)
		for range 10_000 {
			server.shard.AfterFunc(0, func() {})
		}
		if runtime.GC(); reference.Value() != nil {
			t.Error("the handler of the crashed run is still reachable")
		}
		runtime.KeepAlive(w)
	})
}
