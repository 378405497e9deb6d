package census

import (
	"math"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// ClientWeight is the value of Count.Clients for one online client.
	ClientWeight = 1000
	// maxSessionCount is 2,000 times the expected load of a server, in about 10 MB.
	maxSessionCount = 1 << 16
	// subnetSessionFactor times MaxClientsPerSubnet bounds the sessions of one
	// subnet once half of the table is in use, so that it cannot fill the table.
	subnetSessionFactor = 16
	// maxLookupCount keeps the sum of all lookup rates within 64 bits.
	maxLookupCount = 1 << 24
)

// session is a series of heartbeats from one identity, with no gap above the timeout.
type session struct {
	firstTime, lastTime time.Duration
	version             keyspace.Version
	subnet              netip.Prefix
	// lookupCount is the number of lookups since windowStart.
	lookupCount uint64
	windowStart time.Duration
	// lookupRate is that of the previous window, in the unit of Count.Lookups.
	lookupRate uint64
	profile    Profile
}

// Counter turns the heartbeats that one server receives into a Report.
//
// A report counts the identities that were between two heartbeats at one
// instant, two heartbeat intervals ago. An identity therefore counts for exactly
// the time from its first heartbeat to its last, however many it sends.
//
// A Counter is not safe for concurrent use. Times come from a monotonic clock.
type Counter struct {
	parameters    *config.Parameters
	sessions      map[identity.PeerID]*session
	subnetSizes   map[netip.Prefix]int
	nextSweepTime time.Duration
	overflow      overflow
}

// NewCounter returns a Counter without clients.
func NewCounter(parameters *config.Parameters) *Counter {
	return &Counter{parameters: parameters, sessions: map[identity.PeerID]*session{}, subnetSizes: map[netip.Prefix]int{}}
}

// getSampleTime returns the instant that a report at now describes. The delay
// exceeds the longest jittered heartbeat interval by three quarters of an interval.
func (c *Counter) getSampleTime(now time.Duration) time.Duration {
	return now - 2*c.parameters.HeartbeatInterval
}

// Record counts an authenticated heartbeat. lookupCount is the number of lookups
// since the client's previous one. Record ignores an invalid version.
func (c *Counter) Record(now time.Duration, client identity.PeerID, address netip.Addr, version keyspace.Version, lookupCount uint64) {
	if version < keyspace.BaseVersion || version > keyspace.MaxVersion {
		return
	}
	if now >= c.nextSweepTime {
		c.removeExpiredSessions(now)
	}
	s, subnet := c.sessions[client], GetSubnet(address)
	if s != nil {
		c.removeSession(client, s)
	}
	if (s == nil || s.subnet != subnet) && !c.canAddSession(subnet) {
		c.overflow.addHeartbeat(clientClass{subnet, version}, now, c.parameters.HeartbeatInterval)
		return
	}
	if s == nil || s.lastTime < c.getSampleTime(now) {
		s = &session{firstTime: now, windowStart: now}
	} else {
		s.addLookups(now, lookupCount, c.parameters.HeartbeatInterval/2)
	}
	s.lastTime, s.version, s.subnet = now, version, subnet
	c.sessions[client] = s
	c.subnetSizes[subnet]++
}

func (c *Counter) canAddSession(subnet netip.Prefix) bool {
	if limit := subnetSessionFactor * c.parameters.MaxClientsPerSubnet; limit > 0 && c.subnetSizes[subnet] >= limit {
		return len(c.sessions) < maxSessionCount/2
	}
	return len(c.sessions) < maxSessionCount
}

func (s *session) addLookups(now time.Duration, lookupCount uint64, minWindow time.Duration) {
	s.lookupCount = min(s.lookupCount+min(lookupCount, maxLookupCount), maxLookupCount)
	if window := now - s.windowStart; window >= max(minWindow, time.Millisecond) {
		s.lookupRate = uint64(float64(s.lookupCount) * 1000 / window.Seconds())
		s.lookupCount, s.windowStart = 0, now
	}
}

// GetReport returns the counts of each version that has online clients. The
// clients of a subnet above MaxClientsPerSubnet share that weight equally.
func (c *Counter) GetReport(now time.Duration) Report {
	c.removeExpiredSessions(now)
	clientCounts, lookupRates := c.overflow.estimateClientCounts(now, c.parameters.HeartbeatInterval), map[clientClass]uint64{}
	for _, s := range c.sessions {
		if class := (clientClass{s.subnet, s.version}); s.firstTime <= c.getSampleTime(now) {
			clientCounts[class]++
			lookupRates[class] += s.lookupRate
		}
	}
	onlineCounts := map[netip.Prefix]uint64{}
	for class, clientCount := range clientCounts {
		onlineCounts[class.subnet] += clientCount
	}
	var counts [keyspace.MaxVersion + 1]Count
	for class, clientCount := range clientCounts {
		scale := 1.0
		if limit := c.parameters.MaxClientsPerSubnet; limit > 0 {
			scale = min(1, float64(limit)/float64(onlineCounts[class.subnet]))
		}
		count := &counts[class.version]
		count.Version = class.version
		count.Clients += max(1, uint64(math.Round(float64(clientCount*ClientWeight)*scale)))
		count.Lookups += uint64(float64(lookupRates[class]) * scale)
	}
	var report Report
	for _, count := range counts {
		if count.Clients > 0 {
			report = append(report, count)
		}
	}
	return report
}

func (c *Counter) removeExpiredSessions(now time.Duration) {
	c.nextSweepTime = now + c.parameters.HeartbeatInterval
	for client, s := range c.sessions {
		if s.lastTime < c.getSampleTime(now) {
			c.removeSession(client, s)
		}
	}
}

func (c *Counter) removeSession(client identity.PeerID, s *session) {
	delete(c.sessions, client)
	if c.subnetSizes[s.subnet]--; c.subnetSizes[s.subnet] == 0 {
		delete(c.subnetSizes, s.subnet)
	}
}

// GetSubnet returns the /24 of an IPv4 address or the /48 of an IPv6 address.
func GetSubnet(address netip.Addr) netip.Prefix {
	address, bitCount := address.Unmap(), 48
	if address.Is4() {
		bitCount = 24
	}
	subnet, _ := address.Prefix(bitCount) // bitCount is valid for the address family
	return subnet
}
