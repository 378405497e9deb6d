package worker

import (
	"maps"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// meter counts the calls that a worker's peers serve, by the type of the
// request. It encodes each message again, so it is off by default.
type meter struct {
	isOn  atomic.Bool
	mutex sync.Mutex
	costs map[string]world.MessageCost
}

func (m *meter) add(request wire.Message, callCount int64, message wire.Message) {
	name, size := reflect.TypeOf(request).Elem().Name(), len(wire.Encode(message))
	if query, isQuery := request.(*wire.Query); isQuery && query.Read != nil {
		name += "/read"
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.costs == nil {
		m.costs = map[string]world.MessageCost{}
	}
	m.costs[name] = world.MessageCost{Count: m.costs[name].Count + callCount, ByteCount: m.costs[name].ByteCount + int64(size)}
}

func (m *meter) getCosts() map[string]world.MessageCost {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.costs)
}

type meteredHandler struct {
	meter *meter
	inner host.Handler
}

// HandleRequest implements host.Handler.
func (h *meteredHandler) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	if !h.meter.isOn.Load() {
		h.inner.HandleRequest(caller, request, send)
		return
	}
	h.meter.add(request, 1, request)
	h.inner.HandleRequest(caller, request, func(reply wire.Message) {
		h.meter.add(request, 0, reply)
		send(reply)
	})
}

// SetMetering turns the meter on or off.
func (s *Service) SetMetering(isOn bool, _ *None) error {
	s.meter.isOn.Store(isOn)
	return nil
}

// GetTraffic returns the bytes that nodes have sent and received in this worker.
func (s *Service) GetTraffic(nodes []world.NodeID, byteCount *int64) error {
	for _, node := range nodes {
		*byteCount += s.network.GetTraffic(node)
	}
	return nil
}
