package simulation

import (
	"net/netip"
	"reflect"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// The transport, as docs/transport.md describes it.
const (
	maxDatagramSize = 1200
	// datagramOverhead is about the header and the authentication tag.
	datagramOverhead     = 50
	minRetransmitMargin  = 50 * time.Millisecond
	maxRetransmitTimeout = 2 * time.Second
	// maxRoundCount is more retransmissions than fit in any call's timeout.
	maxRoundCount = 20
)

const (
	// minDelay and delaySpread model the time in the hosts, so that messages
	// take time and overtake each other on perfect links too.
	minDelay    = 200 * time.Microsecond
	delaySpread = 800 * time.Microsecond
	// mappingLifetime is how long a NAT admits packets from a destination.
	mappingLifetime = 30 * time.Second
)

// fabric carries the messages of a virtual network over world.Links.
type fabric struct {
	network *virtual.Network
	links   *world.Links
	nodeIDs map[netip.AddrPort]world.NodeID
	// sendTimes has when an outbound-only node last sent to another.
	sendTimes map[[2]world.NodeID]time.Duration
	probe     world.Probe
	cost      world.Cost
	messages  map[reflect.Type]*world.MessageCost
	// observed is the message whose link is asked for next, with its whole size.
	observed world.Packet
}

func newFabric(network *virtual.Network) *fabric {
	f := &fabric{network: network, links: &world.Links{}, nodeIDs: map[netip.AddrPort]world.NodeID{}, sendTimes: map[[2]world.NodeID]time.Duration{}}
	f.messages = map[reflect.Type]*world.MessageCost{}
	network.Observe, network.Link = f.observeMessage, f.transmitMessage
	return f
}

func (f *fabric) addAddress(address netip.AddrPort, id world.NodeID) { f.nodeIDs[address] = id }

func (f *fabric) findNode(address netip.AddrPort) world.NodeID {
	if id, isKnown := f.nodeIDs[address]; isKnown {
		return id
	}
	return world.Operator
}

func (f *fabric) observeMessage(from, to identity.Endpoint, message wire.Message, encoded []byte) {
	f.observed = world.Packet{From: f.findNode(from.Address), To: f.findNode(to.Address), Size: len(encoded)}
	total := f.messages[reflect.TypeOf(message)]
	if total == nil {
		total = &world.MessageCost{}
		f.messages[reflect.TypeOf(message)] = total
	}
	total.Count++
	total.ByteCount += int64(len(encoded))
	f.probe.Observe(world.Observation{Time: f.network.Now(), From: f.observed.From, To: f.observed.To, Sender: from.ID, Message: message, Encoded: encoded})
}

func (f *fabric) getCost() world.Cost {
	cost := f.cost
	cost.Messages = map[string]world.MessageCost{}
	for messageType, total := range f.messages {
		cost.Messages[messageType.Elem().Name()] = *total
	}
	return cost
}

func (f *fabric) isOutboundOnly(id world.NodeID) bool {
	return id >= 0 && int(id) < len(f.links.Nodes) && f.links.Nodes[id].IsOutboundOnly
}

// transmitMessage sends the datagrams of the observed message, and the lost ones
// again after each retransmission timeout. A message that is blocked when it is
// sent is never delivered.
func (f *fabric) transmitMessage(_, _ identity.Endpoint) (time.Duration, bool) {
	packet, random, now := f.observed, f.network.Random(), f.network.Elapsed()
	if f.isOutboundOnly(packet.From) {
		f.sendTimes[[2]world.NodeID{packet.From, packet.To}] = now
	}
	if f.isOutboundOnly(packet.To) {
		sendTime, hasSent := f.sendTimes[[2]world.NodeID{packet.To, packet.From}]
		packet.IsSolicited = hasSent && now-sendTime < mappingLifetime
	}
	missingCount := f.observed.Size/(maxDatagramSize-datagramOverhead) + 1
	packet.Size = f.observed.Size/missingCount + datagramOverhead
	var waited, slowest time.Duration
	queueing := time.Duration(missingCount-1) * f.links.GetSerializationTime(packet)
	for round := range maxRoundCount {
		f.cost.PacketCount += int64(missingCount)
		f.cost.ByteCount += int64(missingCount * packet.Size)
		for range missingCount {
			if delay, isDelivered := f.links.Evaluate(packet, random); isDelivered {
				slowest = max(slowest, waited+delay)
				missingCount--
			}
		}
		if missingCount == 0 {
			return slowest + queueing + minDelay + time.Duration(random.Int64N(int64(delaySpread))), true
		}
		if f.links.IsBlocked(packet) {
			break
		}
		waited += min((2*f.links.GetBaseDelay(packet)+max(8*f.links.Jitter, minRetransmitMargin))<<round, maxRetransmitTimeout)
	}
	return 0, false
}
