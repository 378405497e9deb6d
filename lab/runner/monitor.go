package runner

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// monitor is what polls of the coordinators have shown.
type monitor struct {
	installed *policy.Policy
	// phases is the installed phases, without repeats in a row.
	phases []history.Phase
	// waitingFor and counts are from the latest status.
	waitingFor, counts string
	// pollStart is the start of the latest successful poll. Each later start is
	// that of the latest poll that proves that some policy was not issued yet:
	// the successor of installed, and a policy of another phase.
	pollStart, beforeSuccessor, beforeStep history.Time
	// pendingPhase is the target of a step in progress, first seen at pendingTime.
	pendingPhase history.Phase
	pendingTime  history.Time
	// isResuming means that v1 writes are about to resume, and beforeResume is the start
	// of the latest poll that showed them stopped for good.
	isResuming   bool
	beforeResume history.Time
	// isStopping means that v1 writes are stopping, ahead of the policy of new-only, and
	// beforeStop is the start of the latest poll that showed no step.
	isStopping bool
	beforeStop history.Time
	// isNewOnlyReported is true while the status says new-only.
	isNewOnlyReported bool
	holds             history.HoldTracker
	members           history.Members
}

func (m *monitor) getPhase() history.Phase { return m.phases[len(m.phases)-1] }

func (m *monitor) hasReached(phase history.Phase) bool { return slices.Contains(m.phases, phase) }

func (m *monitor) isOldStopped() bool { return !m.installed.Required.Contains(world.OldVersion) }

// getRequiredKeyspaces returns the keyspaces that a write may need now.
func (m *monitor) getRequiredKeyspaces() []keyspace.Version {
	if m.isResuming || m.pendingPhase != "" && !m.isOldStopped() {
		return []keyspace.Version{world.OldVersion, world.NewVersion}
	}
	return m.installed.Required.List()
}

func (r *runner) startMonitor() {
	first := &history.PolicyIssued{Phase: history.ServeBoth}
	if r.parameters.StartNewOnly {
		first = &history.PolicyIssued{Phase: history.NewOnly, V2Complete: true, V1Stopped: true}
	}
	r.monitor = monitor{installed: policy.NewGenesis(), phases: []history.Phase{first.Phase}}
	if !r.isObserver() {
		return
	}
	r.recordAt(0, history.Event{PolicyIssued: first})
	r.repeat(r.getPollInterval(), func() {
		start := r.getTime()
		r.world.GetNetworkStatus(func(status *wire.NetworkStatus, err error) {
			// Polls overlap. One that fails found no leader, so nothing was decided.
			if err == nil && start >= r.monitor.pollStart && status.InstalledPolicy.Sequence >= r.monitor.installed.Sequence {
				r.handleStatus(start, status)
			}
		})
	})
}

func (r *runner) handleStatus(start history.Time, status *wire.NetworkStatus) {
	m := &r.monitor
	var governor migration.Status
	if r.failOnError("decode the governor's status", json.Unmarshal(status.Governor, &governor)) {
		return
	}
	phase, err := migration.GetPhase(&status.InstalledPolicy)
	if r.failOnError("read the installed policy", err) {
		return
	}
	if status.InstalledPolicy.Sequence > m.installed.Sequence && m.installed.Required.ContainsAll(status.Unenforced) { // it adds none that is unenforced
		r.recordInstalledPolicy(&status.InstalledPolicy, history.Phase(phase.String()))
	}
	if m.isResuming = governor.OldWrites != nil && governor.OldWrites.IsResuming; governor.OldWrites != nil && !m.isResuming {
		m.beforeResume = start
	}
	if governor.Phase == migration.NewOnly && !m.isNewOnlyReported {
		r.record(history.Event{NewOnlyReported: &history.NewOnlyReported{}})
	}
	m.isNewOnlyReported = governor.Phase == migration.NewOnly
	if governor.PendingPhase == nil && governor.OldWrites == nil {
		m.beforeStop = start
	}
	if m.isStopping = governor.IsStoppingOldWrites; governor.PendingPhase == nil || m.isStopping {
		// A step back can be complete while the status still shows an earlier policy.
		if m.pendingPhase = ""; history.Phase(governor.Phase.String()) == m.getPhase() || m.isStopping {
			m.beforeStep = start
		}
	} else if pending := history.Phase(governor.PendingPhase.String()); pending != m.pendingPhase {
		m.pendingPhase, m.pendingTime = pending, r.getTime()
	}
	isInHold := slices.ContainsFunc(status.Keyspaces, func(space wire.KeyspaceStatus) bool { return space.SuspectCount > 0 })
	if m.holds.RecordPoll(isInHold, m.pollStart, r.getTime(), r.recordAt) {
		r.reportProgress("a suspected-split hold has begun")
	}
	r.recordMembers(status, &governor)
	if counts := fmt.Sprintf("keyspaces %+v, adoption %.3f, %.1f clients", status.Keyspaces, governor.Adoption, governor.ClientCount); counts != m.counts {
		m.counts = counts
		r.reportDetail("%s; the next step is waiting for %s", counts, governor.WaitingFor)
	}
	m.pollStart, m.waitingFor = start, governor.WaitingFor
}

