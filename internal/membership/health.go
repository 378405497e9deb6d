package membership

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// The values of CoordinatorHealth.State.
const (
	CoordinatorLeader      = "leader"
	CoordinatorFollower    = "follower"
	CoordinatorUnready     = "not ready"
	CoordinatorUnreachable = "unreachable"
)

// CoordinatorHealth is what one coordinator says of itself.
type CoordinatorHealth struct {
	Endpoint config.NamedEndpoint `json:"endpoint"`
	State    string               `json:"state"`
}

// ProbeAll passes done the health of each coordinator of live.
func (c *Client) ProbeAll(live *config.Network, done func([]CoordinatorHealth)) {
	health, named := make([]CoordinatorHealth, len(*c.committee)), live.NameEndpoints(*c.committee)
	host.ForEach(len(health), len(health), func(index int, finish func()) {
		host.Call(c.host, (*c.committee)[index], &wire.GetHealth{}, live.RequestTimeout, func(reply *wire.Health, err error) {
			state := CoordinatorFollower
			switch {
			case err != nil:
				state = CoordinatorUnreachable
			case !reply.IsReady:
				state = CoordinatorUnready
			case reply.IsLeader:
				state = CoordinatorLeader
			}
			health[index] = CoordinatorHealth{named[index], state}
			finish()
		})
	}, func() { done(health) })
}
