package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// withdrawalPageSize serials fit the leases of one Extend, however scattered they are.
	withdrawalPageSize = 1 << 15
	// minPassInterval lets a series of calls share signatures and requests. The first is sent at once.
	minPassInterval = time.Second
	// maxPassDelay hides a record within a minute of the end of a split.
	maxPassDelay = 16 * time.Second
	// passDelayPerFailure adds to that delay, so that the retries of many ids do not fill a link.
	passDelayPerFailure = time.Millisecond
)

// withdrawalQueue sends the pending withdrawals that one keyspace has yet to confirm. The first attempt
// of an urgent one waits for no other withdrawal, and its retries wait only for other urgent ones.
type withdrawalQueue struct {
	provider *Provider
	version  keyspace.Version
	// hasSkipped means that the queue has dropped a pending withdrawal which version did not need at that time.
	hasSkipped bool

	// isUrgent has the serials that bulk skips. Each is in unsent, in failed or in a running page.
	isUrgent map[uint64]bool
	// unsent and failed have up to about a page each. Further urgent withdrawals are left to bulk.
	unsent, failed []uint64
	unsentTimer    *host.Timer
	// nextUnsentTime is the earliest uptime for the next page of unsent, and firstAttemptCount the running ones.
	nextUnsentTime    time.Duration
	firstAttemptCount int
	// retries sends failed, and bulk the rest of the catalog's table.
	retries, bulk withdrawalLane
}

func (q *withdrawalQueue) start(p *Provider, version keyspace.Version) {
	*q = withdrawalQueue{provider: p, version: version, isUrgent: map[uint64]bool{}, unsentTimer: host.NewTimer(p.Router, q.sendUnsent)}
	q.retries.start(p, q.sendFailed)
	q.bulk.start(p, func(done func()) { q.sendBulk(0, done) })
}

func (q *withdrawalQueue) isSending() bool {
	return len(q.unsent) > 0 || q.firstAttemptCount > 0 || q.retries.isRunning || q.bulk.isRunning || q.bulk.needsPass
}

func (q *withdrawalQueue) isEmpty() bool {
	return len(q.isUrgent) == 0 && !q.bulk.isRunning && !q.bulk.needsPass && q.bulk.failedCount == 0
}

// add takes count new withdrawals. rows may lack some, which are then left to bulk.
func (q *withdrawalQueue) add(count int, rows []store.PendingWithdrawal) {
	if len(rows) < max(count, 1) {
		q.bulk.requestPass()
	}
	for _, row := range rows {
		q.addRow(row)
	}
}

// resumeSkipped follows a page of another keyspace that has left a withdrawal pending for this one.
// Unless that page has confirmed some, the pass follows a backoff, so that two failing queues cannot restart each other at once.
func (q *withdrawalQueue) resumeSkipped(hasProgress bool) {
	if !q.hasSkipped {
		return
	}
	if q.hasSkipped = false; hasProgress {
		q.bulk.requestPass()
	} else {
		q.bulk.addFailures(1)
	}
}

func (q *withdrawalQueue) addRow(row store.PendingWithdrawal) {
	switch {
	case q.isUrgent[row.Serial]:
	case !row.IsUrgent || len(q.unsent) == withdrawalPageSize:
		q.bulk.requestPass()
	default:
		q.isUrgent[row.Serial], q.unsent = true, append(q.unsent, row.Serial)
		q.unsentTimer.Schedule(max(q.nextUnsentTime-q.provider.Router.Uptime(), 0))
	}
}

func (q *withdrawalQueue) sendUnsent() {
	serials := q.unsent
	q.unsent, q.nextUnsentTime = nil, q.provider.Router.Uptime()+minPassInterval
	q.firstAttemptCount++
	q.sendUrgent(serials, func() {
		q.firstAttemptCount--
		q.provider.withdrawals.resetIfEmpty()
	})
}

func (q *withdrawalQueue) sendFailed(done func()) {
	serials := q.failed
	q.failed = nil
	q.sendUrgent(serials, done)
}

