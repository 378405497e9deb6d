package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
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

// withdrawalSender sends the catalog's pending withdrawals until they have ended. The first attempt of an
// urgent one waits for no other withdrawal, and its retries wait only for other urgent ones.
type withdrawalSender struct {
	provider *Provider
	// pendingCount is the pending withdrawals. minNextSerial is at most the NextSerial of each that has one, or 0.
	pendingCount  int
	minNextSerial uint64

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
	// overtakenRows has the Sending rows at the last withdrawal at expiry.
	overtakenRows []*backlog.Row
	// entryCount is the ids of the running calls of sendWithdrawnEntries.
	entryCount int
}

// IsSendingWithdrawals reports whether some withdrawal has yet to end its first attempt, or a retry is under way.
func (p *Provider) IsSendingWithdrawals() bool {
	s := &p.withdrawals
	return len(s.unsent) > 0 || s.firstAttemptCount > 0 || s.entryCount > 0 || s.retries.isRunning || s.bulk.isRunning || s.bulk.needsPass
}

// start resumes the withdrawals of earlier runs. It blocks.
func (s *withdrawalSender) start(p *Provider) error {
	*s = withdrawalSender{provider: p, isUrgent: map[uint64]bool{}, unsentTimer: host.NewTimer(p.Router, s.sendUnsent)}
	s.retries.start(s, s.sendFailed)
	s.bulk.start(s, func(done func()) { s.sendBulk(0, done) })
	for minSerial := uint64(0); ; {
		page, err := p.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize)
		if len(page) == 0 || err != nil {
			return err
		}
		s.add(len(page), backlog.AllSerials.First, page)
		minSerial = page[len(page)-1].Serial + 1
	}
}

// add follows the addition of count pending withdrawals with nextSerial. rows may lack some, which are then left to bulk.
func (s *withdrawalSender) add(count int, nextSerial uint64, rows []store.PendingWithdrawal) {
	s.pendingCount, s.minNextSerial = s.pendingCount+count, backlog.GetEarlier(s.minNextSerial, nextSerial)
	if len(rows) < max(count, 1) {
		s.bulk.requestPass()
	}
	for _, row := range rows {
		s.addRow(row)
	}
}

func (s *withdrawalSender) addRow(row store.PendingWithdrawal) {
	switch {
	case s.isUrgent[row.Serial]:
	case !row.IsUrgent || len(s.unsent) == withdrawalPageSize:
		s.bulk.requestPass()
	default:
		s.isUrgent[row.Serial], s.unsent = true, append(s.unsent, row.Serial)
		s.unsentTimer.Schedule(max(s.nextUnsentTime-s.provider.Router.Uptime(), 0))
	}
}

// mayCoverEarlierClaims reports whether a pending withdrawal may yet hide the earlier claims for the id of serial.
func (s *withdrawalSender) mayCoverEarlierClaims(serial uint64) bool {
	return s.minNextSerial != 0 && serial >= s.minNextSerial
}

// resetIfEmpty corrects pendingCount after edits that have failed but proved durable.
func (s *withdrawalSender) resetIfEmpty() {
	if len(s.isUrgent) == 0 && !s.bulk.isRunning && !s.bulk.needsPass && s.bulk.failedCount == 0 {
		s.pendingCount, s.minNextSerial = 0, 0
	}
}

func (s *withdrawalSender) sendUnsent() {
	serials := s.unsent
	s.unsent, s.nextUnsentTime = nil, s.provider.Router.Uptime()+minPassInterval
	s.firstAttemptCount++
	s.sendUrgent(serials, func() {
		s.firstAttemptCount--
		s.resetIfEmpty()
	})
}

func (s *withdrawalSender) sendFailed(done func()) {
	serials := s.failed
	s.failed = nil
	s.sendUrgent(serials, done)
}

