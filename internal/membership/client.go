package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// ErrNoCoordinator ends a call that no leader answered.
var ErrNoCoordinator = errors.New("no coordinator could answer")

// Client sends requests to the coordinators and remembers which one answers.
type Client struct {
	host      host.Host
	committee identity.Committee
	index     int
}

// NewClient returns a client that starts at a random coordinator.
func NewClient(h host.Host, committee identity.Committee) *Client {
	return &Client{host: h, committee: committee, index: h.Random().IntN(len(committee))}
}

// CallCoordinator follows redirects and tries each coordinator about once,
// allowing timeout for each attempt.
func CallCoordinator[R wire.Message](client *Client, request wire.Message, timeout time.Duration, done func(R, error)) {
	count := len(client.committee)
	var try func(index, remainingCount int)
	try = func(index, remainingCount int) {
		client.host.Call(client.committee[index], request, timeout, func(message wire.Message, err error) {
			reply, isExpected := message.(R)
			failure, isFailure := errors.AsType[*wire.Failure](err)
			if isExpected || isFailure && failure.Reason != wire.FailureBusy {
				client.index = index
				done(reply, err)
				return
			}
			next := (index + 1) % count
			if redirect, isRedirect := message.(*wire.Redirect); isRedirect {
				next, err = redirect.LeaderIndex%count, errors.New("the leader is changing")
			} else if err == nil {
				err = fmt.Errorf("unexpected reply %T", message)
			}
			client.index = next
			if remainingCount == 0 {
				done(reply, fmt.Errorf("%w: %w", ErrNoCoordinator, err))
				return
			}
			try(next, remainingCount-1)
		})
	}
	try(client.index, count)
}
