package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// finalLeaseSender gives the ids of WithdrawAtExpiry one expiry in all keyspaces. Each has its own
// rotation, so a record would otherwise lapse in one before the expiry that a reader
// saw in the other. It sends no entry, so it publishes nothing that holders lack.
type finalLeaseSender struct {
	provider *Provider
	timer    *host.Timer
	// isRunning means that a pass over the withdrawn ids is under way, and needsPass that another must follow.
	isRunning, needsPass bool
	failureCount         int
}

// getFinalExpiry returns the expiry for ids that e withdraws, or 0 if they need none. It is
// at least that of their leases, unless those outlast the lifetime.
func (e *edit) getFinalExpiry() int64 {
	keyspaceCount := 0
	for _, s := range e.state.schedules {
		if s != nil {
			keyspaceCount++
		}
	}
	if keyspaceCount < 2 {
		return 0
	}
	return min(max(e.highestExpiry, e.latestPageExpiry), getExpiry(e.network, e.now))
}

// schedulePass waits, so that a series of withdrawals shares leases and requests.
func (s *finalLeaseSender) schedulePass() {
	s.needsPass = true
	s.timer.Schedule(s.provider.Router.Network.ProbeInterval)
}

func (s *finalLeaseSender) startPass() {
	if !s.isRunning {
		s.isRunning, s.needsPass = true, false
		s.sendFrom(0, 0, false)
	}
}

func (s *finalLeaseSender) finishPass(hasFailure bool) {
	network := s.provider.Router.Network
	if s.isRunning = false; s.needsPass {
		s.schedulePass()
	}
	if !hasFailure {
		s.failureCount = 0
		return
	}
	s.timer.Schedule(flow.GetBackoff(network.ProbeInterval, network.ReannounceInterval/retryDivisor, s.failureCount))
	s.failureCount++
}

// sendFrom continues a pass at the arguments of Catalog.ListWithdrawn.
func (s *finalLeaseSender) sendFrom(minExpiry int64, minSerial uint64, hasFailure bool) {
	p := s.provider
	var items []store.Provided
	var expiry int64
	var err error
	p.Router.Offload(func() { items, expiry, err = p.Catalog.ListWithdrawn(minExpiry, minSerial, maxPageSize) }, func() {
		if err != nil || len(items) == 0 || !p.Router.IsConnected() {
			s.finishPass(hasFailure || err != nil || len(items) > 0)
			return
		}
		versions, failed := p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).List(), serialSet{}
		if expiry <= p.getNow().UnixMilli() {
			versions = nil
		}
		host.ForEach(len(versions), 1, func(index int, finish func()) {
			s.sendItems(versions[index], slices.Clone(items), expiry, failed, finish)
		}, func() {
			count, nextSerial := len(items), items[len(items)-1].Serial+1
			items = slices.DeleteFunc(items, func(item store.Provided) bool { return failed.contains(item.Serial) })
			p.Router.Offload(func() { err = p.Catalog.DeleteWithdrawn(expiry, items) }, func() {
				s.sendFrom(expiry, nextSerial, hasFailure || err != nil || len(items) < count)
			})
		})
	})
}

// sendItems adds to failed the serials that must be sent again.
func (s *finalLeaseSender) sendItems(version keyspace.Version, items []store.Provided, expiry int64, failed serialSet, done func()) {
	visit := func(r []store.Provided, finish func()) { s.sendRegion(version, r, expiry, failed, finish) }
	isEnabled := func() bool { return s.provider.isWritten(version) }
	regionVisitor{s.provider, version, MaxCallSize, 1, isEnabled, visit}.start(items, func(err error) {
		if err != nil {
			failed.addItems(items)
		}
		done()
	})
}

func (s *finalLeaseSender) sendRegion(version keyspace.Version, items []store.Provided, expiry int64, failed serialSet, done func()) {
	p, b := s.provider, batch{items: items, replacementCount: maxLeaseReplacementCount}
	p.editCatalog(func(e *edit) error {
		age := time.Duration(getExpiry(e.network, e.now)-expiry) * time.Millisecond
		b.leases, b.leaseTime = e.signLeases(newSerialRanges(listSerials(items)), expiry), e.uptime-age
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) {
		if err != nil {
			failed.addItems(items)
			done()
			return
		}
		var placements []writer.Placement
		placements = p.write(version, b, p.newLeaseOptions(), func(bool) {
			for i, item := range items {
				if !p.isLeaseDelivered(version, placements[i]) && p.mayHaveCopies(version, item.Serial) {
					failed.add(item.Serial)
				}
			}
			done()
		})
	})
}
