package announce

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// maxListedCount bounds the unconfirmed ids in memory.
	maxListedCount = 1 << 16
	// retryDivisor bounds the wait before a retry, as a part of the interval.
	retryDivisor = 16
	// minRetryDivisor gives the wait just before an expiry, as a part of the request timeout.
	minRetryDivisor = 4
	// uncertaintyDivisor bounds how much earlier than a lease its schedule has it expire, as a part of the interval.
	uncertaintyDivisor = 16
)

// backlog holds the ids whose last announce or renewal was not confirmed.
type backlog struct {
	list multihashList
	// expiries has the last confirmed expiry of each id in list, or 0.
	expiries []int64
	// listed describes list. unlisted describes ids that did not fit, or that are
	// from before a restart; a sweep finds them.
	listed, unlisted *pendingSet
	timer            *host.Timer
	// failureCount is the latest retries in a row that left ids unconfirmed.
	failureCount int
	// isRunning means that a retry is scheduled for the uptime retryTime or, with isSending, under way.
	isRunning, isSending bool
	retryTime            time.Duration
	// wasOffline means that the peer has reached no server at some time since the last retry began.
	wasOffline bool
}

// addUnconfirmed schedules a retry of item, which was confirmed until expiry.
func (p *Provider) addUnconfirmed(item store.Provided, expiry int64) {
	b, set := &p.backlog, pendingSet{firstSerial: item.Serial, count: 1, expiry: expiry}
	if index, isListed := b.list.indexes[string(item.Multihash)]; isListed {
		b.expiries[index], set.count = getEarlier(b.expiries[index], expiry), 0
	} else if len(b.expiries) == maxListedCount {
		p.addUnlisted(set)
		return
	} else {
		b.list.add(append([]byte(nil), item.Multihash...)) // it may be a slice of a page
		b.expiries = append(b.expiries, expiry)
	}
	b.listed.merge(set)
	p.scheduleBacklog()
}

func (p *Provider) addUnlisted(set pendingSet) {
	p.backlog.unlisted.merge(set)
	p.scheduleBacklog()
}

// addCatalogToBacklog does not wait for the backoff of earlier failures.
func (p *Provider) addCatalogToBacklog() {
	b, count := &p.backlog, p.Catalog.GetCount()
	if count == 0 {
		return
	}
	b.failureCount, p.watermark = 0, 0
	if b.isSending {
		b.failureCount = -1 // the end of that retry counts one
	}
	b.retryTime = min(b.retryTime, p.Router.Uptime()+p.Router.Network.ProbeInterval)
	p.addUnlisted(pendingSet{firstSerial: 1, count: count})
	p.retryAllLeases()
}

func (p *Provider) scheduleBacklog() {
	b, network := &p.backlog, p.Router.Network
	if b.listed.count+b.unlisted.count >= minDeferredCount { // or a page that comes before the retry would send them
		p.markSending(b.listed)
		p.markSending(b.unlisted)
	}
	if !b.isRunning && (b.listed.firstSerial != 0 || b.unlisted.firstSerial != 0) {
		b.isRunning = true
		b.retryTime = p.Router.Uptime() + host.Jitter(p.Router, flow.GetBackoff(network.ProbeInterval, network.ReannounceInterval/retryDivisor, b.failureCount))
		b.timer.Schedule(0)
		p.scheduleSave()
	}
}

// observeConnection reports whether the peer reaches no server, and notes that in the backlog.
func (p *Provider) observeConnection() (isOffline bool) {
	isOffline = !p.Router.IsConnected() || p.Router.IsCutOff()
	p.backlog.wasOffline = p.backlog.wasOffline || isOffline
	return isOffline
}

// getMaxDelay returns the longest wait from now that the expiries in the backlog allow. They are
// lower bounds, so the wait stays short until the records have certainly lapsed.
func (b *backlog) getMaxDelay(network *config.Network, now time.Time) time.Duration {
	delay := time.Duration(math.MaxInt64)
	limit := func(expiry int64, uncertainty time.Duration) {
		switch remaining := time.UnixMilli(expiry).Sub(now); {
		case expiry == 0:
		case remaining > 0:
			delay = min(delay, max(remaining/2, network.RequestTimeout/minRetryDivisor))
		case remaining > -uncertainty:
			delay = min(delay, network.RequestTimeout)
		}
	}
	for _, expiry := range b.expiries {
		limit(expiry, network.ReannounceInterval/uncertaintyDivisor)
	}
	limit(b.unlisted.expiry, network.ReannounceInterval+network.ReannounceInterval/uncertaintyDivisor)
	return delay
}

// checkBacklog starts the retry when its backoff ends, when the peer reaches servers
// again, or after half of the time to an expiry, whichever is first.
func (p *Provider) checkBacklog() {
	b, network, uptime := &p.backlog, p.Router.Network, p.Router.Uptime()
	b.retryTime = uptime + min(b.retryTime-uptime, b.getMaxDelay(network, p.getNow()))
	if !p.observeConnection() && b.wasOffline {
		b.retryTime, b.failureCount = uptime, 0
	}
	if delay := b.retryTime - uptime; delay > 0 {
		b.timer.Schedule(min(delay, network.ProbeInterval))
	} else {
		p.startBacklog()
	}
}

// startBacklog announces the unconfirmed ids that have not been withdrawn.
func (p *Provider) startBacklog() {
	b := &p.backlog
	multihashes, expiries, listed, unlisted := b.list.items, b.expiries, b.listed, b.unlisted
	b.list, b.expiries, b.listed, b.unlisted = multihashList{}, nil, p.track(pendingSet{}), p.track(pendingSet{})
	b.isSending, b.wasOffline = true, false
	p.markSending(listed)
	p.markSending(unlisted)
	finish := func() {
		p.untrack(listed)
		p.untrack(unlisted)
		if count := b.listed.count + b.unlisted.count; count == 0 {
			b.failureCount = 0
		} else {
			b.failureCount++
			p.Logger.Warn("some records were not renewed; retrying before they expire", "unconfirmed_count", count, "provided_count", p.Catalog.GetCount())
		}
		b.isRunning, b.isSending = false, false
		p.scheduleBacklog()
	}
	if unlisted.firstSerial == 0 {
		options := writeOptions{isRenewal: len(multihashes) > writer.MaxBlindRepeatCount, timeout: p.getRetryTimeout()}
		p.announceProvided(multihashes, options, func(index int, item store.Provided, result Result) {
			if !result.IsStored {
				p.addUnconfirmed(item, expiries[index])
			}
		}, func(err error) {
			if err != nil {
				p.reportCatalogError("cannot sign leases for unconfirmed records", err)
				p.addUnlisted(*listed)
			}
			finish()
		})
		return
	}
	total := *unlisted
	total.merge(*listed)
	p.startRetrySweep(total, finish)
}
