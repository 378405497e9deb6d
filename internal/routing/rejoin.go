package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// seedDelayDivisor gives the share of the time without a reply that a peer waits between requests for seeds.
	seedDelayDivisor = 4
	// maxSeedDelayTimeoutCount bounds that wait in request timeouts, and so the time to rejoin.
	maxSeedDelayTimeoutCount = 2
)

// rejoin finds the network again when the known addresses have stopped answering. The retry
// budget and the upkeep queue are then taken by queries to those addresses, so it uses
// neither, and sends one query per RequestTimeout.
type rejoin struct {
	// seeds are the untried servers of the coordinators' last reply.
	seeds     []identity.Endpoint
	isRunning bool
}

// GetRejoinBound returns the time within which a client that is cut off finds servers that are
// back on other addresses: the longest wait for seeds, a query that is still pending, and a probe.
func GetRejoinBound(parameters *config.Parameters) time.Duration {
	return (maxSeedDelayTimeoutCount+1)*parameters.RequestTimeout + parameters.ProbeInterval*3/2
}

// IsCutOff reports whether a peer has had no reply for a RequestTimeout of querying.
func (r *Router) IsCutOff() bool {
	return r.silence.hasStarted && r.Uptime()-r.silence.startTime >= r.Network.RequestTimeout
}

// startRejoin follows the timeout of a query.
func (r *Router) startRejoin() {
	if !r.rejoin.isRunning && !r.HasOverloadSigns() {
		r.stepRejoin()
	}
}

func (r *Router) stepRejoin() {
	if r.rejoin.isRunning = r.IsCutOff(); !r.rejoin.isRunning {
		r.rejoin.seeds = nil
		return
	}
	r.AfterFunc(host.Jitter(r, r.Network.RequestTimeout), r.stepRejoin)
	if !r.requestSeeds(&wire.GetSeeds{Keyspace: keyspace.BaseVersion}, func([]identity.Endpoint, error) { r.probeNextSeed() }) {
		r.probeNextSeed()
	}
}

// tryRequestSeeds reports whether the coordinators may be asked for seeds now. All clients
// lose the servers together, so each backs off while its earlier seeds lead to no reply.
func (r *Router) tryRequestSeeds(s *space) bool {
	now := r.Uptime()
	delay := min((now-r.replyTime)/seedDelayDivisor, maxSeedDelayTimeoutCount*r.Network.RequestTimeout)
	if !r.isServer() && r.replyTime < s.refresh.seedRequestTime && now < s.refresh.seedRequestTime+delay {
		return false
	}
	s.refresh.seedRequestTime = now
	return true
}

// recordSeeds keeps the seeds that no table has at that address. Unchanged addresses
// suggest an overload, which further queries would sustain.
func (r *Router) recordSeeds(seeds []identity.Endpoint) {
	if r.IsCutOff() {
		others := slices.DeleteFunc(slices.Clone(seeds), func(seed identity.Endpoint) bool { return seed.ID == r.config.Self.Endpoint.ID })
		r.silence.listedServers = slices.Clone(others)
		r.rejoin.seeds = slices.DeleteFunc(others, func(seed identity.Endpoint) bool { return r.findEntry(seed) != nil })
	}
}

func (r *Router) probeNextSeed() {
	if len(r.rejoin.seeds) == 0 || !r.IsCutOff() {
		return
	}
	index := r.Random().IntN(len(r.rejoin.seeds))
	seed := r.rejoin.seeds[index]
	r.rejoin.seeds = slices.Delete(r.rejoin.seeds, index, index+1)
	r.RetryBudget.Spend(1)
	r.callQuery(seed, r.newProbeQuery(), func(reply *Reply, _ error) {
		if reply == nil || reply.Threshold > 0 || r.isLateForUpkeep(reply) {
			return
		}
		// The timeouts came from stale addresses and not from congestion.
		r.upkeep.pacer = flow.Pacer{}
		r.upkeep.pacer.AddReply(false, r.Uptime())
		for _, other := range r.rejoin.seeds {
			r.Offer(identity.Contact{Endpoint: other, Versions: keyspace.NewVersions(keyspace.BaseVersion)})
		}
	})
}
