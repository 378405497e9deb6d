package runner

import (
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// usageInterval is the time between the usage samples of a machine.
const usageInterval = 10 * time.Second

// sampleUsage records what the nodes of this machine have used so far. The last
// sample has the digest of the plan.
func (r *runner) sampleUsage(isLast bool, done func()) {
	usage := &history.Usage{ReadyTime: r.readyTime, IsLast: isLast}
	if share := r.options.Share; share != nil {
		if usage.Machine = share.Index; isLast {
			usage.PlanDigest = r.lockstep.plan.Sum64()
		}
	}
	for _, s := range r.population.localSlots[""] {
		if s.node.isRunning {
			usage.PeerCount++
		}
	}
	r.world.GetCost(func(cost world.Cost, err error) {
		if !r.failOnError("read the cost", err) {
			usage.SentBytes, usage.CPUTime, usage.ResidentBytes, r.cost = cost.ByteCount, cost.CPUTime, cost.ResidentBytes, cost
			usage.UsageShares, usage.Calls, usage.Host = cost.UsageShares, cost.Calls, cost.Host
			r.record(history.Event{Usage: usage})
			done()
		}
	})
}
