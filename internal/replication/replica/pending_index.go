package replica

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// indexPollInterval is how soon waiting work notices that the store has its index.
const indexPollInterval = 50 * time.Millisecond

// RunWhenIndexed runs handle now, or once the store has built its index. A request that waited in the store
// instead would occupy a worker that the other keyspace needs, and its wait would be charged to the budget.
// It is refused once caller has timed out, or after a request timeout if that is unknown, which frees its share of the lane.
func (rp *Replica) RunWhenIndexed(caller host.Caller, send func(wire.Message), handle func()) {
	if !rp.Records.IsIndexPending() {
		handle()
		return
	}
	deadline := rp.Router.Uptime() + cmp.Or(caller.Timeout, rp.Router.Network.RequestTimeout)
	var poll func()
	poll = func() {
		switch {
		case rp.Router.Uptime() >= deadline:
			send(wire.NewFailure(wire.FailureBusy, "the store of keyspace %d is building its index", rp.Version))
		case rp.Records.IsIndexPending():
			rp.Router.AfterFunc(indexPollInterval, poll)
		default:
			handle()
		}
	}
	poll()
}
