package reconcile

import (
	"cmp"
	"slices"
)

// planner plans the next rounds of all waiting sessions in one piece of offloaded work.
// Each plan must see the locks of those before it, and on a busy server a plan waits
// far longer for a worker than it takes.
type planner struct {
	queue     []*plan
	isRunning bool
}

// plan is the next round of a session, and how it divides the pending ranges.
type plan struct {
	session          *Session
	round            *round
	unlocked, locked []difference
	err              error
}

// advanceCutoff keeps a long session from comparing and pulling records that have expired since its start.
// Each server deletes those at another time.
func (s *Session) advanceCutoff() {
	if cutoff := s.Router.GetRetentionCutoff(); cutoff-s.Local.cutoff > s.Router.Network.RequestTimeout.Milliseconds() {
		s.Local.cutoff = cutoff
	}
}

func (s *Session) requestPlan() {
	s.advanceCutoff()
	s.downloads.planner.queue = append(s.downloads.planner.queue, &plan{session: s, round: s.newRound()})
	s.startPlans(s.downloads)
}

func (rc *Reconciler) startPlans(d *downloads) {
	if d.planner.isRunning || len(d.planner.queue) == 0 {
		return
	}
	plans, locks := d.planner.queue, slices.Clone(d.locks.held)
	slices.SortStableFunc(plans, func(a, b *plan) int { return cmp.Compare(b.session.getClass(), a.session.getClass()) })
	d.planner = planner{isRunning: true}
	rc.queueScan(plans[0].session.getClass(), func() error {
		for _, p := range plans {
			p.unlocked, p.locked = p.session.selectUnlocked(locks)
			p.err = p.round.plan(p.session, p.unlocked)
			locks = p.session.appendLock(locks, p.round)
		}
		return nil
	}, func(error) {
		for _, p := range plans {
			p.session.runPlan(p)
		}
		d.planner.isRunning = false
		rc.startPlans(d)
	})
}

// runPlan sends the round, unless it must wait. It is then planned again, since
// another session pulls meanwhile.
func (s *Session) runPlan(p *plan) {
	if !s.proceed(p.err) {
		return
	}
	s.setPending(p.unlocked, p.locked)
	if !s.acquireDownload(p.round.getLoad(s.canBeExclusive())) {
		return
	}
	s.setPending(p.unlocked[p.round.consumedCount:], p.locked)
	s.pushRanges(p.round.absentRanges, maxPushedPageCount, func() {
		if len(p.round.parts) == 0 {
			s.startRound()
		} else {
			s.replaceLock(p.round)
			s.sendRound(p.round)
		}
	})
}
