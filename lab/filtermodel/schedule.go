package filtermodel

import (
	"math"
	"math/rand/v2"
)

// schedule is one run. It draws its own rates and its own subset of the faults, so that
// one fault dominates some runs, and others mix many.
type schedule struct {
	*world
	faults []func(*schedule)
	// The probabilities are for each tick.
	faultProbability, healProbability, copyProbability, repairProbability float64
	announceProbability, withdrawalProbability, refreshProbability        float64
	// slowWriteProbability is the share of writes that are delayed or cut short.
	slowWriteProbability float64
	// refreshLead is how long before its deadline a holder refreshes a record.
	refreshLead int
	// isOutagePending stops the coordinators after their work of this tick.
	isOutagePending bool
	// laterFaults has the remaining steps of fault sequences, by tick.
	laterFaults map[int][]func()
}

// Run runs the schedule of seed, and returns its first violation or nil.
func Run(rules Rules, seed uint64) (*Violation, Counts) {
	s := newCalmSchedule(rules, seed)
	s.drawAdversity()
	return s.run()
}

// newCalmSchedule returns a schedule without faults, and with no machine yet.
func newCalmSchedule(rules Rules, seed uint64) *schedule {
	w := &world{Rules: rules, random: rand.New(rand.NewPCG(seed, 0)), now: startTime, renewInterval: 1, grantProbability: 1, filterPullProbability: 1}
	w.keyspaces = [2]*keyspace{{index: v1}, {index: v2}}
	return &schedule{world: w, copyProbability: 1, announceProbability: 0.1, refreshProbability: 1, refreshLead: horizon, laterFaults: map[int][]func(){}}
}

func (s *schedule) drawAdversity() {
	w, count := s.world, s.ReplicaCount
	for range draw(w, count/2+2, count, count*3/2, count*2, count*3) {
		w.addMachine(0).clockOffset = w.drawClockOffset()
	}
	if w.drawBool(0.3) {
		s.addLegacyStores()
	}
	s.startNetwork()
	for range 1 + w.random.IntN(len(allFaults)) {
		s.faults = append(s.faults, draw(w, allFaults...))
	}
	w.renewInterval, w.grantProbability = draw(w, 1, 2, 3), draw(w, 0.7, 1, 1)
	s.faultProbability, s.healProbability = draw(w, 0.03, 0.1, 0.3), draw(w, 0.01, 0.05, 0.2)
	s.copyProbability, s.repairProbability = draw(w, 0.05, 0.3, 1), draw(w, 0, 0, 0.2, 1)
	s.announceProbability, s.withdrawalProbability = draw(w, 0.01, 0.03, 0.1, 0.4), draw(w, 0, 0.02, 0.1)
	s.refreshProbability, s.refreshLead = draw(w, 0, 0.05, 0.3, 1), draw(w, recordLifetime, horizon, retention)
	s.slowWriteProbability, w.filterPullProbability = draw(w, 0.2, 0.7, 1), draw(w, 0.5, 1, 1)
}

// addLegacyStores puts records of the earlier release on up to 3 holders each. Some holders
// are cut off, and keep that release until the split heals.
func (s *schedule) addLegacyStores() {
	for key := range keyCount / 2 {
		record := key * serialsPerKey
		s.provider.isProvided[record] = true
		for _, holder := range drawSubset(s.world, s.findReachable(draw(s.world, s.keyspaces[:]...), coordinatorSide), draw(s.world, 1, 3)) {
			holder.claims[record] = claim{s.now + recordLifetime, math.MaxInt}
		}
	}
	for _, m := range s.machines {
		for _, r := range m.replicas {
			if r.isLegacy = true; r.claims != [recordCount]claim{} && s.drawBool(0.2) {
				m.side = farSide
			}
		}
	}
	if s.Mutation != FilterFromLocalRecords {
		s.filterStart = retention + 2*clockTolerance
	}
}

// startNetwork publishes the first views, whose members are settled.
func (s *schedule) startNetwork() {
	for _, m := range s.machines {
		s.backUpMachine(m)
	}
	for _, k := range s.keyspaces {
		k.isViewStale = true
		s.runCoordinators(k)
		for _, r := range k.replicas {
			r.joinTime = -membershipLease
		}
	}
}

func (s *schedule) backUpMachine(m *machine) {
	for _, r := range m.replicas {
		r.backup = new(r.disk)
	}
}

func (s *schedule) run() (*Violation, Counts) {
	var counts Counts
	for s.now < tickCount {
		s.runTick()
		for _, k := range s.keyspaces {
			if violation := s.checkKeyspace(k, &counts); violation != nil {
				return violation, counts
			}
		}
	}
	return nil, counts
}

func (s *schedule) runTick() {
	w := s.world
	if w.now++; w.drawBool(s.faultProbability) {
		draw(w, s.faults...)(s)
	}
	for _, inject := range s.laterFaults[w.now] {
		inject()
	}
	if w.drawBool(s.healProbability) {
		s.endFaults()
	}
	if !w.areCoordinatorsDown {
		w.epochTime++
	}
	for _, k := range w.keyspaces {
		w.runCoordinators(k)
		for _, r := range k.replicas {
			r.deleteExpired()
		}
	}
	if s.isOutagePending {
		w.areCoordinatorsDown, s.isOutagePending = true, false
	}
	if w.drawBool(s.announceProbability) {
		s.announceKey(w.random.IntN(keyCount))
	}
	if w.drawBool(s.withdrawalProbability) {
		s.withdrawKey(w.random.IntN(keyCount))
	}
	for _, k := range w.keyspaces {
		s.runBackgroundWork(k)
	}
	w.runWrites()
	if m := draw(w, w.machines...); m.isRunning {
		s.backUpMachine(m)
	}
}

func (s *schedule) runBackgroundWork(k *keyspace) {
	w := s.world
	for _, r := range k.replicas {
		if w.drawBool(s.copyProbability) {
			w.runRecovery(r)
		}
	}
	if w.drawBool(s.repairProbability) {
		w.repairRecords(k, s.drawSide())
	}
	if w.now%2 == 0 {
		s.renewCatalog(k)
	}
	nearby := w.findReachable(k, s.drawSide())
	if len(nearby) > 0 && w.drawBool(s.refreshProbability) {
		s.refreshDeadlines(draw(w, nearby...))
	}
	if len(nearby) > 0 && k.index == v1 && w.drawBool(s.announceProbability) {
		s.convertRecord(draw(w, nearby...))
	}
}
