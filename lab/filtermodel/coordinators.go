package filtermodel

// runCoordinators grants leases, removes silent servers, and publishes at most one view.
func (w *world) runCoordinators(k *keyspace) {
	if w.areCoordinatorsDown {
		w.removalStart = w.now + membershipLease
		return
	}
	var granted []*replica
	for _, r := range k.replicas {
		isDue := !r.isAccepted || w.now >= r.grantTime+w.renewInterval
		switch {
		case isDue && r.isUp() && r.side == coordinatorSide && w.drawBool(w.grantProbability):
			if !r.isListed {
				r.joinTime = w.now
			}
			k.isViewStale = k.isViewStale || !r.isListed || !r.isAccepted
			r.isListed, r.grantTime, granted = true, w.now, append(granted, r)
		case r.isListed && w.now >= max(r.grantTime+membershipLease, w.removalStart):
			r.isListed, k.isViewStale = false, true
		}
	}
	if k.isViewStale {
		k.views = append(k.views, &view{replicas: k.findClosest(w.ReplicaCount, func(r *replica) bool { return r.isListed })})
		k.isViewStale = false
	}
	epoch := len(k.views) - 1
	for _, r := range granted {
		if r.isLegacy {
			r.migrateStore()
		}
		r.isAccepted, r.leaseEnd, r.firstOwnEpoch = true, w.now+membershipLease, min(r.firstOwnEpoch, epoch)
		r.adoptEpoch(epoch)
	}
	w.recordFences(k)
}

// recordFences uses global knowledge, so each gap ends as early as it could in any implementation.
func (w *world) recordFences(k *keyspace) {
	for epoch, past := range k.views[:max(len(k.views)-1, 0)] {
		if past.fenceTime != 0 {
			continue
		}
		fencedCount := countMatches(past.replicas, func(r *replica) bool { return r.epoch > epoch })
		if fencedCount >= getSourceQuorum(len(past.replicas)) || w.Mutation == UnfencedGapsExpire {
			past.fenceTime = w.now + w.drawClockOffset()
		}
	}
}
