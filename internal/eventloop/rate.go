package eventloop

import (
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
)

const (
	// bytesPerRequestUnit is the payload size that counts as one more request.
	bytesPerRequestUnit = 256
	// maxRateCounterCount bounds the sources that are counted in one second.
	maxRateCounterCount = 1 << 15
)

// RateLimits are in requests per second, where every 256 bytes of a request
// count as one more. 0 is no limit. Loopback addresses are exempt.
type RateLimits struct {
	// Peer applies to one IP address and port.
	Peer int
	// Subnet applies to one /24 or /48.
	Subnet int
}

// rateKey names a peer, or a subnet if the port is 0.
type rateKey struct {
	source netip.AddrPort
	// isValidated keeps packets with a forged source from using up the rate of
	// its owner, who learns an address token from any reply.
	isValidated bool
	// isRelayed does the same for an address that a faulty relay attests.
	isRelayed bool
	// lane is laneRead for the whole data path. Leases and consensus count apart,
	// so that other requests from their subnet cannot block them.
	lane laneID
}

// rateLimiter counts requests in windows of one second.
type rateLimiter struct {
	limits    RateLimits
	windowEnd time.Duration
	counts    map[rateKey]int
	// coordinators are exempt, so that no limit can stop consensus or the transfer of a snapshot.
	coordinators []identity.PeerID
}

// chargeRequest counts request, or returns an encoded refusal.
func (r *rateLimiter) chargeRequest(request *transport.Request, id laneID, now time.Duration) (refusal []byte) {
	address := request.From.Address
	if r.limits == (RateLimits{}) || address.Addr().IsLoopback() || request.IsLocal || request.Authenticated && slices.Contains(r.coordinators, request.From.ID) {
		return nil
	}
	if now >= r.windowEnd {
		r.windowEnd, r.counts = now+time.Second, map[rateKey]int{}
	}
	peer := rateKey{address, request.IsAddressValidated, request.IsRelayed, min(id, laneRead)}
	subnet := peer
	subnet.source = netip.AddrPortFrom(census.GetSubnet(address.Addr()).Addr(), 0)
	peerCount, subnetCount := r.counts[peer], r.counts[subnet]
	if r.limits.Peer > 0 && peerCount >= r.limits.Peer {
		return peerRateRefusal
	}
	if r.limits.Subnet > 0 && subnetCount >= r.limits.Subnet {
		return subnetRateRefusal
	}
	cost := 1 + len(request.Payload)/bytesPerRequestUnit
	r.setCount(peer, peerCount, cost)
	r.setCount(subnet, subnetCount, cost)
	return nil
}

// setCount leaves a new source uncounted while the table is full. The queue
// limits still apply to it.
func (r *rateLimiter) setCount(key rateKey, previous, cost int) {
	if previous > 0 || len(r.counts) < maxRateCounterCount {
		r.counts[key] = previous + cost
	}
}

// SetRateLimits replaces Config.RateLimits.
func (l *Loop) SetRateLimits(limits RateLimits) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rates.limits = limits
}
