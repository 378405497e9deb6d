package coordinator

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// The first byte of a wire.Consensus request selects its service.
const (
	serviceRaft byte = iota + 1
	serviceSigning
	serviceRelay
)

func (c *Coordinator) callService(index int, service byte, payload []byte, timeout time.Duration, done func([]byte, error)) {
	// The disk counter of a replaced coordinator must not compete with that of its successor.
	if c.isReplaced() || index >= len(c.network.Coordinators) {
		c.host.AfterFunc(timeout, func() { done(nil, host.ErrTimeout) })
		return
	}
	request := &wire.Consensus{Payload: append([]byte{service}, payload...)}
	host.Call(c.host, c.network.Coordinators[index], request, timeout, func(reply *wire.Consensus, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(reply.Payload, nil)
	})
}

func (c *Coordinator) callRaft(index int, payload []byte, timeout time.Duration, done func([]byte, error)) {
	c.callService(index, serviceRaft, payload, timeout, done)
}

func (c *Coordinator) handleConsensus(caller identity.PeerID, payload []byte, reply func(wire.Message)) {
	switch index := c.findCoordinator(caller); {
	case index < 0 || index == c.index:
		reply(wire.NewFailure(wire.FailureForbidden, "peer %s is not another coordinator of this network", caller))
	case len(payload) > 0 && payload[0] == serviceRaft:
		if result, err := c.node.HandlePayload(index, payload[1:]); err != nil {
			reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		} else {
			reply(&wire.Consensus{Payload: result})
		}
	case len(payload) > 0 && payload[0] == serviceSigning:
		c.handleSigning(payload[1:], reply)
	case len(payload) > 0 && payload[0] == serviceRelay:
		c.handleRelay(payload[1:], reply)
	default:
		reply(wire.NewFailure(wire.FailureInvalid, "the consensus payload names no known service"))
	}
}
