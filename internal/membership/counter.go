package membership

import (
	"cmp"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// saveWaitDivisor gives the share of a renewal interval for which a steady renewal waits for its save.
const saveWaitDivisor = 2 * pairWindowDivisor

// counterState is how far a process has made its disk's counter its own.
type counterState uint8

const (
	// counterInherited is the counter that the process loaded or left with. A copy of the disk has it too.
	counterInherited counterState = iota
	counterRaised
	// counterAccepted means that the coordinators refuse every copy from before the first grant.
	// Only then does the process acknowledge writes.
	counterAccepted
)

// saveCounter runs done once renewal.savedCounter may be reported. That is after the save, unless other writes
// delay it: the renewal then repeats the last durable counter, which the coordinators accept. They learn each counter
// at most one renewal interval later. A disk that finishes no write for a whole lease stops the renewals.
func (m *Member) saveCounter(done func(error)) {
	h, disk, isDone := m.config.Host, m.newDisk(m.state.counter), false
	finish := func(err error) {
		if !isDone {
			isDone = true
			done(err)
		}
	}
	m.renewal.saveStartTime = cmp.Or(m.renewal.saveStartTime, new(h.Uptime()))
	timer := host.NewTimer(h, func() {
		if m.renewal.savedCounter != 0 {
			finish(nil)
		}
	})
	if m.counterState == counterAccepted && h.Uptime()-*m.renewal.saveStartTime < m.config.Network.MembershipLease {
		timer.Schedule(m.config.Network.RenewInterval / saveWaitDivisor)
	}
	m.saveView(func(err error) {
		timer.Stop()
		if m.renewal.saveStartTime, m.renewal.savedCounter = nil, disk.Counter; err != nil || disk.Incarnation != m.state.incarnation {
			m.renewal.savedCounter = 0
		}
		finish(err)
	})
}

// advanceCounter follows the grant of a renewal with reportedCounter. The first one adds a random jump,
// which the next renewal reports at once, so that two copies of a disk never renew in step.
func (m *Member) advanceCounter(reportedCounter uint64) {
	if m.counterState != counterInherited {
		m.counterState, m.acceptedCounter = counterAccepted, wire.DiskCounter(reportedCounter)
		m.state.counter = reportedCounter + 1
		return
	}
	m.counterState, m.acceptedCounter, m.state.hasStoppedCleanly = counterRaised, 0, false
	m.state.counter += wire.MinCounterJump + m.config.Client.process.ID%wire.MinCounterJump
	m.renewal.timer.Schedule(0)
}

// getProcess returns the extension that makes a dial-back reach this process or fail.
func (m *Member) getProcess() *wire.Process {
	if m.IsLeased() {
		return nil
	}
	return &m.config.Client.process
}
