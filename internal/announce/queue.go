package announce

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
)

// No announce starts while this many, or this many ids, are in flight.
const (
	maxAnnounceCount  = 64
	maxRunningIDCount = 4 * MaxCallSize
)

// MaxWaitingIDCount bounds the memory of calls that wait, cancelled ones included.
const MaxWaitingIDCount = 16 * MaxCallSize

// ErrQueueFull refuses a call, which has then changed nothing.
var ErrQueueFull = fmt.Errorf("%w: %d ids wait to be announced; retry later, or stream the ids", flow.ErrQueueFull, MaxWaitingIDCount)

// call is one Provide.
type call struct {
	multihashes [][]byte
	timeout     time.Duration
	// arrivalTime is an uptime.
	arrivalTime time.Duration
	done        func([]Result, error)
	// withdrawals start the catalog edits that must follow the edit of this call.
	withdrawals []func()
}

// queue holds the calls that wait for an announce to end. They are then
// announced together, so the cost per id falls as the load rises.
type queue struct {
	calls                        []call
	runningCount, runningIDCount int
	// waitingIDCount also has the unfinished calls that removeWaitingCalls has removed.
	waitingIDCount int
	// abandonedIDCount weighs the waiting withdrawals whose callers have left.
	abandonedIDCount int
	// progressTime is the uptime at which a write last ended with a confirmed record.
	progressTime time.Duration
	// timer runs expireWaitingCalls.
	timer *host.Timer
}

// popCalls removes the first count calls, in a time that does not depend on the others.
func (q *queue) popCalls(count int) []call {
	calls := slices.Clone(q.calls[:count])
	clear(q.calls[:count]) // the array outlives them
	if q.calls = q.calls[count:]; len(q.calls) == 0 {
		q.calls = nil
	}
	return calls
}

// findLastCall returns the last waiting call that has one of multihashes, or nil.
func (q *queue) findLastCall(multihashes [][]byte) *call {
	if len(q.calls) == 0 {
		return nil
	}
	var list multihashList
	list.addAll(multihashes)
	for index, c := range slices.Backward(q.calls) {
		for _, multihash := range c.multihashes {
			if _, exists := list.indexes[string(multihash)]; exists {
				return &q.calls[index]
			}
		}
	}
	return nil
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

func (l *multihashList) addAll(multihashes [][]byte) {
	for _, multihash := range multihashes {
		l.add(multihash)
	}
}

func (p *Provider) startWaitingCalls() {
	for q := &p.queue; q.runningCount < maxAnnounceCount && q.runningIDCount < maxRunningIDCount && len(q.calls) > 0; {
		var list multihashList
		var withdrawals []func()
		count := 0
		// A call with withdrawals ends the batch, so that they do not undo later calls.
		for ; len(withdrawals) == 0 && count < len(q.calls) && q.calls[count].timeout == q.calls[0].timeout && len(list.items)+len(q.calls[count].multihashes) <= MaxCallSize; count++ {
			withdrawals = q.calls[count].withdrawals
			q.waitingIDCount -= len(q.calls[count].multihashes)
			list.addAll(q.calls[count].multihashes)
		}
		calls := q.popCalls(count)
		q.runningCount, q.runningIDCount = q.runningCount+1, q.runningIDCount+len(list.items)
		p.announceCalls(calls, list, func() {
			q.runningCount, q.runningIDCount = q.runningCount-1, q.runningIDCount-len(list.items)
			p.startWaitingCalls()
		})
		for _, withdraw := range withdrawals {
			withdraw()
		}
	}
}

// announceCalls announces list, the ids of calls. release runs when they no longer use the network.
func (p *Provider) announceCalls(calls []call, list multihashList, release func()) {
	p.saveCalls(calls, list, release, func(b batch, report func([]Result)) {
		p.announceBatch(b, writeOptions{timeout: calls[0].timeout}, report, release)
	})
}

// saveCalls adds list, the ids of calls, to the catalog. Then it runs send, which must
// report one result for each item, or else onFailure.
func (p *Provider) saveCalls(calls []call, list multihashList, onFailure func(), send func(b batch, report func([]Result))) {
	var b batch
	pending := p.beginAddition(len(list.items))
	report := func(results []Result) {
		var failed []uint64
		for i, item := range b.items {
			if !results[i].IsStored {
				failed = append(failed, item.Serial)
			}
		}
		p.addFailedSerials(failed)
		p.endSending(pending)
		for _, c := range calls {
			callResults := make([]Result, len(c.multihashes))
			for i, multihash := range c.multihashes {
				callResults[i] = results[list.indexes[string(multihash)]]
			}
			c.done(callResults, nil)
		}
	}
	p.editCatalog(func(e *edit) error {
		serials, _, err := p.addItems(e, list.items)
		if err == nil {
			b, err = p.leaseItems(e, list.items, serials, false)
		}
		return err
	}, func(err error) {
		if err == nil {
			p.takeOverRetries(pending, b.items)
			send(b, report)
			return
		}
		p.addFailed(*pending)
		p.endSending(pending)
		onFailure()
		for _, c := range calls {
			c.done(nil, fmt.Errorf("add to the catalog: %w", err))
		}
	})
}
