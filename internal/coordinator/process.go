package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// A key does not identify a process: the former machine of a moved coordinator has it
// too. So a coordinator serves only the process that answers at the listed address.

// displacementLogIntervalCount is the renewal intervals between a displaced process's log lines.
const displacementLogIntervalCount = 10

// process is the reply of serviceProcess.
type process struct {
	id        uint64
	operators wire.Operators
}

func (p *process) Code(c *codec.Codec) {
	codec.Uint(c, &p.id)
	p.operators.Code(c)
}

// fellow is what is known of another coordinator.
type fellow struct {
	// process has answered at endpoint.
	endpoint identity.Endpoint
	process  process
	// epoch is wire.Sender.Epoch of its latest request.
	epoch view.Epoch
	// witnessedEpoch is wire.Sender.WitnessedEpoch of that request.
	witnessedEpoch view.Epoch
	// revisionSequence is that of this coordinator when the other last accepted a Raft call.
	revisionSequence uint64
}

// addressRefresher is a host that resolves host names.
type addressRefresher interface {
	RefreshAddress(endpoint identity.Endpoint, done func())
}

// verifyProcess runs done, possibly at once, with nil if sender is the process at the
// listed address of the coordinator with index.
func (c *Coordinator) verifyProcess(index int, sender *wire.Sender, done func(*wire.Failure)) {
	f := &c.fellows[index]
	if (c.isAtListedAddress(index) || c.isMovePending(index)) && f.process.id == sender.ProcessID {
		done(nil)
		return
	}
	c.queryProcess(index, func(err error) {
		switch {
		case err != nil:
			done(wire.NewFailure(wire.FailureBusy, "coordinator %d cannot identify the process at the address of coordinator %d: %v", c.index, index, err))
		case f.process.id != sender.ProcessID:
			done(wire.NewFailure(wire.FailureRefused, "another process with this coordinator's key answers at its listed address %s", f.endpoint.Address))
		default:
			done(nil)
		}
	})
}

// isAtListedAddress reports whether the coordinator with index is this one, or has answered at its present endpoint.
func (c *Coordinator) isAtListedAddress(index int) bool {
	return index == c.index || index < len(c.network.Coordinators) && c.fellows[index].endpoint == c.network.Coordinators[index]
}

// queryProcess updates the fellow with index, and then runs done.
func (c *Coordinator) queryProcess(index int, done func(error)) {
	id := c.network.Coordinators[index].ID
	c.refreshAddress(index, func() {
		if c.findCoordinator(id) != index {
			done(errRevised)
			return
		}
		listed := c.network.Coordinators[index]
		c.queryProcessAt(index, listed, func(err error) {
			if err != nil && c.isMovePending(index) {
				c.queryProcessAt(index, c.fellows[index].endpoint, done)
			} else {
				done(err)
			}
		})
	})
}

func (c *Coordinator) queryProcessAt(index int, endpoint identity.Endpoint, done func(error)) {
	c.callServiceAt(index, endpoint, serviceProcess, nil, c.network.RenewInterval, func(payload []byte, err error) {
		var answering process
		if err == nil {
			err = codec.Decode(payload, &answering)
		}
		if err == nil && (c.findCoordinator(endpoint.ID) != index || endpoint != c.network.Coordinators[index] && endpoint != c.getCallEndpoint(index)) {
			err = errRevised
		}
		if err == nil {
			c.fellows[index].endpoint, c.fellows[index].process = endpoint, answering
		}
		done(err)
	})
}

// mayBeFormerMachine reports whether request may have been sent to an earlier address of
// the only coordinator. No other coordinator would keep a process there from certifying
// views of its own, so the caller must first follow the revision to the listed address.
func (c *Coordinator) mayBeFormerMachine(request *wire.Renew) bool {
	if len(c.network.Coordinators) > 1 || request.RevisionSequence >= c.configuration.GetSequence() {
		return false
	}
	file := c.configuration.GetChain().GetFile()
	return file.Revision > max(request.RevisionSequence, 1) || !slices.Equal(file.NameEndpoints(file.Coordinators), c.network.NameEndpoints(c.network.Coordinators))
}

// isMovePending reports whether the coordinator with index, without which there is no quorum, has answered
// only at its former address. That address stays valid, or no revision could correct a mistyped one.
func (c *Coordinator) isMovePending(index int) bool {
	committee := c.network.Coordinators
	return committee.GetMajority() == len(committee) && c.findCoordinator(c.fellows[index].endpoint.ID) == index && !c.isAtListedAddress(index)
}

func (c *Coordinator) getCallEndpoint(index int) identity.Endpoint {
	if index >= len(c.network.Coordinators) || c.isMovePending(index) {
		return c.fellows[index].endpoint
	}
	return c.network.Coordinators[index]
}

var errRevised = errors.New("its key or address has changed")

func hasReason(err error, reason wire.FailureCode) bool {
	failure, isFailure := errors.AsType[*wire.Failure](err)
	return isFailure && failure.Reason == reason
}

// refreshAddress resolves a coordinator's host name again, since its former machine
// would answer at the cached address. A slow name server delays done only briefly.
func (c *Coordinator) refreshAddress(index int, done func()) {
	endpoint := c.network.Coordinators[index]
	refresher, canRefresh := c.relays.Host.(addressRefresher)
	if _, hasName := c.network.HostNames[endpoint.ID]; !hasName || !canRefresh {
		done()
		return
	}
	timer := host.NewTimer(host.Prioritize(c.host), done)
	timer.Schedule(c.network.RenewInterval / 4)
	refresher.RefreshAddress(endpoint, timer.Expedite)
}

// displacement paces the log lines of a process that the other coordinators refuse.
type displacement struct{ nextLogTime time.Duration }

func (c *Coordinator) logDisplacement(refusal error) {
	if now := c.host.Uptime(); now >= c.displacement.nextLogTime {
		c.displacement.nextLogTime = now + displacementLogIntervalCount*c.network.RenewInterval
		c.logger.Error("the other coordinators refuse this process; stop it", "error", refusal)
	}
}

// isLagging reports whether the leader, which has leaderIndex, is more than a lease ahead.
func (c *Coordinator) isLagging(leaderIndex int) bool {
	return leaderIndex != c.index && c.fellows[leaderIndex].epoch.Since(c.roster.GetEpoch()) > c.network.MembershipLease
}
