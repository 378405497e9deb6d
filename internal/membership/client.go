package membership

import (
	"errors"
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

// maxRedirectCount is the redirects, of several failed renewals, after which a server
// suspects that the leader is a coordinator of a revision that it lacks.
const maxRedirectCount = 10

// Client sends requests to the coordinators and remembers which one answers.
type Client struct {
	host      host.Host
	committee *identity.Committee
	index     int
	// answeredIndex gave the last reply, and shards is that of the last grant.
	answeredIndex int
	shards        uint16
	// avoidedUntil has, for each coordinator, when a grant may name it again after a timeout.
	avoidedUntil [identity.MaxCommitteeSize]time.Duration
	// redirectCount is the redirects since the last grant or refresh of the configuration.
	redirectCount int
	// members is the server's keyspaces, which renew together.
	members []*Member
	process wire.Process
	// hasRequest means that another peer has reached this server since requestTime.
	hasRequest  bool
	requestTime time.Duration
	// overloadTime is when a query last waited for overloadDelay, or 0.
	overloadTime time.Duration
}

// NewClient returns a client that starts at a random coordinator. It sees
// later changes of committee.
func NewClient(h host.Host, committee *identity.Committee) *Client {
	index := h.Random().IntN(len(*committee))
	return &Client{host: h, committee: committee, index: index, answeredIndex: index, requestTime: h.Uptime()}
}

// GetProcess returns what tells this process from others with the same key.
func (c *Client) GetProcess() wire.Process { return c.process }

// RecordRequest notes that another peer has reached this server.
func (c *Client) RecordRequest() { c.hasRequest = true }

// measureSilence returns the time since the last request, rounded down to calls of this method.
func (c *Client) measureSilence() time.Duration {
	if c.hasRequest {
		c.hasRequest, c.requestTime = false, c.host.Uptime()
	}
	return c.host.Uptime() - c.requestTime
}

func (c *Client) isAvoided(index int) bool { return c.host.Uptime() < c.avoidedUntil[index] }

// recordReply selects the coordinator of the next call, after index has answered with reply.
func (c *Client) recordReply(index int, reply wire.Message) {
	c.index, c.answeredIndex = index, index
	if grant, isGrant := reply.(*wire.Grant); isGrant {
		if c.shards, c.redirectCount = grant.Shards, 0; !c.isAvoided(grant.CoordinatorIndex % len(*c.committee)) {
			c.index = grant.CoordinatorIndex % len(*c.committee)
		}
	}
}

// selectAlternative returns whom to ask after index has failed. Among those outside
// the bitmap tried, it prefers the one that answered last, which has a session, and
// then the shards. That spares a lease the timeout at a coordinator that has crashed. For
// the same reason it asks one again that knew no leader, before one that has timed out.
func (c *Client) selectAlternative(index int, tried uint16) int {
	count := len(*c.committee)
	for _, preferred := range []uint16{1 << c.answeredIndex &^ tried, c.shards &^ tried, ^tried, ^(uint16(1) << index)} {
		for offset := range count {
			if next := (index + offset) % count; preferred&(1<<next) != 0 && !c.isAvoided(next) {
				return next
			}
		}
	}
	return (index + 1) % count
}

// RefreshConfiguration asks any coordinator for newer revisions, and runs done even if none answers.
func (c *Client) RefreshConfiguration(configuration *Configuration, done func()) {
	c.redirectCount = 0
	CallCoordinator(c, &wire.GetUpdate{Sequence: configuration.GetSequence()}, configuration.live.RequestTimeout, func(update *wire.Update, err error) {
		if err == nil {
			configuration.Absorb(update)
		}
		done()
	})
}
