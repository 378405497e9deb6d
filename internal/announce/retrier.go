package announce

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// maxListedCount bounds the ids that a retry reads by serial. More need a sweep, which reads the whole index.
	maxListedCount = 1 << 16
	// retryDivisor bounds the wait before a retry, as a part of the interval.
	retryDivisor = 16
	// minRetryDivisor gives the wait just before an expiry, as a part of the request timeout.
	minRetryDivisor = 4
	// uncertaintyDivisor bounds how much earlier than a lease its schedule has it expire, as a part of the interval.
	uncertaintyDivisor = 16
)

type retryState uint8

const (
	retryIdle retryState = iota
	// retryWaiting means that a retry is scheduled for retryTime.
	retryWaiting
	retrySending
)

// retrier sends the Failed and Deferred rows of the backlog, one retry at a time, the earliest deadline first.
type retrier struct {
	provider *Provider
	state    retryState
	timer    *host.Timer
	// retryTime is an uptime.
	retryTime time.Duration
	// failureCount is the latest retries in a row that left ids unconfirmed.
	failureCount int
	// wasOffline means that the peer has reached no server at some time since the last retry began.
	wasOffline bool
}

// schedule follows each change that can make a row due.
func (r *retrier) schedule() {
	p, network := r.provider, r.provider.Router.Network
	if r.state != retryIdle || len(p.backlog.ListDue()) == 0 {
		return
	}
	r.state, r.retryTime = retryWaiting, p.Router.Uptime()+host.Jitter(p.Router, flow.GetBackoff(network.ProbeInterval, network.ReannounceInterval/retryDivisor, r.failureCount))
	r.timer.Schedule(0)
	p.scheduleSave()
}

// resetBackoff makes the next retry start within a probe interval, or that long after the running one.
func (r *retrier) resetBackoff() {
	if r.failureCount = 0; r.state == retrySending {
		r.failureCount = -1 // the end of that retry counts one
	}
	r.retryTime = min(r.retryTime, r.provider.Router.Uptime()+r.provider.Router.Network.ProbeInterval)
}

// observeConnection reports whether the peer reaches no server, and notes that for the retrier.
func (p *Provider) observeConnection() (isOffline bool) {
	isOffline = !p.Router.IsConnected() || p.Router.IsCutOff()
	p.retrier.wasOffline = p.retrier.wasOffline || isOffline
	return isOffline
}

// getMaxDelay returns the longest wait that the expiries of the rows allow. They are
// lower bounds, so the wait stays short until the records have certainly lapsed.
func (r *retrier) getMaxDelay() time.Duration {
	p, network, delay := r.provider, r.provider.Router.Network, time.Duration(math.MaxInt64)
	now := p.getNow()
	for _, row := range p.backlog.ListDue() {
		switch remaining := time.UnixMilli(row.Expiry).Sub(now); {
		case row.Expiry == 0:
		case remaining > 0:
			delay = min(delay, max(remaining/2, network.RequestTimeout/minRetryDivisor))
		case now.Sub(time.UnixMilli(row.LastExpiry)) < network.ReannounceInterval/uncertaintyDivisor:
			delay = min(delay, network.RequestTimeout)
		}
	}
	return delay
}

// checkTime starts the retry when its backoff ends, when the peer reaches servers
// again, or after half of the time to an expiry, whichever is first.
func (r *retrier) checkTime() {
	p, uptime := r.provider, r.provider.Router.Uptime()
	r.retryTime = uptime + min(r.retryTime-uptime, r.getMaxDelay())
	if !p.observeConnection() && r.wasOffline {
		r.retryTime, r.failureCount = uptime, 0
	}
	if delay := r.retryTime - uptime; delay > 0 {
		r.timer.Schedule(min(delay, p.Router.Network.ProbeInterval))
	} else {
		r.startRetry()
	}
}

// startRetry announces the ids of the due rows that have not been withdrawn.
func (r *retrier) startRetry() {
	p := r.provider
	r.state, r.wasOffline = retrySending, false
	var pageRows, serialRows []*backlog.Row
	for _, row := range p.backlog.ListDue() {
		if row.State = backlog.Sending; row.Keyspace == backlog.AllKeyspaces {
			serialRows = append(serialRows, row)
		} else {
			pageRows = append(pageRows, row)
		}
	}
	host.ForEach(len(pageRows), writer.RegionConcurrency, func(index int, finish func()) {
		row := pageRows[index]
		(&sweep{provider: p, area: row.Area, isBackground: isFirstAnnounce(row), timeout: p.getRetryTimeout()}).startPass(row.Keyspace, true, func() {
			if !p.isRequired(row.Keyspace) {
				p.cancelRetry(row)
			}
			p.endSending(row)
			finish()
		})
	}, func() {
		r.sendSerialRows(serialRows, func() {
			for _, row := range serialRows {
				p.endSending(row)
			}
			r.finishRetry()
		})
	})
}

func (r *retrier) finishRetry() {
	p := r.provider
	if failed := p.backlog.Sum(backlog.Failed, wholeCatalog); failed.State == 0 {
		r.failureCount = 0
	} else {
		r.failureCount++
		p.Logger.Warn("some records were not renewed; retrying before they expire", "unconfirmed_count", failed.Count, "provided_count", p.Catalog.GetCount())
	}
	r.state = retryIdle
	r.schedule()
}

// sendSerialRows announces rows in all keyspaces. It reads few ids by serial, which needs neither an index nor other ids' conversions.
func (r *retrier) sendSerialRows(rows []*backlog.Row, done func()) {
	if len(rows) == 0 {
		done()
		return
	}
	p, sum, serialCount := r.provider, *rows[0], uint64(0)
	ranges := make([]record.SerialRange, len(rows))
	for i, row := range rows {
		if ranges[i] = row.Serials; i > 0 {
			sum.Merge(row)
		}
		serialCount += min(row.Serials.Last-row.Serials.First, maxListedCount) + 1
	}
	if serialCount > maxListedCount || sum.Expiry != 0 {
		(&sweep{provider: p, area: sum.Area, isRenewal: true, isBackground: isFirstAnnounce(&sum), timeout: p.getRetryTimeout()}).start(done)
		return
	}
	finish := func(err error) {
		if err != nil {
			p.reportCatalogError("cannot sign leases for unconfirmed records", err)
			for _, row := range rows {
				p.addFailed(*row)
			}
		}
		done()
	}
	var list multihashList
	var err error
	p.offloadCatalog(func() {
		err = p.Catalog.ScanItems(ranges, func(item store.Provided) { list.add(item.Multihash) })
	}, func() {
		if err != nil {
			finish(err)
			return
		}
		options := writeOptions{mode: writer.SelectMode(len(list.items) > writer.MaxBlindRepeatCount), isBackground: true, timeout: p.getRetryTimeout()}
		p.announceAndRetry(list.items, options, func(store.Provided, Result) {}, finish)
	})
}

// announceAndRetry is announceProvided that adds the unconfirmed ids to the backlog.
func (p *Provider) announceAndRetry(multihashes [][]byte, options writeOptions, visit func(store.Provided, Result), done func(error)) {
	var failed []uint64
	p.announceProvided(multihashes, options, func(_ int, item store.Provided, result Result) {
		if visit(item, result); !result.IsStored {
			failed = append(failed, item.Serial)
		}
	}, func(err error) {
		p.addFailedSerials(failed)
		done(err)
	})
}
