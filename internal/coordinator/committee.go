package coordinator

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// The first byte of a wire.Consensus request selects its service.
const (
	serviceRaft byte = iota + 1
	serviceSigning
	serviceRelay
	serviceProcess
	serviceTimestamp
)

// updatesPerInterval bounds how often callers with unknown keys can cost the verification of revisions.
const updatesPerInterval = 10

func (c *Coordinator) callService(index int, service byte, payload []byte, timeout time.Duration, done func([]byte, error)) {
	c.callServiceAt(index, c.getCallEndpoint(index), service, payload, timeout, done)
}

func (c *Coordinator) callServiceAt(index int, endpoint identity.Endpoint, service byte, payload []byte, timeout time.Duration, done func([]byte, error)) {
	// The disk counter of a replaced coordinator must not compete with that of its successor.
	if c.isReplaced() || index >= len(c.network.Coordinators) {
		c.host.AfterFunc(timeout, func() { done(nil, host.ErrTimeout) })
		return
	}
	f := &c.fellows[index]
	sender := &wire.Sender{ProcessID: c.processID, Epoch: c.getLogEpoch(), WitnessedEpoch: c.getWitnessedEpoch(minObjectionCount), Update: c.configuration.NewUpdate(0)}
	if f.revisionSequence == sender.Update.Sequence { // otherwise all, since a part could leave a gap in its chain
		sender.Update.Revisions = nil
	}
	request := &wire.Consensus{Payload: append([]byte{service}, payload...), Sender: sender}
	host.Call(c.host, endpoint, request, timeout, func(reply *wire.Consensus, err error) {
		if _, isFailure := errors.AsType[*wire.Failure](err); isFailure { // it may have restarted without its revisions
			f.revisionSequence = 0
		}
		if service == serviceRaft && hasReason(err, wire.FailureRefused) {
			c.logDisplacement(err)
		}
		if err != nil {
			done(nil, err)
			return
		}
		if service == serviceRaft {
			f.revisionSequence = sender.Update.Sequence
		}
		done(reply.Payload, nil)
	})
}

func (c *Coordinator) callRaft(index int, payload []byte, timeout time.Duration, done func([]byte, error)) {
	c.callService(index, serviceRaft, payload, timeout, done)
}

func (c *Coordinator) handleConsensus(caller identity.PeerID, request *wire.Consensus, reply func(wire.Message)) {
	if request.Sender == nil {
		reply(wire.NewFailure(wire.FailureForbidden, "peer %s names no coordinator's process as the sender", caller))
		return
	}
	c.absorbUpdate(caller, &request.Sender.Update)
	switch index := c.findCoordinator(caller); {
	case index < 0 || index == c.index || c.isReplaced():
		reply(wire.NewFailure(wire.FailureForbidden, "peer %s is not another coordinator of this network", caller))
	case len(request.Payload) > 0 && request.Payload[0] == serviceProcess:
		reply(&wire.Consensus{Payload: codec.Encode(&process{c.processID, c.network.Operators})})
	case len(request.Payload) > 0 && request.Payload[0] == serviceRaft && request.Sender.Update.Sequence != c.configuration.GetSequence():
		// One that has missed a move would pass on the disk counter of the former machine.
		reply(wire.NewFailure(wire.FailureBusy, "coordinator %d has revision %d, and the caller has %d", c.index, c.configuration.GetSequence(), request.Sender.Update.Sequence))
	default:
		c.verifyProcess(index, request.Sender, func(failure *wire.Failure) {
			if failure != nil {
				reply(failure)
			} else {
				c.serveConsensus(index, request, reply)
			}
		})
	}
}

// absorbUpdate follows a caller's revisions. A coordinator that is not ready
// may know none of the present keys, so it takes them from any caller.
func (c *Coordinator) absorbUpdate(caller identity.PeerID, update *wire.Update) {
	if update.Revisions.GetSequence() <= c.configuration.GetSequence() {
		return
	}
	if now := c.host.Uptime(); c.findCoordinator(caller) < 0 {
		if c.isReady() || now < c.nextUpdateTime {
			return
		}
		c.nextUpdateTime = now + c.network.RenewInterval/updatesPerInterval
	}
	c.configuration.Absorb(update)
}

// serveConsensus serves the verified process of the coordinator with index.
func (c *Coordinator) serveConsensus(index int, request *wire.Consensus, reply func(wire.Message)) {
	c.fellows[index].epoch, c.fellows[index].witnessedEpoch = request.Sender.Epoch, request.Sender.WitnessedEpoch
	switch payload := request.Payload; {
	case len(payload) > 0 && payload[0] == serviceRaft:
		if result, err := c.node.HandlePayload(index, payload[1:]); err != nil {
			reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		} else {
			reply(&wire.Consensus{Payload: result})
		}
	case len(payload) > 0 && payload[0] == serviceSigning:
		c.handleSigning(payload[1:], reply)
	case len(payload) > 0 && payload[0] == serviceTimestamp:
		c.handleTimestamp(payload[1:], reply)
	case len(payload) > 0 && payload[0] == serviceRelay:
		c.handleRelay(payload[1:], reply)
	default:
		reply(wire.NewFailure(wire.FailureInvalid, "the consensus payload names no known service"))
	}
}
