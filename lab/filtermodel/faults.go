package filtermodel

var allFaults = []func(*schedule){
	(*schedule).crashMachines, (*schedule).restartMachines, (*schedule).restoreMachines, (*schedule).wipeMachines,
	(*schedule).stopMachines, (*schedule).joinMachines, (*schedule).switchSoftware, (*schedule).cutOffMachines,
	(*schedule).cutOffHolders, (*schedule).cutOffEntries, (*schedule).toggleCoordinators, (*schedule).stepClocks,
	(*schedule).lowerQuotas, (*schedule).fillFilters, (*schedule).joinBeforeOutage,
	(*schedule).restoreDuringIntent, (*schedule).loseEntriesOfAnnounce, (*schedule).announceBeyondSplit, (*schedule).announceAfterJoins,
}

func (s *schedule) drawCount() int {
	return draw(s.world, 1, 1, 2, 3, getSourceQuorum(s.ReplicaCount), 1+s.random.IntN(s.ReplicaCount))
}

// drawMachines returns some replicas of a recent view, since faults elsewhere change nothing.
func (s *schedule) drawMachines() (machines []*machine) {
	views := draw(s.world, s.keyspaces[:]...).views
	recent := views[max(len(views)-draw(s.world, 1, 1, 2, 5), 0)]
	for _, r := range drawSubset(s.world, recent.replicas, s.drawCount()) {
		machines = append(machines, r.machine)
	}
	return machines
}

// restartMachine starts each replica of m from the disk that getDisk returns.
func restartMachine(m *machine, getDisk func(*replica) disk) {
	m.isRunning = true
	for _, r := range m.replicas {
		r.restart(getDisk(r))
	}
}

func getCurrentDisk(r *replica) disk { return r.disk }

func getBackup(r *replica) disk { return *r.backup }

func replaceDisk(r *replica) disk {
	r.backup = new(newDisk())
	return newDisk()
}

func (s *schedule) crashMachines() {
	for _, m := range s.drawMachines() {
		m.isRunning = false
	}
}

func (s *schedule) restartMachines() {
	for _, m := range s.drawMachines() {
		restartMachine(m, getCurrentDisk)
	}
}

func (s *schedule) restoreMachines() {
	for _, m := range s.drawMachines() {
		restartMachine(m, getBackup)
	}
}

func (s *schedule) wipeMachines() {
	for _, m := range s.drawMachines() {
		restartMachine(m, replaceDisk)
	}
}

// stopMachines removes servers at once, as a graceful stop does, but without a handoff.
func (s *schedule) stopMachines() {
	for _, m := range s.drawMachines() {
		if m.side == coordinatorSide && !s.areCoordinatorsDown {
			m.isRunning = false
			for _, r := range m.replicas {
				r.isListed, r.keyspace.isViewStale = false, true
			}
		}
	}
}

func (s *schedule) joinMachines() {
	closeness := s.random.IntN(6)
	for range min(s.drawCount(), 4*s.ReplicaCount-len(s.machines)) {
		s.backUpMachine(s.addMachine(closeness))
	}
}

// joinBeforeOutage leaves most servers under an older view than the joiners, with leases that still run.
func (s *schedule) joinBeforeOutage() {
	for range min(s.ReplicaCount-s.random.IntN(3), 4*s.ReplicaCount-len(s.machines)) {
		s.backUpMachine(s.addMachine(6))
	}
	s.isOutagePending = true
}

// switchSoftware upgrades servers, or downgrades them without a handoff.
func (s *schedule) switchSoftware() {
	isUpgrade := s.drawBool(0.6)
	for _, m := range s.drawMachines() {
		m.isUpgraded = isUpgrade
		restartMachine(m, getCurrentDisk)
	}
}

func (s *schedule) cutOffMachines() {
	for _, m := range s.drawMachines() {
		m.side = farSide
	}
}

func (s *schedule) cutOffReplicas(isSelected func(*replica) bool) {
	for _, r := range draw(s.world, s.keyspaces[:]...).replicas {
		if isSelected(r) {
			r.side = farSide
		}
	}
}

func (s *schedule) cutOffHolders() {
	record := s.random.IntN(keyCount) * serialsPerKey
	s.cutOffReplicas(func(r *replica) bool { return r.isServing(record) })
}

func (s *schedule) cutOffEntries() {
	key := s.random.IntN(keyCount)
	s.cutOffReplicas(func(r *replica) bool { return r.entryEnds[key] != 0 })
}

func (s *schedule) toggleCoordinators() { s.areCoordinatorsDown = !s.areCoordinatorsDown }

func (s *schedule) stepClocks() {
	offset := s.drawClockOffset()
	for _, m := range s.drawMachines() {
		m.clockOffset = offset
	}
}

func (s *schedule) lowerQuotas() {
	for _, m := range s.drawMachines() {
		m.recordQuota, m.entryQuota = draw(s.world, 0, 2, recordCount), draw(s.world, 1, keyCount, keyCount)
	}
}

// fillFilters makes every present server's filter full, as a flood of intents does. Later joiners have space.
func (s *schedule) fillFilters() {
	for _, m := range s.machines {
		m.entryQuota = 0
	}
	s.joinMachines()
}

// endFaults heals the split, starts the coordinators and restarts half of the stopped servers.
func (s *schedule) endFaults() {
	s.areCoordinatorsDown = false
	for _, m := range s.machines {
		if m.side = coordinatorSide; !m.isRunning && s.drawBool(0.5) {
			restartMachine(m, getCurrentDisk)
		}
	}
}
