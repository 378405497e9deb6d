package membership

import "github.com/wayfern/wayfern/internal/wire"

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

// advanceCounter follows a grant. The first one adds a random jump, which the next
// renewal reports at once, so that two copies of a disk never renew in step.
func (m *Member) advanceCounter() {
	if m.counterState != counterInherited {
		m.counterState, m.acceptedCounter = counterAccepted, wire.DiskCounter(m.state.counter)
		m.state.counter++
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
