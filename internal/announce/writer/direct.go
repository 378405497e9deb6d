package writer

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

// DirectSender sends requests to servers that its caller chooses, under the flow control of a Write.
type DirectSender struct{ round round }

// NewDirectSender takes isEnabled as in Write. busyTimeout ends the wait for a busy server.
func NewDirectSender(router *routing.Router, throttle *Throttle, version keyspace.Version, busyTimeout time.Duration, isEnabled func() bool) *DirectSender {
	return &DirectSender{round{onReply: func() {}, sender: sender{
		router: router, throttle: throttle, keyspace: version, operationTime: router.Uptime(), busyTimeout: busyTimeout, isEnabled: isEnabled,
	}}}
}

// Send calls build when the throttle admits size bytes. done does not run after Stop.
func (s *DirectSender) Send(server identity.Endpoint, size int, build func() wire.Message, done func(wire.Message, error)) {
	s.round.send(&outboundRequest{server: server, size: size, build: build, onResult: done})
}

// SendLeases sends leases, and ignores the replies.
func (s *DirectSender) SendLeases(server identity.Endpoint, leases []*record.Lease) {
	for chunk := range slices.Chunk(leases, wire.MaxExtendLeaseCount) {
		s.round.newExchange(server).extend(wire.Extend{Leases: chunk}, 0, func([]wire.CellDigest, error) {})
	}
}

// Stop drops the requests that wait, and the replies to the others.
func (s *DirectSender) Stop() { s.round.isStopped = true }
