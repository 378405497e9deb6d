package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// unansweredQueries has, by latency key, the send time of the first query since a server's last
// result. Without it, every lookup would prefer a crashed server until a query to it times out.
type unansweredQueries map[uint64]time.Duration

func (u unansweredQueries) addQuery(server identity.Endpoint, sendTime time.Duration) {
	if key := getLatencyKey(server); u[key] == 0 {
		u[key] = sendTime
	}
}

func (u unansweredQueries) addResult(server identity.Endpoint) { delete(u, getLatencyKey(server)) }

func (u unansweredQueries) hasQuery(server identity.Endpoint) bool {
	return u[getLatencyKey(server)] != 0
}

// boundRoundTrip returns estimate, or the time for which server has been silent if that is longer.
func (u unansweredQueries) boundRoundTrip(server identity.Endpoint, estimate, now time.Duration) time.Duration {
	if sendTime, exists := u[getLatencyKey(server)]; exists {
		return max(estimate, now-sendTime)
	}
	return estimate
}
