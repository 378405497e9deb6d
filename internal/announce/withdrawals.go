package announce

import (
	"github.com/wayfern/wayfern/internal/store"
)

// minCallWeight is the ids whose removal takes about as long as a commit.
const minCallWeight = 1024

// Withdraw removes multihashes from the catalog, and has the holders hide their records. done gets how
// many were in the catalog, once the removal is durable. It takes effect after every earlier
// Provide of one of multihashes, even if that call is still in the queue.
func (p *Provider) Withdraw(multihashes [][]byte, done func(int, error)) {
	p.WithdrawWith(p.Catalog, multihashes, done)
}

// WithdrawWith is Withdraw from the groups of editor. abandon is as in queueRemoval.
func (p *Provider) WithdrawWith(editor store.Editor, multihashes [][]byte, done func(int, error)) (abandon func()) {
	removedCount, nextSerial := 0, uint64(0)
	var urgent []store.PendingWithdrawal
	return p.queueRemoval(multihashes, func(e *edit, multihashes [][]byte) (err error) {
		var serials []uint64
		if nextSerial = e.serial; len(multihashes) <= store.MaxUrgentWithdrawalCount {
			serials, err = p.Catalog.Get(multihashes)
		}
		if err == nil {
			removedCount, err = editor.RemoveAndWithdraw(multihashes, nextSerial)
		}
		if removedCount > 0 && serials != nil {
			urgent, _ = p.Catalog.GetPendingWithdrawals(serials) // the pass over the table has the rest
		}
		return err
	}, func(err error) {
		if removedCount > 0 || err != nil { // a failed write may prove durable
			p.withdrawals.add(removedCount, nextSerial, urgent)
		}
		done(removedCount, err)
	})
}

// WithdrawAtExpiry is Withdraw that only leaves multihashes out of later leases, so that their records lapse.
func (p *Provider) WithdrawAtExpiry(multihashes [][]byte, done func(int, error)) {
	p.WithdrawAtExpiryWith(p.Catalog, multihashes, done)
}

// WithdrawAtExpiryWith is WithdrawAtExpiry from the groups of editor. abandon is as in queueRemoval.
func (p *Provider) WithdrawAtExpiryWith(editor store.Editor, multihashes [][]byte, done func(int, error)) (abandon func()) {
	removedCount, finalExpiry := 0, int64(0)
	return p.queueRemoval(multihashes, func(e *edit, multihashes [][]byte) (err error) {
		finalExpiry = e.getFinalExpiry()
		removedCount, err = editor.Withdraw(multihashes, finalExpiry)
		return err
	}, func(err error) {
		if removedCount > 0 || err != nil {
			p.noteRemovalAtExpiry()
		}
		if finalExpiry != 0 {
			p.finalLeases.schedulePass()
		}
		done(removedCount, err)
	})
}

// removal is a withdrawal that waits for its edit. A dropped one has nil fields.
type removal struct {
	multihashes [][]byte
	remove      func(e *edit, multihashes [][]byte) error
	done        func(error)
}

// queueRemoval runs remove in an edit, after that of every queued Provide of one of multihashes.
//
// abandon says that nobody waits for done any more. Such calls still take effect while they have up to
// MaxWaitingIDCount ids together. A further one is dropped unless its edit has begun, and done does not run.
func (p *Provider) queueRemoval(multihashes [][]byte, remove func(e *edit, multihashes [][]byte) error, done func(error)) (abandon func()) {
	if err := checkCallSize(len(multihashes)); err != nil {
		p.Router.AfterFunc(0, func() { done(err) })
		return func() {}
	}
	r, abandonedWeight, cancelEdit := &removal{multihashes, remove, done}, 0, func() {}
	startEdit := func(release func()) {
		started := *r
		*r, p.queue.abandonedIDCount = removal{}, p.queue.abandonedIDCount-abandonedWeight
		p.newEditTask(func(e *edit) error { return started.remove(e, started.multihashes) }, started.done)(release)
	}
	submit := func() {
		if r.done != nil {
			cancelEdit = p.edits.Submit(1, startEdit)
		}
	}
	if c := p.queue.findLastCall(multihashes); c != nil {
		c.withdrawals = append(c.withdrawals, submit)
	} else {
		submit()
	}
	return func() {
		switch weight := max(len(r.multihashes), minCallWeight); {
		case r.done == nil || abandonedWeight > 0:
		case p.queue.abandonedIDCount+weight <= MaxWaitingIDCount:
			abandonedWeight, p.queue.abandonedIDCount = weight, p.queue.abandonedIDCount+weight
		default:
			*r = removal{}
			cancelEdit()
		}
	}
}
