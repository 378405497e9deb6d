package filtermodel

import "slices"

// The faults in this file are sequences around the first announce of a key, which independent faults seldom meet.

func (s *schedule) injectAfter(tickCount int, inject func()) {
	s.laterFaults[s.now+tickCount] = append(s.laterFaults[s.now+tickCount], inject)
}

// announceNewKey starts an announce that stores its claim on one server. It returns nil if every key is provided.
func (s *schedule) announceNewKey(k *keyspace, side int) *write {
	for key, serial := range s.provider.serials {
		record := key * serialsPerKey
		if serial > 0 || s.provider.isProvided[record] {
			continue
		}
		announce := &write{kind: storeKind, keyspace: k, side: side, records: []int{record}, requestsPerTick: 2 * s.ReplicaCount, sendCount: 1}
		s.startAnnounce(announce, s.drawProviderClock())
		return announce
	}
	return nil
}

// restoreDuringIntent rolls back the first servers that acknowledge an intent, which then goes on at once or much later.
func (s *schedule) restoreDuringIntent() {
	announce := s.announceNewKey(draw(s.world, s.keyspaces[:]...), coordinatorSide)
	if announce == nil {
		return
	}
	announce.requestsPerTick = s.getIntentQuorum(s.ReplicaCount) / 2
	s.injectAfter(1, func() {
		announce.resumeTime = s.now + draw(s.world, 2, 2*restartWait)
		for _, r := range announce.keyspace.replicas {
			if announce.intent != nil && announce.intent.intactAcks[r] != 0 {
				restartMachine(r.machine, getBackup)
			}
		}
	})
}

// restartAllButHolders restarts the running servers of the keyspace of announce, with getDisk if they have its entry.
func restartAllButHolders(announce *write, getDisk func(*replica) disk) {
	record := announce.records[0]
	for _, r := range announce.keyspace.replicas {
		switch {
		case !r.isRunning || r.isUnexpired(record):
		case r.entryEnds[getKey(record)] != 0:
			restartMachine(r.machine, getDisk)
		default:
			restartMachine(r.machine, getCurrentDisk)
		}
	}
}

// loseEntriesOfAnnounce leaves too few servers that cover the view, so the others must pull every replica.
// On even ticks the holder is cut off too.
func (s *schedule) loseEntriesOfAnnounce() {
	if announce := s.announceNewKey(draw(s.world, s.keyspaces[:]...), coordinatorSide); announce != nil {
		s.injectAfter(1, func() {
			restartAllButHolders(announce, draw(s.world, getBackup, replaceDisk))
			for _, r := range announce.keyspace.replicas {
				if r.isUnexpired(announce.records[0]) && s.now%2 == 0 {
					r.side = farSide
				}
			}
		})
	}
}

// announceBeyondSplit cuts off a whole replica set, which grants a deadline later. All but the holder then return with empty disks.
func (s *schedule) announceBeyondSplit() {
	k := draw(s.world, s.keyspaces[:]...)
	replicas := k.views[len(k.views)-1].replicas
	for _, r := range replicas {
		r.side = farSide
	}
	s.injectAfter(draw(s.world, horizon-2, 2*horizon), func() {
		announce := s.announceNewKey(k, farSide)
		if announce == nil {
			return
		}
		s.injectAfter(1, func() {
			for _, r := range slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return r.isUnexpired(announce.records[0]) }) {
				r.side = coordinatorSide
				restartMachine(r.machine, replaceDisk)
			}
		})
	})
}

// announceAfterJoins may still use the earlier view when the joiners have copied.
func (s *schedule) announceAfterJoins() {
	s.joinBeforeOutage()
	s.injectAfter(2, func() { s.announceNewKey(draw(s.world, s.keyspaces[:]...), coordinatorSide) })
}
