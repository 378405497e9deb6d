// Package policycheck decides whether a peer's policy is current enough to disclose a
// multihash or a v1 prefix under it.
//
// Invariant: IsChecked and HasTimestamp hold only until the expiry of a policy.Timestamp
// that coordinators have signed for the known policy or an earlier one. Coordinators rely
// on that when they report that no provider writes v1 any more. Servers' unsigned replies
// are a further condition, which makes a peer follow a new policy within seconds; they
// never replace the timestamp.
package policycheck

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/netclock"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// Config is what a Checker is made of.
type Config struct {
	Host       host.Host
	Network    *config.Network
	Timestamps *membership.Timestamps
	Clock      *netclock.Clock
	// QueryServers sends queries that reveal no content, whose replies reach RecordReply.
	// It runs done, in a later callback, once no server is left to ask.
	QueryServers func(done func()) (stop func())
}

// serverReply is a reply under the known policy, to a request of the uptime sendTime.
type serverReply struct {
	server   identity.PeerID
	sendTime time.Duration
}

// Checker is one peer's evidence that its policy is current.
type Checker struct {
	config Config
	// replies has the latest of up to quorum.MinHolderCount servers, newest first.
	replies []serverReply
	// replyTime is when the last one arrived.
	replyTime time.Duration
	// nextRequestTime is when servers should have a newer timestamp than this peer.
	nextRequestTime time.Duration
	// check is nil unless one is running.
	check   *check
	readers readers
}

// check is a round of queries, which all callers of Check share.
type check struct {
	startTime   time.Duration
	waiters     []func(isChecked bool)
	stopQueries func()
	isExhausted bool
}

// New returns a checker without evidence.
func New(config Config) *Checker { return &Checker{config: config} }

// NewTimestampRequest returns that of the next query or heartbeat, or nil if none is due.
func (c *Checker) NewTimestampRequest() *wire.TimestampRequest {
	if c.check == nil && c.config.Host.Uptime() < c.nextRequestTime {
		return nil
	}
	return &wire.TimestampRequest{KnownTime: c.config.Timestamps.GetNewestTime()}
}

// AnswerRequest returns the timestamp for the reply to request. Both may be nil.
func (c *Checker) AnswerRequest(request *wire.TimestampRequest) *policy.Timestamp {
	if request == nil || c.config.Timestamps.GetNewestTime() <= request.KnownTime {
		return nil
	}
	return c.config.Timestamps.VerifyNewest()
}

// RecordReply notes a reply of server that names no unknown policy, to a request that was
// sent at the uptime sendTime. timestamp is that of the reply, or nil.
func (c *Checker) RecordReply(server identity.PeerID, sendTime time.Duration, timestamp *policy.Timestamp) {
	c.replyTime = c.config.Host.Uptime()
	c.addReply(serverReply{server, sendTime})
	if timestamp != nil {
		c.config.Timestamps.Offer(timestamp, c.getTime())
		c.nextRequestTime = c.replyTime + c.config.Network.GetTimestampInterval()
	}
	if c.check != nil && sendTime >= c.check.startTime { // an older reply would end the check only for a moment
		c.advanceCheck()
	}
	c.wakeReaders()
}

func (c *Checker) addReply(added serverReply) {
	if index := slices.IndexFunc(c.replies, func(r serverReply) bool { return r.server == added.server }); index >= 0 {
		added.sendTime = max(added.sendTime, c.replies[index].sendTime)
		c.replies = slices.Delete(c.replies, index, index+1)
	}
	index := 0
	for index < len(c.replies) && c.replies[index].sendTime > added.sendTime {
		index++
	}
	c.replies = slices.Insert(c.replies, index, added)
	c.replies = c.replies[:min(len(c.replies), quorum.MinHolderCount)]
}

// hasRecentReplies reports whether serverCount servers have lately named no newer policy.
func (c *Checker) hasRecentReplies(serverCount int) bool {
	return len(c.replies) >= serverCount && c.config.Host.Uptime()-c.replies[serverCount-1].sendTime <= c.config.Network.GetMaxPolicyAge()
}

// getTime returns the time by which timestamps expire. The servers' clocks are unsigned,
// so they can only advance it, for a local clock that is over ε behind.
func (c *Checker) getTime() time.Time {
	now := c.config.Host.Now()
	if networkTime, _ := c.config.Clock.GetNetworkTime(); networkTime.Sub(now) > c.config.Network.ClockTolerance {
		return networkTime
	}
	return now
}

// hasTimestampWithin reports whether an authentic timestamp is unexpired and at most maxAge old.
func (c *Checker) hasTimestampWithin(maxAge time.Duration) bool {
	now, network := c.getTime(), c.config.Network
	isValid := func(t *policy.Timestamp) bool {
		// A request needs some time before GetDisclosureTimeout ends it.
		return t != nil && now.Sub(time.UnixMilli(t.GetTime())) <= maxAge && t.GetExpiry().Sub(now) >= min(network.RequestTimeout, network.MembershipLease/2)
	}
	return isValid(c.config.Timestamps.GetTrusted()) || isValid(c.config.Timestamps.VerifyNewest())
}

// HasTimestamp reports whether the peer has an authentic, unexpired timestamp.
func (c *Checker) HasTimestamp() bool { return c.hasTimestampWithin(math.MaxInt64) }

// IsChecked reports whether a request may now disclose what the known policy allows. Beside
// the timestamp it needs a recent reply. If that timestamp is no longer among the latest,
// as during an outage of the coordinators, it needs the fewest servers that confirm a write.
func (c *Checker) IsChecked() bool {
	if c.hasRecentReplies(quorum.MinHolderCount) {
		return c.HasTimestamp()
	}
	network := c.config.Network
	return c.hasRecentReplies(1) && c.hasTimestampWithin(2*network.GetTimestampInterval()+network.MembershipLease+network.ClockTolerance)
}

// GetDisclosureTimeout returns the longest timeout of a request that IsChecked has just
// allowed, since the transport and relays repeat it until then.
func (c *Checker) GetDisclosureTimeout() time.Duration {
	return c.config.Timestamps.GetTrusted().GetExpiry().Sub(c.getTime())
}

// Check queries servers until IsChecked holds. done learns, in a later callback, whether it does.
func (c *Checker) Check(done func(isChecked bool)) {
	if c.check != nil {
		c.check.waiters = append(c.check.waiters, done)
		return
	}
	started := &check{startTime: c.config.Host.Uptime(), waiters: []func(bool){done}}
	c.check = started
	started.stopQueries = c.config.QueryServers(func() {
		started.isExhausted = true
		c.advanceCheck()
	})
}

func (c *Checker) advanceCheck() {
	running := c.check
	if running == nil {
		return
	}
	c.config.Timestamps.VerifyNewest() // a forged one must not hide the next reply's
	if !c.IsChecked() && !running.isExhausted {
		return
	}
	c.check = nil
	running.stopQueries()
	for _, done := range running.waiters {
		done(c.IsChecked())
	}
}
