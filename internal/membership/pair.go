package membership

import (
	"errors"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// pairWindowDivisor gives the share of a renewal interval for which one health
// check waits for the other. A slow store must not cost the other keyspace's lease.
const pairWindowDivisor = 10

var errCompanionRefused = errors.New("the joint renewal of two keyspaces did not grant this lease")

// renewalSender sends a renewal to the coordinators.
type renewalSender func(request *wire.Renew, done func(*wire.Grant, error))

// renewalPair sends the renewals of a server's two keyspaces in one request,
// which halves the traffic of an idle server and the coordinators' packets.
type renewalPair struct {
	send  renewalSender
	timer *host.Timer
	// waiting is the renewal that was ready first, until it is sent.
	waiting     *wire.Renew
	waitingDone func(*wire.Grant, error)
	isSent      bool
}

// isSteady reports whether a renewal needs no new listing, and so no long wait.
func (m *Member) isSteady() bool {
	return m.IsLeased() && !m.hasLeft && !m.renewal.isRunning && !m.renewal.hasFailed
}

// renew starts a renewal, together with that of the other keyspace if both are steady.
func (m *Member) renew() {
	if m.hasLeft || m.renewal.isRunning {
		return
	}
	for _, other := range m.config.Client.members {
		if other == m || !other.isSteady() || !m.isSteady() {
			continue
		}
		pair := &renewalPair{send: m.sendRenewal}
		pair.timer = host.NewTimer(m.config.Host, pair.sendAlone)
		add := func(request *wire.Renew, done func(*wire.Grant, error)) {
			if pair.add(request, done); !pair.isSent {
				pair.timer.Schedule(m.config.Network.RenewInterval / pairWindowDivisor)
			}
		}
		m.startRenewal(add)
		other.startRenewal(add)
		return
	}
	m.startRenewal(m.sendRenewal)
}

func (m *Member) sendRenewal(request *wire.Renew, done func(*wire.Grant, error)) {
	CallCoordinator(m.config.Client, request, m.config.Network.RenewInterval, done)
}

func (p *renewalPair) sendAlone() {
	p.isSent = true
	p.send(p.waiting, p.waitingDone)
}

func (p *renewalPair) add(request *wire.Renew, done func(*wire.Grant, error)) {
	switch {
	case p.isSent:
		p.send(request, done)
		return
	case p.waiting == nil:
		p.waiting, p.waitingDone = request, done
		return
	}
	p.isSent = true
	p.timer.Stop()
	first, firstDone, second, secondDone := p.waiting, p.waitingDone, request, done
	if second.Disk.Keyspace < first.Disk.Keyspace { // the base keyspace has the report
		first, firstDone, second, secondDone = second, secondDone, first, firstDone
	}
	joint := *first
	joint.Companion = &wire.CompanionRenewal{Disk: second.Disk, ViewEpoch: second.ViewEpoch}
	p.send(&joint, func(grant *wire.Grant, err error) {
		switch firstDone(grant, err); {
		case err == nil && grant.Companion != nil:
			secondDone(grant.Companion, nil)
		case errors.Is(err, ErrNoCoordinator):
			secondDone(nil, err)
		default: // err may be about the first one's disk
			secondDone(nil, errCompanionRefused)
		}
	})
}
