package membership

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// Leave gives up the lease and asks coordinators to remove the server, which
// remains a source for its successors. It retries until they answer or Rejoin runs.
//
// Coordinators count no leave as a loss. So it first runs replicate, once the server takes no
// more writes. Unless that finishes, it sends no request, and the lease expires as after a crash.
func (m *Member) Leave(isPermanent bool, replicate func(done func()), done func(error)) {
	// A leave raises the counter, which would hide a stale disk, and an unchecked disk is no source.
	// After Rejoin the server counts for no write until its next grant, so a leave that can
	// be reversed does not begin during an outage.
	if !m.renewal.isRefused && (!m.isValidated || isPermanent && m.isGrantOverdue()) {
		m.renewal.resumeLeave = func() { m.Leave(isPermanent, replicate, done) }
		return
	}
	m.renewal.resumeLeave = nil
	if !m.isValidated && isPermanent && m.credential != nil {
		done(fmt.Errorf("the coordinators have not accepted this server's disk: %w", m.renewal.err))
		return
	}
	m.hasLeft, m.isSettled, m.counterState = true, false, counterInherited
	m.leaseEnd = min(m.leaseEnd, m.config.Host.Uptime())
	m.renewal.attempt++
	m.renewal.isRunning = false
	if !m.isValidated { // the listing, if there is one, may be that of another process with this key
		done(nil)
		return
	}
	m.state.hasStoppedCleanly = true
	// The request's counter voids a delayed earlier renewal, and that of any later renewal voids the request.
	m.state.counter++
	request := &wire.Leave{Disk: m.newDisk(m.state.counter), IsPermanent: isPermanent}
	m.state.counter++
	attempt, failureCount := m.renewal.attempt, 0
	var send func()
	send = func() {
		if attempt != m.renewal.attempt {
			return
		}
		CallCoordinator(m.config.Client, request, m.config.Network.RenewInterval, func(reply *wire.LeaveReply, err error) {
			if errors.Is(err, ErrNoCoordinator) {
				delay := flow.GetBackoff(m.config.Network.RenewInterval/2, m.config.Network.MembershipLease/2, failureCount)
				failureCount++
				m.config.Host.AfterFunc(host.Jitter(m.config.Host, delay), send)
				return
			}
			if err == nil {
				m.config.Directory.AddView(&reply.View)
			}
			done(err)
		})
	}
	m.saver.Save(func(err error) {
		if err != nil {
			done(fmt.Errorf("save the membership state: %w", err))
			return
		}
		replicate(send)
	})
}

// isGrantOverdue reports whether the coordinators have answered no renewal for two intervals.
func (m *Member) isGrantOverdue() bool {
	isUnanswered := m.renewal.err == nil || errors.Is(m.renewal.err, ErrNoCoordinator)
	return isUnanswered && m.config.Host.Uptime()-m.renewal.successTime > 2*m.config.Network.RenewInterval
}

// Rejoin reverses Leave.
func (m *Member) Rejoin() {
	m.hasLeft, m.renewal.resumeLeave = false, nil
	m.renewal.attempt++
	m.renewal.isRunning = false
	m.renewal.timer.Schedule(0)
	m.OnChange()
}
