package replica

import "time"

// indexPollInterval is how soon waiting work notices that the store has its index.
const indexPollInterval = 50 * time.Millisecond

// RunWhenIndexed runs handle now, or once the store has built its index. A request that waited in the store
// instead would occupy a worker that the other keyspace needs, and its wait would be charged to the budget.
func (rp *Replica) RunWhenIndexed(handle func()) {
	if !rp.Records.IsIndexPending() {
		handle()
		return
	}
	rp.Router.AfterFunc(indexPollInterval, func() { rp.RunWhenIndexed(handle) })
}
