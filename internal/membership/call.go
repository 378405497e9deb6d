package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// CallCoordinator follows redirects and tries each coordinator about once. The next
// attempt starts after timeout, but a reply counts for twice as long: a slow caller's
// renewals keep it listed, so it must also get their grants.
func CallCoordinator[R wire.Message](client *Client, request wire.Message, timeout time.Duration, done func(R, error)) {
	c := &coordinatorCall[R]{Client: client, request: request, timeout: timeout, remainingCount: len(*client.committee), done: done}
	c.startAttempt(client.index)
}

type coordinatorCall[R wire.Message] struct {
	*Client
	request wire.Message
	timeout time.Duration
	// tried is a bitmap of the coordinators that have failed.
	tried uint16
	// remainingCount is the attempts that may follow the latest.
	remainingCount int
	// done is nil once the call has ended.
	done func(R, error)
}

func (c *coordinatorCall[R]) startAttempt(index int) {
	index %= len(*c.committee) // a revision may have removed it
	remainingCount, timeout, cancelTimer := c.remainingCount, c.timeout, func() {}
	if remainingCount > 0 {
		timeout, cancelTimer = 2*c.timeout, host.Prioritize(c.host).AfterFunc(c.timeout, func() { c.handleFailure(index, nil, host.ErrTimeout) })
	}
	c.host.Call((*c.committee)[index], c.request, host.CallOptions{Timeout: timeout}, func(message wire.Message, err error) {
		cancelTimer()
		reply, isExpected := message.(R)
		switch failure, isFailure := errors.AsType[*wire.Failure](err); {
		case c.done == nil:
		case isExpected || isFailure && failure.Reason != wire.FailureBusy:
			c.recordReply(index, message)
			c.finish(reply, err)
		case remainingCount == c.remainingCount:
			c.handleFailure(index, message, err)
		}
	})
}

// handleFailure follows the latest attempt, which got message or err from the coordinator at index.
func (c *coordinatorCall[R]) handleFailure(index int, message wire.Message, err error) {
	if c.done == nil {
		return
	}
	if errors.Is(err, host.ErrTimeout) {
		c.avoidedUntil[index] = c.host.Uptime() + avoidedTimeoutCount*c.timeout
	}
	c.tried |= 1 << index
	c.index = c.selectAlternative(index, c.tried)
	if redirect, isRedirect := message.(*wire.Redirect); isRedirect {
		c.index, err = redirect.LeaderIndex, errors.New("the leader is changing")
		c.redirectCount++
	} else if err == nil {
		err = fmt.Errorf("unexpected reply %T", message)
	}
	if c.remainingCount == 0 {
		var none R
		c.finish(none, fmt.Errorf("%w: %w", ErrNoCoordinator, err))
		return
	}
	c.remainingCount--
	c.startAttempt(c.index)
}

func (c *coordinatorCall[R]) finish(reply R, err error) {
	done := c.done
	c.done = nil
	done(reply, err)
}
