package runner

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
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
		restart := func() { r.startProcess(n, world.DiskKept, false, finish) }
		switch {
		case !n.isRunning || n.version == s.version:
			finish()
		case s.version < n.version && n.role == config.RoleServer && !n.conditions.IsPaused:
			r.stopForDowngrade(n, restart, finish)
		default:
			r.stopProcess(n, world.StopCrash, restart)
		}
	}, done)
}

// stopForDowngrade records a server as an old one during its handoff, since it
// leaves the new keyspace at once and goes on serving the old one. For adoption
// it is upgraded until it stops, because the handoff may be refused.
func (r *runner) stopForDowngrade(n *node, onStop, onRefusal func()) {
	recordVersion := func(version keyspace.Version) {
		r.record(history.Event{PeerStop: &history.PeerStop{Peer: n.getPeer(), Graceful: true}})
		n.version = version
		r.recordStart(n, world.DiskKept)
	}
	recordVersion(world.OldVersion)
	n.isDowngrading = true
	r.world.Stop(n.id, world.StopForDowngrade, func(err error) {
		if err == nil {
			r.recordStop(n, true)
			n.isDowngrading = false
			onStop()
			return
		}
		r.addWarning("server %d stays upgraded: %v", n.id, err)
		recordVersion(world.NewVersion)
		n.isDowngrading, n.slot.version = false, world.NewVersion
		onRefusal()
	})
}
