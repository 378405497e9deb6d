package announce

import "github.com/wayfern/wayfern/internal/host"

// FollowParameters adapts the renewal schedules to a new record lifetime or
// re-announce interval. After a shorter lifetime, a record that is announced from
// now on expires before the older ones that a schedule knows of.
func (p *Provider) FollowParameters() {
	now := p.getNow()
	if !p.hasRotations() { // no lease of the former parameters will be renewed
		p.timing = timing{}
	}
	p.timing.update(p.Router.Network, now)
	limit := getExpiry(p.Router.Network, now)
	for _, r := range p.rotations {
		if r == nil {
			continue
		}
		for i, expiry := range r.expiries {
			if expiry > limit {
				r.expiries[i], r.freshUntil, r.cursorTime = limit, 0, min(r.cursorTime, now.UnixMilli())
			}
		}
		r.openExpiry = min(r.openExpiry, limit)
		r.timer.Expedite()
	}
	if p.checkTimer.Expedite(); p.hasRotations() {
		p.saveTimer.Schedule(0) // the peer saves the revision now, and then no longer has the former parameters
	}
}

// FollowProbeInterval shortens the waits that began under a longer probe interval.
func (p *Provider) FollowProbeInterval() {
	delay := host.Jitter(p.Router, p.Router.Network.ProbeInterval)
	p.retrier.retryTime = min(p.retrier.retryTime, p.Router.Uptime()+delay)
	timers := []*host.Timer{p.retrier.timer, p.finalLeases.timer, p.saveTimer}
	if p.catalogCheckTimer != nil {
		timers = append(timers, p.catalogCheckTimer)
	}
	for _, r := range p.rotations {
		if r != nil {
			timers = append(timers, r.timer, r.leaseSender.timer)
		}
	}
	for _, timer := range timers {
		timer.LimitDelay(delay)
	}
}
