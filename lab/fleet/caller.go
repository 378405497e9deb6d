package fleet

import (
	"cmp"
	"context"
	"net/netip"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/fleet/link"
	"github.com/wayfern/wayfern/lab/world"
)

// Caller sends requests to the nodes of a fleet from this process. No link
// condition affects it.
type Caller struct {
	network *config.Network
	key     identity.Key
	loop    *eventloop.Loop
	// coordinators is used only on the loop.
	coordinators *membership.Client
}

// NewCaller returns a caller that authenticates with key. It must be closed.
func (f *Fleet) NewCaller(key identity.Key) (*Caller, error) {
	conn, err := link.NewNetwork(f.config.Seed).Listen(world.Operator, netip.AddrPortFrom(f.config.OperatorIP, 0))
	if err != nil {
		return nil, err
	}
	c := &Caller{network: f.Network, key: key}
	if c.loop, err = eventloop.Open(eventloop.Config{Key: key, Network: f.Network.ID, Conn: conn.Select(f.config.IsUnshaped)}); err != nil {
		return nil, err
	}
	c.loop.Post(func() { c.coordinators = membership.NewClient(c.loop, &f.Network.Coordinators) })
	return c, nil
}

// Close releases the socket.
func (c *Caller) Close() error { return c.loop.Close() }

// awaitReply runs send on the loop, and waits for the reply.
func awaitReply[R wire.Message](c *Caller, send func(done func(R, error))) (R, error) {
	var reply R
	callErr, err := eventloop.Await(context.Background(), c.loop, func(done func(error)) func() {
		send(func(message R, err error) {
			reply = message
			done(err)
		})
		return nil
	})
	return reply, cmp.Or(err, callErr)
}

// Call sends request to one node. A refusal is a *wire.Failure.
func (c *Caller) Call(to identity.Endpoint, request wire.Message) (wire.Message, error) {
	return awaitReply(c, func(done func(wire.Message, error)) {
		c.loop.Call(to, request, host.CallOptions{Timeout: c.network.RequestTimeout}, done)
	})
}

func callLeader[R wire.Message](c *Caller, request wire.Message) (R, error) {
	return awaitReply(c, func(done func(R, error)) {
		membership.CallCoordinator(c.coordinators, request, c.network.RequestTimeout, done)
	})
}

// GetNetworkStatus asks the leading coordinator for its summary.
func (c *Caller) GetNetworkStatus() (*wire.NetworkStatus, error) {
	return callLeader[*wire.NetworkStatus](c, &wire.GetStatus{})
}

// Execute signs a command for the whole keyspace with the next sequence number,
// and returns once it is committed.
func (c *Caller) Execute(kind policy.CommandKind) error {
	status, err := c.GetNetworkStatus()
	if err != nil {
		return err
	}
	request := &wire.Execute{Command: policy.Command{Kind: kind, Sequence: status.CommandSequence + 1}}
	request.Command.Sign(c.network.ID, c.key)
	_, err = callLeader[*wire.Empty](c, request)
	return err
}
