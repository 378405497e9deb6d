package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// overloadDelay is far above the wait of a read on a server that can shed its load.
	overloadDelay = 250 * time.Millisecond
	// overloadLeaseCount is the leases for which an overloaded server renews without finishing a read.
	overloadLeaseCount = 6
)

// readHealth is what shows that a server can serve its readers. The times are uptimes, or 0.
type readHealth struct {
	// readerTime is when the server last served a reader, and successTime when it last finished any read, also its own.
	readerTime, successTime time.Duration
	// isChecking means that a read runs for which no renewal waits.
	isChecking bool
}

// RecordRead notes that the server has served a reader from its store.
func (m *Member) RecordRead() {
	now := m.config.Host.Uptime()
	m.renewal.reads.readerTime, m.renewal.reads.successTime = now, now
}

// RecordReadDelay notes how long a query has waited for this server.
func (c *Client) RecordReadDelay(delay time.Duration) {
	if delay >= overloadDelay {
		c.overloadTime = c.host.Uptime()
	}
}

// isOverloaded reports whether a late read shows only that the server is slow. Its removal would move its load to
// its successors and add their copies. It would then be idle, rejoin, and copy too. See journal/slow-servers.md.
func (m *Member) isOverloaded() bool {
	oldest := min(m.config.Client.overloadTime, m.renewal.reads.successTime)
	return oldest > 0 && m.config.Host.Uptime()-oldest < overloadLeaseCount*m.config.Network.MembershipLease
}

// checkHealth writes to the disk and reads through the server's own request
// handler. A server that can do only one of them, or only answer probes, must
// not renew its lease.
func (m *Member) checkHealth(done func(error)) {
	m.saveCounter(func(err error) {
		switch reads, network := &m.renewal.reads, m.config.Network; {
		case err != nil:
			done(fmt.Errorf("save the membership state: %w", err))
		case reads.readerTime > 0 && m.config.Host.Uptime()-reads.readerTime < network.RenewInterval:
			done(nil)
		case m.isOverloaded():
			if !reads.isChecking {
				reads.isChecking = true
				m.readOwnStore(network.MembershipLease, func(error) { reads.isChecking = false })
			}
			done(nil)
		default:
			m.readOwnStore(network.RenewInterval, done)
		}
	})
}

// readOwnStore counts a refusal for overload as a success.
func (m *Member) readOwnStore(timeout time.Duration, done func(error)) {
	query, startTime := wire.NewHealthQuery(m.config.Keyspace, m.position), m.config.Host.Uptime()
	host.Call(m.config.Host, m.config.Self, query, timeout, func(_ *wire.QueryReply, err error) {
		failure, isFailure := errors.AsType[*wire.Failure](err)
		if now := m.config.Host.Uptime(); err == nil || isFailure && failure.Reason == wire.FailureBusy {
			m.renewal.reads.successTime = now
			m.config.Client.RecordReadDelay(now - startTime)
			done(nil)
			return
		}
		if isFailure { // the store has failed, which no load explains
			m.renewal.reads.successTime = 0
		}
		done(fmt.Errorf("read from this server: %w", err))
	})
}
