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

// avoidedTimeoutCount keeps a server that cannot reach the coordinator of its shard
// from spending a timeout on it in every renewal.
const avoidedTimeoutCount = 10

// Client sends requests to the coordinators and remembers which one answers.
type Client struct {
	host      host.Host
	committee identity.Committee
	index     int
	// avoidedUntil has, for each coordinator, when a grant may name it again after a timeout.
	avoidedUntil []time.Duration
	// members is the server's keyspaces, which renew together.
	members []*Member
	// hasRequest means that another peer has reached this server since requestTime.
	hasRequest  bool
	requestTime time.Duration
}

// NewClient returns a client that starts at a random coordinator.
func NewClient(h host.Host, committee identity.Committee) *Client {
	count := len(committee)
	return &Client{host: h, committee: committee, index: h.Random().IntN(count), avoidedUntil: make([]time.Duration, count), requestTime: h.Uptime()}
}

// RecordRequest notes that another peer has reached this server.
func (c *Client) RecordRequest() { c.hasRequest = true }

// measureSilence returns the time since the last request, rounded down to calls of this method.
func (c *Client) measureSilence() time.Duration {
	if c.hasRequest {
		c.hasRequest, c.requestTime = false, c.host.Uptime()
	}
	return c.host.Uptime() - c.requestTime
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
				if grant, isGrant := message.(*wire.Grant); isGrant && client.host.Uptime() >= client.avoidedUntil[grant.CoordinatorIndex%count] {
					client.index = grant.CoordinatorIndex % count
				}
				done(reply, err)
				return
			}
			if errors.Is(err, host.ErrTimeout) {
				client.avoidedUntil[index] = client.host.Uptime() + avoidedTimeoutCount*timeout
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
