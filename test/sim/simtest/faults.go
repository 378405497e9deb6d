package simtest

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
)

// StallCopies keeps every copy from servers from ending, which is the limit of a slow copy.
func StallCopies(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Faults.SetBehavior(faulty.StalledCopies)
	}
}

// RestartWiped crashes nodes, and starts them with empty disks.
func RestartWiped(nodes ...*simulation.Node) {
	Crash(nodes...)
	for _, node := range nodes {
		node.WipeDisk()
	}
	Start(nodes...)
}

// RequestHandlerFunc adapts a function to host.Handler.
type RequestHandlerFunc func(host.Caller, wire.Message, func(wire.Message))

// HandleRequest implements host.Handler.
func (f RequestHandlerFunc) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	f(caller, request, send)
}

// SendRequest runs the network until server replies.
func (n *Network) SendRequest(sender, server *simulation.Node, request wire.Message) (reply wire.Message, err error) {
	err = simulation.Await(n.Cluster, func(done func(error)) {
		sender.Host.Call(server.Endpoint, request, host.CallOptions{Timeout: time.Minute}, func(message wire.Message, err error) {
			reply = message
			done(err)
		})
	})
	return reply, err
}

// AddHandshakes sets link, and ends all sessions: the first request from one peer to another
// waits for a round trip, and so do the requests that follow it within that time.
func (n *Network) AddHandshakes(link func(from, to identity.Endpoint) (time.Duration, bool)) {
	sessionTimes, isRequest := map[[2]identity.Endpoint]time.Duration{}, false
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Query, *wire.Ping, *wire.Renew, *wire.DialBack, *wire.Relay, *wire.Relayed, *wire.Store, *wire.Intent, *wire.Reserve, *wire.Reconcile, *wire.GetSeeds:
			isRequest = true
		default:
			isRequest = false
		}
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		delay, isDelivered := link(from, to)
		pair := [2]identity.Endpoint{from, to}
		if !isRequest || !isDelivered {
			return delay, isDelivered
		}
		if _, hasSession := sessionTimes[pair]; !hasSession {
			sessionTimes[pair] = n.Elapsed() + 2*delay
		}
		return max(sessionTimes[pair]-n.Elapsed(), 0) + delay, true
	}
}

// SetQuota restarts servers with empty stores of the old keyspace, one at a time.
func (n *Network) SetQuota(quota store.Quota, servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		server.Disk.Stores[OldVersion] = memory.NewRecords(quota)
		server.Start()
		n.WaitUntilReady()
	}
}

// DelayRequests makes servers, which stay members, hold the requests of sender for delay.
func DelayRequests(servers []*simulation.Node, sender *simulation.Node, delay time.Duration) {
	delaySelectedRequests(servers, sender, delay, func(wire.Message) bool { return true })
}

// DelayRequestsButIntents is DelayRequests that lets sender get its deadlines at once.
func DelayRequestsButIntents(servers []*simulation.Node, sender *simulation.Node, delay time.Duration) {
	delaySelectedRequests(servers, sender, delay, func(request wire.Message) bool {
		_, isIntent := request.(*wire.Intent)
		return !isIntent
	})
}

func delaySelectedRequests(servers []*simulation.Node, sender *simulation.Node, delay time.Duration, isSelected func(wire.Message) bool) {
	for _, server := range servers {
		server.Host.SetHandler(RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if caller.Address == sender.Endpoint.Address && isSelected(request) {
				server.Host.AfterFunc(delay, func() { server.Peer.HandleRequest(caller, request, send) })
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

// RefuseWrites makes every server fail Store and Extend until AcceptWrites.
func (n *Network) RefuseWrites() {
	for _, server := range n.GetServers() {
		server.Host.SetHandler(RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			switch request.(type) {
			case *wire.Store, *wire.Extend:
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			default:
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

// AcceptWrites undoes RefuseWrites.
func (n *Network) AcceptWrites() {
	for _, server := range n.GetServers() {
		server.Host.SetHandler(server.Peer)
	}
}

// DelayLinks gives every message of node that delay, and all others 1 ms.
func (n *Network) DelayLinks(node *simulation.Node, delay time.Duration) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == node.Endpoint || to == node.Endpoint {
			return delay, true
		}
		return time.Millisecond, true
	}
}

// InterceptRequests has servers pass a request to their peer unless intercept reports true.
func InterceptRequests(servers []*simulation.Node, intercept func(caller host.Caller, request wire.Message, send func(wire.Message)) bool) {
	for _, server := range servers {
		server.Host.SetHandler(RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if !intercept(caller, request, send) {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

// IsWrite reports whether request is a Store or an Extend.
func IsWrite(request wire.Message) bool {
	switch request.(type) {
	case *wire.Store, *wire.Extend:
		return true
	}
	return false
}

// CutFromPeers drops the packets between nodes and all other peers. Everybody reaches the coordinators.
func (n *Network) CutFromPeers(nodes ...*simulation.Node) {
	hasEndpoint := func(list []*simulation.Node, endpoint identity.Endpoint) bool {
		return slices.ContainsFunc(list, func(node *simulation.Node) bool { return node.Endpoint == endpoint })
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, hasEndpoint(n.Coordinators, from) || hasEndpoint(n.Coordinators, to) || hasEndpoint(nodes, from) == hasEndpoint(nodes, to)
	}
}
