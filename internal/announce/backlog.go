package announce

import (
	"math"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// maxListedCount bounds the unconfirmed ids in memory.
	maxListedCount = 1 << 16
	// retryDivisor bounds the wait before a retry, as a part of the interval.
	retryDivisor = 16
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
	// isRunning means that a retry is scheduled or under way.
	isRunning bool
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

func (p *Provider) addCatalogToBacklog() {
	if count := p.Catalog.GetCount(); count > 0 {
		p.addUnlisted(pendingSet{firstSerial: 1, count: count})
	}
}

func (p *Provider) scheduleBacklog() {
	b, network := &p.backlog, p.Router.Network
	if !b.isRunning && (b.listed.firstSerial != 0 || b.unlisted.firstSerial != 0) {
		b.isRunning = true
		b.timer.Schedule(host.Jitter(p.Router, flow.GetBackoff(network.ProbeInterval, network.ReannounceInterval/retryDivisor, b.failureCount)))
		p.scheduleSave()
	}
}

// startBacklog announces the unconfirmed ids that have not been withdrawn.
func (p *Provider) startBacklog() {
	b := &p.backlog
	multihashes, expiries, listed, unlisted := b.list.items, b.expiries, b.listed, b.unlisted
	b.list, b.expiries, b.listed, b.unlisted = multihashList{}, nil, p.track(pendingSet{}), p.track(pendingSet{})
	finish := func() {
		p.untrack(listed)
		p.untrack(unlisted)
		if count := b.listed.count + b.unlisted.count; count == 0 {
			b.failureCount = 0
		} else {
			b.failureCount++
			p.Logger.Warn("some records were not renewed; retrying before they expire", "unconfirmed_count", count, "provided_count", p.Catalog.GetCount())
		}
		b.isRunning = false
		p.scheduleBacklog()
	}
	if unlisted.firstSerial == 0 {
		options := writeOptions{isRenewal: len(multihashes) > maxBlindRepeatCount, timeout: DefaultTimeout}
		p.announceProvided(multihashes, options, func(index int, item store.Provided, result Result) {
			if !result.IsStored {
				p.addUnconfirmed(item, expiries[index])
			}
		}, func(err error) {
			if err != nil {
				p.Logger.Error("cannot sign leases for unconfirmed records", "error", err)
				p.addUnlisted(*listed)
			}
			finish()
		})
		return
	}
	total := *unlisted
	total.merge(*listed)
	s := &sweep{provider: p, serials: record.SerialRange{First: total.firstSerial, Last: math.MaxUint64}, isRenewal: true, timeout: DefaultTimeout, confirmedExpiry: total.expiry}
	s.start(finish)
}
