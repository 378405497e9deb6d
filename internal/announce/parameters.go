package announce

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