// sendUrgent makes one attempt for those of serials that are pending.
func (s *withdrawalSender) sendUrgent(serials []uint64, done func()) {
	finish := func(failed []uint64) {
		for _, serial := range serials {
			delete(s.isUrgent, serial)
		}
		count := min(len(failed), withdrawalPageSize-len(s.failed))
		for _, serial := range failed[:count] {
			s.isUrgent[serial], s.failed = true, append(s.failed, serial)
		}
		s.retries.addFailures(count)
		s.bulk.addFailures(len(failed) - count)
		done()
	}
	s.loadPage(func() ([]store.PendingWithdrawal, error) { return s.provider.Catalog.GetPendingWithdrawals(serials) }, func(pending []store.PendingWithdrawal, canSend bool) {
		if canSend {
			newWithdrawalPage(s.provider, pending).send(finish)
		} else {
			finish(serials)
		}
	})
}

// sendBulk continues a pass over the table at minSerial.
func (s *withdrawalSender) sendBulk(minSerial uint64, done func()) {
	s.loadPage(func() ([]store.PendingWithdrawal, error) {
		return s.provider.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize)
	}, func(pending []store.PendingWithdrawal, canSend bool) {
		if !canSend {
			s.bulk.addFailures(1)
		}
		if !canSend || len(pending) == 0 {
			done()
			return
		}
		nextSerial := pending[len(pending)-1].Serial + 1
		pending = slices.DeleteFunc(pending, func(row store.PendingWithdrawal) bool { return s.isUrgent[row.Serial] })
		newWithdrawalPage(s.provider, pending).send(func(failed []uint64) {
			s.bulk.addFailures(len(failed))
			s.sendBulk(nextSerial, done)
		})
	})
}

// loadPage offloads read. canSend is false after an error, and if there are withdrawals while the peer is offline.
func (s *withdrawalSender) loadPage(read func() ([]store.PendingWithdrawal, error), done func(pending []store.PendingWithdrawal, canSend bool)) {
	p := s.provider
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
	sender  *withdrawalSender
	runPass func(done func())
	timer   *host.Timer
	// isRunning means that a pass is under way, and needsPass that another must follow without a backoff.
	isRunning, needsPass bool
	// nextPassTime is the earliest uptime for the next pass.
	nextPassTime time.Duration
	// failedCount is the withdrawals that have failed since the start of the last pass, and failureCount the passes in a row that left some.
	failedCount, failureCount int
}

func (l *withdrawalLane) start(s *withdrawalSender, runPass func(done func())) {
	*l = withdrawalLane{sender: s, runPass: runPass, timer: host.NewTimer(s.provider.Router, l.startPass)}
}

func (l *withdrawalLane) requestPass() {
	l.needsPass = true
	l.timer.Schedule(max(l.nextPassTime-l.sender.provider.Router.Uptime(), 0))
}

// addFailures makes a later pass retry count withdrawals.
func (l *withdrawalLane) addFailures(count int) {
	if l.failedCount += count; count > 0 && !l.isRunning {
		l.scheduleRetry()
	}
}

func (l *withdrawalLane) scheduleRetry() {
	router := l.sender.provider.Router
	maxDelay := max(min(maxPassDelay, router.Network.ReannounceInterval/retryDivisor), minPassInterval)
	l.timer.Schedule(host.Jitter(router, flow.GetBackoff(minPassInterval, maxDelay, l.failureCount)) + time.Duration(l.failedCount)*passDelayPerFailure)
}

func (l *withdrawalLane) startPass() {
	if !l.isRunning {
		l.isRunning, l.needsPass, l.failedCount, l.nextPassTime = true, false, 0, l.sender.provider.Router.Uptime()+minPassInterval
		l.runPass(l.finishPass)
	}
}

func (l *withdrawalLane) finishPass() {
	switch l.isRunning = false; {
	case l.needsPass:
		l.requestPass()
	case l.failedCount == 0:
		l.failureCount = 0
		l.sender.resetIfEmpty()
	default:
		l.scheduleRetry()
		l.failureCount++
	}
}
