// Package link applies the lab's link model to real UDP sockets.
//
// Every packet starts with the 4-byte NodeID of its sender, and the receiver
// delays or drops it. So no process needs the addresses of all nodes, and a
// packet in flight still arrives after its sender has crashed.
package link

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/lab/world"
)

// Network is the link model and the counters of the sockets of one process. It
// is safe for concurrent use.
type Network struct {
	seed                   uint64
	links                  atomic.Pointer[world.Links]
	packetCount, byteCount atomic.Int64
	// senders has the node that sends from each address. It has no pointer to scan.
	senders      map[senderKey]world.NodeID
	sendersMutex sync.Mutex
	// traffic maps a world.NodeID to an *atomic.Int64 that outlives its sockets.
	traffic sync.Map
}

type senderKey struct {
	ip   [16]byte
	port uint16
}

// NewNetwork returns a network without delay or loss.
func NewNetwork(seed uint64) *Network {
	n := &Network{seed: seed, senders: map[senderKey]world.NodeID{}}
	n.links.Store(&world.Links{})
	return n
}

// SetLinks applies to the packets that are read afterwards.
func (n *Network) SetLinks(links *world.Links) { n.links.Store(links) }

// GetTotals returns the packets and the payload bytes sent, without the lab's header.
func (n *Network) GetTotals() (packetCount, byteCount int64) {
	return n.packetCount.Load(), n.byteCount.Load()
}

// GetTraffic returns the payload bytes that node has sent and received, lost ones included.
func (n *Network) GetTraffic(node world.NodeID) int64 { return n.getTrafficCounter(node).Load() }

func (n *Network) getTrafficCounter(node world.NodeID) *atomic.Int64 {
	counter, _ := n.traffic.LoadOrStore(node, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

// FindSender returns the node that has sent from address, or world.Operator.
func (n *Network) FindSender(address netip.AddrPort) world.NodeID {
	n.sendersMutex.Lock()
	defer n.sendersMutex.Unlock()
	if sender, isKnown := n.senders[senderKey{address.Addr().As16(), address.Port()}]; isKnown {
		return sender
	}
	return world.Operator
}

func (n *Network) recordSender(address netip.AddrPort, sender world.NodeID) {
	n.sendersMutex.Lock()
	defer n.sendersMutex.Unlock()
	n.senders[senderKey{address.Addr().As16(), address.Port()}] = sender
}

// Listen binds the socket of node.
func (n *Network) Listen(node world.NodeID, address netip.AddrPort) (*Conn, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	plain, err := udp.New(socket)
	if err != nil {
		return nil, err
	}
	return n.newConn(node, plain), nil
}

func (n *Network) newConn(node world.NodeID, plain *udp.Conn) *Conn {
	return &Conn{plainConn: plainConn{plain}, Gate: &Gate{}, network: n, node: node, traffic: n.getTrafficCounter(node), random: rand.New(rand.NewPCG(n.seed, uint64(node)))}
}
