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
			k.isViewStale = k.isViewStale || !r.isListed || r.epoch == noEpoch // a restart alone starts no epoch
			r.isListed, r.grantTime, r.suspicionTime, granted = true, w.now, 0, append(granted, r)
		case r.isListed && w.now >= max(r.grantTime+membershipLease, w.removalStart):
			r.isListed, r.suspicionTime, k.isViewStale = false, w.epochTime, true
		}
	}
	if k.isViewStale {
		if len(k.views) > 0 {
			k.views[len(k.views)-1].endTime = w.epochTime
		}
		k.views = append(k.views, &view{replicas: k.findClosest(w.ReplicaCount, func(r *replica) bool { return r.isListed })})
		k.isViewStale = false
	}
	w.updateSuspension(k)
	expiredCount := w.countExpiredEpochs(k)
	for _, r := range granted {
		r.acceptGrant(len(k.views)-1, expiredCount)
	}
}

// acceptGrant gives a restarted server no coverage of epoch, in which it may have acknowledged intents that its disk lacks.
func (r *replica) acceptGrant(epoch, expiredCount int) {
	if r.isLegacy {
		r.migrateStore()
	}
	if !r.isAccepted {
		r.isAccepted, r.acceptanceTime = true, r.world.now
	}
	if r.epoch == noEpoch {
		r.firstEpoch, r.firstOwnEpoch = epoch, epoch
	}
	r.leaseEnd, r.grantedEpoch, r.firstOwnEpoch = r.world.now+membershipLease, epoch, min(r.firstOwnEpoch, epoch+1)
	r.adoptEpoch(epoch)
	for expired := range expiredCount {
		r.filterCoverage[expired] = true
	}
}

// updateSuspension suspends the end of all gaps while a majority of some view has been cut off for
// a horizon without a later view. It can grant deadlines for as long.
func (w *world) updateSuspension(k *keyspace) {
	for epoch, past := range k.views {
		suspectCount, firstTime := 0, w.epochTime
		for _, r := range past.replicas {
			if r.suspicionTime != 0 && r.grantedEpoch <= epoch {
				suspectCount, firstTime = suspectCount+1, min(firstTime, r.suspicionTime)
			}
		}
		if suspectCount > len(past.replicas)/2 && w.epochTime-firstTime >= horizon && w.Mutation != NoSuspension {
			w.suspensionEnd = w.epochTime + w.getMaxGapAge()
		}
	}
}

// getMaxGapAge returns how long after a view its deadlines can last: its replicas may grant them until their
// removal and for a horizon. The margin is for four clocks: the writer's, the holder's, the entry's and the reader's.
func (w *world) getMaxGapAge() int {
	return w.getMargin(2*membershipLease+horizon+4*clockTolerance, GapEndsAfterRetention) + retention
}

// countExpiredEpochs returns the first epoch whose deadlines may not all have passed.
func (w *world) countExpiredEpochs(k *keyspace) (count int) {
	for w.epochTime >= w.suspensionEnd && count < len(k.views)-1 && w.epochTime-k.views[count].endTime >= w.getMaxGapAge() {
		count++
	}
	return count
}
