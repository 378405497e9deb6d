package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minPreloadCount is the records that a member downloads in about two seconds.
	minPreloadCount = 8 * pageSize
	// maxPreloadPassCount ends a preload whose sources keep failing.
	maxPreloadPassCount = 4
	// preloadSeedCount is the members that are asked for the size of their stores.
	preloadSeedCount = 3
)

// preload downloads a new server's records before it asks to be listed. Each
// listed server that is catching up takes one of the 2 answers that an absence
// quorum can spare, and a full store takes minutes. A preload gives no coverage, so
// it may fail in any way.
type preload struct {
	// deadline ends the preload in any case.
	deadline  *host.Timer
	isRunning bool
	passCount int
	// pulledCount is that of the last pass without a failure, or 0.
	pulledCount int
}

// IsPreloading reports whether the server has postponed its join for a download.
func (h *Holder) IsPreloading() bool { return h.preload.isRunning && h.preload.passCount > 0 }

// startPreload joins at once unless a random member has a large store.
func (h *Holder) startPreload() {
	p, network := &h.preload, h.Router.Network
	h.Member.PostponeJoin()
	p.isRunning, p.deadline = true, host.NewTimer(h.Router, h.finishPreload)
	p.deadline.Schedule(network.RequestTimeout)
	membership.CallCoordinator(h.Client, &wire.GetSeeds{Keyspace: h.version}, network.RequestTimeout, func(seeds *wire.Seeds, err error) {
		if err != nil || len(seeds.Servers) == 0 {
			h.finishPreload()
			return
		}
		hasReply := false
		for _, seed := range seeds.Servers[:min(len(seeds.Servers), preloadSeedCount)] {
			h.Router.SendQuery(seed, h.Router.NewViewQuery(h.version, h.self.Position()), func(reply *routing.Reply) {
				if reply == nil || hasReply || !p.isRunning {
					return
				}
				if hasReply = true; estimateEntryCount(reply.QueryReply) < minPreloadCount {
					h.finishPreload()
					return
				}
				h.Logger.Info("downloading records before joining", "keyspace", h.version)
				p.deadline.Stop()
				p.deadline.Schedule(network.RepairInterval)
				h.startPreloadPass()
			})
		}
	})
}

// estimateEntryCount inverts suggestPrefixLength.
func estimateEntryCount(reply *wire.QueryReply) float64 {
	if reply.ServerCount == 0 {
		return 0
	}
	return math.Ldexp(anonymityKeyCount, reply.PrefixLength) * min(keyspace.ReplicaCount/float64(reply.ServerCount), 1)
}

func (h *Holder) finishPreload() {
	if p := &h.preload; p.isRunning {
		p.isRunning = false
		p.deadline.Stop()
		h.Member.Join()
	}
}

func (h *Holder) startPreloadPass() {
	if p := &h.preload; !p.isRunning || p.passCount == maxPreloadPassCount || h.Member.HasLeft() {
		h.finishPreload()
		return
	}
	h.preload.passCount++
	h.Router.Revalidate(h.version, h.self.Position(), func(v *view.View, _ []identity.Endpoint) {
		if v != nil {
			h.Router.SyncNeighbors(h.version, v.Prefix, v.GetEndpoints())
		}
		// A source admits this server once it has probed back.
		h.Router.AfterFunc(h.Router.Network.RequestTimeout/2, func() {
			if v == nil {
				h.startPreloadPass()
			} else {
				h.pullFutureKeys(v)
			}
		})
	})
}

// pullFutureKeys pulls each key that this server would have in v from its nearest
// replica, since a download takes a round trip for each page.
func (h *Holder) pullFutureKeys(v *view.View) {
	replicas := h.listReplicas(v, keyspace.NewReplicaKeys(h.self.Position(), v.GetPositions()).Intersect(v.Prefix.Set()))
	getRoundTrip := func(n neighbor) time.Duration {
		roundTrip, _ := h.Router.EstimateRoundTrip(n.endpoint)
		return roundTrip
	}
	if h.preload.passCount == 1 { // the others are random, in case the nearest lacks records
		slices.SortStableFunc(replicas, func(a, b neighbor) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
	}
	sources, _ := selectSample(replicas, 1)
	var assigned keyspace.Set
	pulledCount, hasFailed := 0, false
	host.ForEach(len(sources), repairConcurrency, func(index int, finish func()) {
		keys := sources[index].keys.Subtract(assigned)
		assigned = assigned.Union(keys)
		h.newPullSession(wire.PurposePreload, sources[index].endpoint, keys).start(func(result outcome) {
			pulledCount, hasFailed = pulledCount+result.pulledCount, hasFailed || result.err != nil
			finish()
		})
	}, func() {
		// A pass leaves behind the writes that arrive during it.
		switch p := &h.preload; {
		case hasFailed:
			h.startPreloadPass()
		case pulledCount >= minPreloadCount && (p.pulledCount == 0 || pulledCount < p.pulledCount/4):
			p.pulledCount = pulledCount
			h.startPreloadPass()
		default:
			h.finishPreload()
		}
	})
}
