package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// withdrawalPageSize serials fit the leases of one Extend, however scattered they are.
	withdrawalPageSize = 1 << 15
	// withdrawalConcurrency is the regions of a keyspace whose withdrawals are in flight.
	withdrawalConcurrency = 8
	// minPassInterval lets a series of calls share signatures and requests. The first is sent at once.
	minPassInterval = time.Second
	// maxPassDelay hides a record within a minute of the end of a split.
	maxPassDelay = 16 * time.Second
	// passDelayPerFailure adds to that delay, so that the retries of many ids do not fill a link.
	passDelayPerFailure = time.Millisecond
)

// Withdraw removes multihashes from the catalog, and has the holders hide their records. done gets how
// many were in the catalog, once the removal is durable. It takes effect after every earlier
// Provide of one of multihashes, even if that call is still in the queue.
func (p *Provider) Withdraw(multihashes [][]byte, done func(int, error)) {
	p.WithdrawWith(p.Catalog, multihashes, done)
}

// WithdrawWith is Withdraw from the groups of editor.
func (p *Provider) WithdrawWith(editor store.Editor, multihashes [][]byte, done func(int, error)) {
	p.runAfterWaitingCalls(multihashes, func() {
		removedCount, nextSerial := 0, uint64(0)
		p.editCatalog(func(e *edit) (err error) {
			if err = checkCallSize(len(multihashes)); err == nil {
				nextSerial = e.serial
				removedCount, err = editor.RemoveAndWithdraw(multihashes, nextSerial)
			}
			return err
		}, func(err error) {
			if removedCount > 0 || err != nil { // a failed write may prove durable
				p.withdrawals.add(removedCount, nextSerial)
			}
			done(removedCount, err)
		})
	})
}

// IsSendingWithdrawals reports whether some withdrawal has yet to end its first attempt, or a retry is under way.
func (p *Provider) IsSendingWithdrawals() bool {
	return p.withdrawals.isRunning || p.withdrawals.needsPass
}

// withdrawalSender passes over the catalog's pending withdrawals until their holders have confirmed them.
type withdrawalSender struct {
	provider *Provider
	timer    *host.Timer
	// pendingCount is the pending withdrawals. minNextSerial is at most the NextSerial of each that has one, or 0.
	pendingCount  int
	minNextSerial uint64
	// isRunning means that a pass is under way, and needsPass that another must follow.
	isRunning, needsPass bool
	// nextPassTime is the earliest uptime for the next pass.
	nextPassTime time.Duration
	// failedCount is the withdrawals that the running pass leaves pending, and failureCount the passes in a row that left some.
	failedCount, failureCount int
}

// start resumes the withdrawals of earlier runs. It blocks.
func (s *withdrawalSender) start(p *Provider) error {
	*s = withdrawalSender{provider: p, timer: host.NewTimer(p.Router, s.startPass)}
	for minSerial := uint64(0); ; {
		page, err := p.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize)
		if len(page) == 0 || err != nil {
			return err
		}
		s.add(len(page), backlog.AllSerials.First)
		minSerial = page[len(page)-1].Serial + 1
	}
}

// add follows the addition of count pending withdrawals with nextSerial.
func (s *withdrawalSender) add(count int, nextSerial uint64) {
	s.pendingCount, s.minNextSerial, s.needsPass = s.pendingCount+count, backlog.GetEarlier(s.minNextSerial, nextSerial), true
	s.timer.Schedule(max(s.nextPassTime-s.provider.Router.Uptime(), 0))
}

// mayCoverEarlierClaims reports whether a pending withdrawal may yet hide the earlier claims for the id of serial.
func (s *withdrawalSender) mayCoverEarlierClaims(serial uint64) bool {
	return s.minNextSerial != 0 && serial >= s.minNextSerial
}

func (s *withdrawalSender) startPass() {
	if !s.isRunning {
		s.isRunning, s.needsPass, s.failedCount, s.nextPassTime = true, false, 0, s.provider.Router.Uptime()+minPassInterval
		s.sendFrom(0)
	}
}

func (s *withdrawalSender) finishPass() {
	switch s.isRunning = false; {
	case s.needsPass:
		s.add(0, 0)
	case s.failedCount == 0:
		s.pendingCount, s.minNextSerial, s.failureCount = 0, 0, 0
	default:
		maxDelay := max(min(maxPassDelay, s.provider.Router.Network.ReannounceInterval/retryDivisor), minPassInterval)
		delay := host.Jitter(s.provider.Router, flow.GetBackoff(minPassInterval, maxDelay, s.failureCount))
		s.timer.Schedule(delay + time.Duration(s.failedCount)*passDelayPerFailure)
		s.failureCount++
	}
}

// sendFrom continues a pass at minSerial.
func (s *withdrawalSender) sendFrom(minSerial uint64) {
	p := s.provider
	var pending []store.PendingWithdrawal
	var err error
	p.offloadCatalog(func() { pending, err = p.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize) }, func() {
		if err != nil {
			p.reportCatalogError("cannot read the pending withdrawals", err)
		}
		// One unanswered query makes an idle peer count as cut off, so only a lasting silence postpones the pass.
		if err != nil || len(pending) > 0 && p.observeConnection() && !p.Router.IsConnected() {
			s.failedCount++
		} else if len(pending) > 0 {
			newWithdrawalPage(p, pending).send(func(failedCount int) {
				s.failedCount += failedCount
				s.sendFrom(pending[len(pending)-1].Serial + 1)
			})
			return
		}
		s.finishPass()
	})
}
