package announce

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
)

const (
	// maxAnnounceCount bounds the announces in flight.
	maxAnnounceCount = 64
	// maxRetryCount bounds the unconfirmed ids in memory. Beyond it, the whole
	// catalog is renewed instead.
	maxRetryCount = 1 << 16
)

// call is one Provide.
type call struct {
	multihashes [][]byte
	timeout     time.Duration
	done        func([]Result, error)
}

// queue holds the calls that wait for an announce to end. They are then
// announced together, so the cost per id falls as the load rises.
type queue struct {
	calls        []call
	runningCount int
}

// multihashList is distinct multihashes in order of arrival.
type multihashList struct {
	items   [][]byte
	indexes map[string]int
}

func (l *multihashList) add(multihash []byte) {
	if _, exists := l.indexes[string(multihash)]; !exists {
		if l.indexes == nil {
			l.indexes = map[string]int{}
		}
		l.indexes[string(multihash)], l.items = len(l.items), append(l.items, multihash)
	}
}

func (p *Provider) startWaitingCalls() {
	for q := &p.queue; q.runningCount < maxAnnounceCount && len(q.calls) > 0; {
		var list multihashList
		count := 0
		for ; count < len(q.calls) && q.calls[count].timeout == q.calls[0].timeout && len(list.items)+len(q.calls[count].multihashes) <= MaxCallSize; count++ {
			for _, multihash := range q.calls[count].multihashes {
				list.add(multihash)
			}
		}
		calls := q.calls[:count:count]
		q.calls = append([]call(nil), q.calls[count:]...)
		q.runningCount++
		p.announceCalls(calls, list)
	}
}

func (p *Provider) announceCalls(calls []call, list multihashList) {
	a := &announcement{provider: p, timeout: calls[0].timeout}
	a.release = func() {
		p.queue.runningCount--
		p.startWaitingCalls()
	}
	a.done = func() {
		p.scheduleRenewal(p.addRetries(a.getUnconfirmed()), p.Router.Uptime()-a.startTime)
		for _, c := range calls {
			results := make([]Result, len(c.multihashes))
			for i, multihash := range c.multihashes {
				results[i] = a.getResult(list.indexes[string(multihash)])
			}
			c.done(results, nil)
		}
	}
	p.editCatalog(func(now time.Time) (err error) {
		a.items, a.leases, err = p.leaseItems(list.items, true, now)
		return err
	}, func(err error) {
		if err == nil {
			a.start()
			return
		}
		a.release()
		for _, c := range calls {
			c.done(nil, fmt.Errorf("add to the catalog: %w", err))
		}
	})
}

// retries holds the ids whose last announce or renewal was not confirmed.
type retries struct {
	list      multihashList
	timer     *host.Timer
	delay     time.Duration
	isRunning bool
}

// addRetries reports whether there was room for multihashes.
func (p *Provider) addRetries(multihashes [][]byte) bool {
	r := &p.retries
	if len(r.list.items)+len(multihashes) > maxRetryCount {
		return false
	}
	for _, multihash := range multihashes {
		r.list.add(multihash)
	}
	if len(r.list.items) > 0 && !r.isRunning {
		r.timer.Schedule(p.jitterRetryDelay(r.delay))
	}
	return true
}

// startRetries announces the unconfirmed ids that have not been withdrawn.
func (p *Provider) startRetries() {
	r, multihashes := &p.retries, p.retries.list.items
	r.isRunning, r.list = true, multihashList{}
	finish := func(unconfirmed [][]byte) {
		r.isRunning, r.delay = false, p.backOff(r.delay, len(unconfirmed) == 0)
		if !p.addRetries(unconfirmed) {
			p.scheduleRenewal(false, 0)
		}
	}
	a := &announcement{provider: p, timeout: DefaultTimeout, isRenewal: true, release: func() {}}
	a.done = func() { finish(a.getUnconfirmed()) }
	p.editCatalog(func(now time.Time) (err error) {
		a.items, a.leases, err = p.leaseItems(multihashes, false, now)
		return err
	}, func(err error) {
		switch {
		case err != nil:
			p.Logger.Error("cannot sign leases for unconfirmed records", "error", err)
			finish(multihashes)
		case len(a.items) == 0:
			finish(nil)
		default:
			a.start()
		}
	})
}

// backOff returns the delay before the next retry, and warns of a failure.
func (p *Provider) backOff(delay time.Duration, isConfirmed bool) time.Duration {
	if isConfirmed {
		return 0
	}
	p.Logger.Warn("some records were not renewed; retrying before they expire", "provided_count", p.Catalog.GetCount())
	return min(2*max(delay, p.Router.Network.ProbeInterval), p.Router.Network.ReannounceInterval)
}

func (p *Provider) jitterRetryDelay(delay time.Duration) time.Duration {
	network := p.Router.Network
	return host.Jitter(p.Router, min(max(delay, network.ProbeInterval), network.ReannounceInterval/retryDivisor))
}
