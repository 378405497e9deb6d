package runner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// readyLeaseCount is the default ready_timeout, in membership leases.
const readyLeaseCount = 40

// startWarmUp starts all nodes, reaches the starting phase, and starts the load.
func (r *runner) startWarmUp() {
	coordinators := slices.Clone(r.population.nodes)
	r.addCohorts()
	// Old peers start first, so that no partial population opens a gate.
	slots := drawSubset(r.random, slices.Clone(r.population.slots), len(r.population.slots))
	slices.SortStableFunc(slots, func(a, b *slot) int { return cmp.Compare(a.version, b.version) })
	r.recordAdoption()
	plantings := r.planPreload()
	r.reportProgress("starting %d coordinators and %d peers", len(coordinators), len(slots))
	spread(r, coordinators, 0, r.startNew, func() {
		r.startMonitor()
		r.startProbes()
		if r.options.RecordsProgress {
			r.startProgressPolling()
		}
		r.repeat(usageInterval, func() { r.sampleUsage(false, func() {}) })
		spread(r, slots, r.scenario.JoinDuration.Get(), func(s *slot, finish func()) { r.startNew(s.node, finish) }, func() {
			r.reportProgress("all peers have started")
			if r.lockstep == nil {
				r.waitUntilReady(func() { r.preloadStores(plantings, func() { r.waitForStartPhase(r.startLoad) }) })
				return
			}
			r.waitUntilReady(func() { r.preloadStores(plantings, func() {}) })
			r.world.AfterFunc(r.getReadyTimeout(), r.startLoad)
		})
	})
}

func (r *runner) getReadyTimeout() time.Duration {
	return cmp.Or(r.scenario.ReadyTimeout.Get(), readyLeaseCount*r.parameters.MembershipLease)
}

func (r *runner) waitUntilReady(done func()) {
	var waiting []*node
	for _, s := range r.population.localSlots[""] {
		// Nobody can reach an outbound-only server, so it need never be ready.
		if s.node.role == config.RoleClient || !s.node.link.IsOutboundOnly {
			waiting = append(waiting, s.node)
		}
	}
	var lastStatus peer.Status
	isPolling := false
	r.waitUntil(r.getReadyTimeout(), func() bool {
		if isPolling {
			return false
		}
		var remaining []*node
		isPolling = len(waiting) > 0
		spread(r, waiting, 0, func(n *node, finish func()) {
			r.world.GetPeerStatus(n.id, func(status peer.Status, err error) {
				if r.failOnCallError(fmt.Sprintf("read the status of %s %d", n.role, n.id), err); !status.IsReady {
					remaining, lastStatus = append(remaining, n), status
				}
				finish()
			})
		}, func() { waiting, isPolling = remaining, false })
		return !isPolling
	}, func(isReady bool) {
		if isReady || len(waiting) == 0 {
			r.readyTime = r.getTime()
			done()
			return
		}
		last := waiting[len(waiting)-1]
		err := fmt.Errorf("%d peers are not ready after ready_timeout (%v); %s %d has the keyspaces %+v",
			len(waiting), r.getReadyTimeout(), last.role, last.id, lastStatus.Keyspaces)
		if r.lockstep == nil {
			r.failOnError("warm-up", err)
		} else { // the other machines go on
			r.addWarning("%v", err)
		}
	})
}

// waitForStartPhase lets the gates move the network, also if it starts held.
func (r *runner) waitForStartPhase(done func()) {
	phase := cmp.Or(r.scenario.StartPhase, history.ServeBoth)
	if phase == history.ServeBoth {
		done()
		return
	}
	if r.parameters.StartHeld {
		r.execute(scenario.ActionResume, func() {})
	}
	timeout := r.getReadyTimeout() + 4*r.parameters.Dwell
	if phase == history.NewOnly {
		timeout += r.parameters.GetTimestampBound()
	}
	if r.parameters.AwaitComplete && phase == history.NewOnly {
		timeout += 2 * r.parameters.GetHorizon()
	}
	r.waitUntil(timeout, func() bool { return r.monitor.hasReached(phase) }, func(isReached bool) {
		switch {
		case !isReached:
			r.failOnError("warm-up", fmt.Errorf("start_phase %s is not installed after %v; the next step is waiting for %s", phase, timeout, r.monitor.waitingFor))
		case r.parameters.StartHeld:
			r.execute(scenario.ActionHold, done)
		default:
			done()
		}
	})
}