func (r *runner) recordMembers(status *wire.NetworkStatus, governor *migration.Status) {
	members := history.Members{UpgradedCount: governor.UpgradedServerCount}
	for _, space := range status.Keyspaces {
		if space.Keyspace == world.OldVersion {
			members.ListedCount = space.MemberCount
		}
	}
	if members != r.monitor.members {
		r.monitor.members = members
		r.record(history.Event{Members: &members})
	}
}

func (r *runner) recordInstalledPolicy(installed *policy.Policy, phase history.Phase) {
	m := &r.monitor
	earliest, latest := m.beforeSuccessor, r.getTime()
	isOldStopped := !installed.Required.Contains(world.OldVersion)
	if m.isOldStopped() && !isOldStopped {
		earliest = max(earliest, m.beforeResume)
	} else if isOldStopped && !m.isOldStopped() {
		earliest = max(earliest, m.beforeStop)
	}
	if phase != m.getPhase() {
		earliest = max(earliest, m.beforeStep)
		// A forward step is issued in the epoch that makes it pending.
		if phase == m.pendingPhase && (phase == history.NewOnly || m.getPhase() == history.ServeBoth) {
			latest = max(m.pendingTime, earliest)
		}
		m.phases = append(m.phases, phase)
	}
	r.recordAt(latest, history.Event{PolicyIssued: &history.PolicyIssued{
		Sequence: installed.Sequence, Phase: phase, V2Complete: installed.Complete.Contains(world.NewVersion),
		V1Complete: installed.Complete.Contains(world.OldVersion), V1Stopped: isOldStopped, ObservationDelay: latest - earliest,
	}})
	r.record(history.Event{PolicyInstalled: &history.PolicyInstalled{Sequence: installed.Sequence}})
	r.reportProgress("policy %d is installed: %s, required %v, complete %v", installed.Sequence, phase, installed.Required.List(), installed.Complete.List())
	m.installed, m.beforeSuccessor = installed, m.pollStart
}

// recordPendingPolicy records a step or a resumption that the run ends before installing.
func (r *runner) recordPendingPolicy() {
	m := &r.monitor
	sequence, phase := m.installed.Sequence+1, m.getPhase()
	if m.isStopping && !m.isOldStopped() {
		r.record(history.Event{PolicyIssued: &history.PolicyIssued{Sequence: sequence, Phase: phase, V1Stopped: true, ObservationDelay: r.getTime() - m.beforeSuccessor}})
	} else if m.pendingPhase != "" {
		r.record(history.Event{PolicyIssued: &history.PolicyIssued{
			Sequence: sequence, Phase: m.pendingPhase, V1Stopped: m.isOldStopped(), ObservationDelay: r.getTime() - m.beforeStep,
		}})
		sequence, phase = sequence+1, m.pendingPhase
	}
	if m.isResuming {
		r.record(history.Event{PolicyIssued: &history.PolicyIssued{Sequence: sequence, Phase: phase, ObservationDelay: r.getTime() - m.beforeResume}})
	}
}
