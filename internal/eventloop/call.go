package eventloop

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// Call implements host.Host.
func (l *Loop) Call(to identity.Endpoint, request wire.Message, timeout time.Duration, done func(wire.Message, error)) (cancel func()) {
	options := transport.CallOptions{
		Timeout:           max(timeout, time.Nanosecond), // zero would select the default
		Authenticated:     wire.IsAuthenticated(request),
		ExpectedReplySize: wire.GetExpectedReplySize(request),
	}
	isCanceled := false
	complete := func(payload []byte, err error) {
		reply, err := decodeReply(payload, err)
		l.Post(func() {
			if !isCanceled {
				done(reply, err)
			}
		})
	}
	cancelCall, err := l.transport.Call(to, wire.Encode(request), options, complete)
	if err != nil {
		complete(nil, err)
	}
	return func() {
		isCanceled = true
		if cancelCall != nil {
			cancelCall()
		}
	}
}

// decodeReply converts the result of a transport call to that of host.Host.Call.
func decodeReply(payload []byte, err error) (wire.Message, error) {
	if errors.Is(err, transport.ErrTimeout) {
		return nil, fmt.Errorf("%w: %w", host.ErrTimeout, err)
	}
	if err != nil {
		return nil, err
	}
	reply, err := wire.Decode(payload)
	if err != nil {
		return nil, fmt.Errorf("decode reply: %w", err)
	}
	if failure, isFailure := reply.(*wire.Failure); isFailure {
		return nil, failure
	}
	return reply, nil
}