// sendUrgent makes one attempt for those of serials that are pending.
func (q *withdrawalQueue) sendUrgent(serials []uint64, done func()) {
	finish := func(failed []uint64) {
		for _, serial := range serials {
			delete(q.isUrgent, serial)
		}
		count := min(len(failed), withdrawalPageSize-len(q.failed))
		for _, serial := range failed[:count] {
			q.isUrgent[serial], q.failed = true, append(q.failed, serial)
		}
		q.retries.addFailures(count)
		q.bulk.addFailures(len(failed) - count)
		done()
	}
	q.loadPage(func() ([]store.PendingWithdrawal, error) { return q.provider.Catalog.GetPendingWithdrawals(serials) }, func(pending []store.PendingWithdrawal, canSend bool) {
		if canSend {
			newWithdrawalPage(q.provider, q.version, pending).send(finish)
		} else {
			finish(serials)
		}
	})
}

// sendBulk continues a pass over the table at minSerial.
func (q *withdrawalQueue) sendBulk(minSerial uint64, done func()) {
	q.loadPage(func() ([]store.PendingWithdrawal, error) {
		return q.provider.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize)
	}, func(pending []store.PendingWithdrawal, canSend bool) {
		if !canSend {
			q.bulk.addFailures(1)
		}
		if !canSend || len(pending) == 0 {
			done()
			return
		}
		nextSerial := pending[len(pending)-1].Serial + 1
		pending = slices.DeleteFunc(pending, func(row store.PendingWithdrawal) bool { return q.isUrgent[row.Serial] })
		newWithdrawalPage(q.provider, q.version, pending).send(func(failed []uint64) {
			q.bulk.addFailures(len(failed))
			q.sendBulk(nextSerial, done)
		})
	})
}

// loadPage offloads read. canSend is false after an error, and if there are withdrawals while the peer is offline.
func (q *withdrawalQueue) loadPage(read func() ([]store.PendingWithdrawal, error), done func(pending []store.PendingWithdrawal, canSend bool)) {
	p := q.provider
	var pending []store.PendingWithdrawal
	var err error
	p.offloadCatalog(func() { pending, err = read() }, func() {
		if err != nil {
			p.reportCatalogError("cannot read the pending withdrawals", err)
		}
		// One unanswered query makes an idle peer count as cut off, so only a lasting silence postpones the page.
		done(pending, err == nil && (len(pending) == 0 || !p.observeConnection() || p.Router.IsConnected()))
	})
}

// withdrawalLane runs one pass at a time, and repeats it with a backoff while withdrawals fail.
type withdrawalLane struct {
	provider *Provider
	runPass  func(done func())
	timer    *host.Timer
	// isRunning means that a pass is under way, and needsPass that another must follow without a backoff.
	isRunning, needsPass bool
	// nextPassTime is the earliest uptime for the next pass.
	nextPassTime time.Duration
	// failedCount is the withdrawals that have failed since the start of the last pass, and failureCount the passes in a row that left some.
	failedCount, failureCount int
}

func (l *withdrawalLane) start(p *Provider, runPass func(done func())) {
	*l = withdrawalLane{provider: p, runPass: runPass, timer: host.NewTimer(p.Router, l.startPass)}
}

func (l *withdrawalLane) requestPass() {
	l.needsPass = true
	l.timer.Schedule(max(l.nextPassTime-l.provider.Router.Uptime(), 0))
}

// addFailures makes a later pass retry count withdrawals.
func (l *withdrawalLane) addFailures(count int) {
	if l.failedCount += count; count > 0 && !l.isRunning {
		l.scheduleRetry()
	}
}

func (l *withdrawalLane) scheduleRetry() {
	router := l.provider.Router
	maxDelay := max(min(maxPassDelay, router.Network.ReannounceInterval/retryDivisor), minPassInterval)
	l.timer.Schedule(host.Jitter(router, flow.GetBackoff(minPassInterval, maxDelay, l.failureCount)) + time.Duration(l.failedCount)*passDelayPerFailure)
}

func (l *withdrawalLane) startPass() {
	if !l.isRunning {
		l.isRunning, l.needsPass, l.failedCount, l.nextPassTime = true, false, 0, l.provider.Router.Uptime()+minPassInterval
		l.runPass(l.finishPass)
	}
}

func (l *withdrawalLane) finishPass() {
	switch l.isRunning = false; {
	case l.needsPass:
		l.requestPass()
	case l.failedCount == 0:
		l.failureCount = 0
		l.provider.withdrawals.resetIfEmpty()
	default:
		l.scheduleRetry()
		l.failureCount++
	}
}
