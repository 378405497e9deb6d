package runner

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/world"
)

func (s *slot) getCurveVersion(upgradedShare float64) keyspace.Version {
	if upgradedShare >= s.threshold {
		return world.NewVersion
	}
	return world.OldVersion
}

// startUpgradeCurves changes a slot's version whenever its curve crosses its threshold.
func (r *runner) startUpgradeCurves() {
	interval, previousShares := r.getPollInterval(), map[string]float64{}
	r.repeatDuringLoad(interval, func() {
		for _, cohort := range r.scenario.Cohorts {
			share := cohort.Upgraded.GetShare(r.getElapsed())
			if previous, isKnown := previousShares[cohort.Name]; isKnown && previous == share {
				continue
			}
			previousShares[cohort.Name] = share
			var changed []*slot
			for _, s := range r.getSlots(cohort.Name) {
				if version := s.getCurveVersion(share); version != s.curveVersion {
					s.curveVersion, changed = version, append(changed, s)
				}
			}
			spread(r, changed, interval, func(s *slot, finish func()) { r.changeVersion(s, s.curveVersion, finish) }, func() {})
		}
	})
}

// changeVersion restarts the node of s with other software, or changes what it
// returns with. An upgrade is a restart without a handoff.
func (r *runner) changeVersion(s *slot, version keyspace.Version, done func()) {
	n := s.node
	s.version = version
	n.enqueue(func(finish func()) {
		if !n.isRunning || n.version == s.version {
			finish()
			return
		}
		mode := world.StopCrash
		if s.version < n.version {
			mode = world.StopForDowngrade
		}
		r.stopProcess(n, mode, func(hasStopped bool) {
			if hasStopped {
				r.startProcess(n, world.DiskKept, false, finish)
			} else {
				s.version = n.version
				finish()
			}
		})
	}, done)
}
