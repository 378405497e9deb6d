package filtermodel

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// tickCount is the length of a schedule. Each tick starts at most one epoch.
	tickCount = 6 * retention
	// startTime keeps every clock positive.
	startTime = clockTolerance + 1

	// Indexes of world.keyspaces.
	v1, v2 = 0, 1
	// The two sides of a split.
	coordinatorSide, farSide = 0, 1
	// noEpoch is the epoch of an empty disk.
	noEpoch = -1
)

// epochSet is indexed by epoch.
type epochSet [tickCount + 1]bool

// machine is a server process. It is a replica in v2 only while it isUpgraded.
type machine struct {
	world                   *world
	isRunning, isUpgraded   bool
	side, clockOffset       int
	recordQuota, entryQuota int
	replicas                [2]*replica
}

func (m *machine) getClock() int { return m.world.now + m.clockOffset }

// disk is the durable state of one replica. A backup is a copy of it.
type disk struct {
	store
	// epoch is the newest known one. The server acknowledges no write of an earlier epoch.
	epoch int
	// firstEpoch is the first one that lists this disk, and firstOwnEpoch the first
	// since its last unclean start that the server covers by being a replica.
	firstEpoch, firstOwnEpoch int
	// ownCoverage has the epochs that it covers by being a replica. The other two include those.
	ownCoverage, filterCoverage, recordCoverage epochSet
	// intentCount is the intents that it has stored.
	intentCount int
}

func newDisk() disk { return disk{epoch: noEpoch, firstEpoch: math.MaxInt, firstOwnEpoch: math.MaxInt} }

// replica is one machine in one keyspace.
type replica struct {
	*machine
	disk
	keyspace *keyspace
	distance uint64
	backup   *disk
	// isAccepted means that the coordinators have accepted the disk since the start.
	isAccepted bool
	// acceptanceTime is that of the first grant since the start.
	acceptanceTime, leaseEnd int
	copy                     *copyJob

	// The coordinators' state.
	isListed            bool
	joinTime, grantTime int
	grantedEpoch        int
	// suspicionTime is the epochTime at which its lease expired, or 0 unless that is why it is unlisted.
	suspicionTime int
}

func (r *replica) isUp() bool { return r.isRunning && (r.isUpgraded || r.keyspace.index == v1) }

// isReachableFrom is false for a legacy store, whose release speaks another message format.
func (r *replica) isReachableFrom(side int) bool { return r.isUp() && r.side == side && !r.isLegacy }

func (r *replica) isReplicaIn(epoch int) bool {
	return epoch != noEpoch && slices.Contains(r.keyspace.views[epoch].replicas, r)
}

// adoptEpoch fences the server, and adds its own epochs up to epoch to its coverage.
func (r *replica) adoptEpoch(epoch int) {
	for r.epoch < epoch {
		if r.epoch++; r.epoch >= r.firstOwnEpoch && r.isReplicaIn(r.epoch) {
			r.ownCoverage[r.epoch], r.filterCoverage[r.epoch], r.recordCoverage[r.epoch] = true, true, true
		}
	}
}

// restart is an unclean start from saved, which may be a backup that nobody detects.
func (r *replica) restart(saved disk) {
	r.disk, r.isAccepted, r.leaseEnd, r.copy = saved, false, 0, nil
	if r.epoch != noEpoch {
		r.keyspace.recordRollback(r)
	}
	if r.epoch != noEpoch && r.world.Mutation != RestoreKeepsCoverage {
		r.ownCoverage[r.epoch], r.filterCoverage[r.epoch], r.recordCoverage[r.epoch], r.firstOwnEpoch = false, false, false, math.MaxInt
	}
}

type view struct {
	replicas []*replica
	// endTime is the epochTime at which the next view was published.
	endTime int
	// isFullyPulled means that some server has covered the epoch by a pull of every replica.
	isFullyPulled bool
}

type keyspace struct {
	index int
	// replicas is in ascending order of distance from the keys.
	replicas []*replica
	// views is indexed by epoch.
	views         []*view
	isViewStale   bool
	confirmations []confirmation
	intents       []*intent
}

// findClosest returns up to count of the closest eligible replicas.
func (k *keyspace) findClosest(count int, isEligible func(*replica) bool) (closest []*replica) {
	for _, r := range k.replicas {
		if len(closest) < count && isEligible(r) {
			closest = append(closest, r)
		}
	}
	return closest
}

type world struct {
	Rules
	random    *rand.Rand
	now       int
	machines  []*machine
	keyspaces [2]*keyspace
	provider  provider
	writes    []*write

	// filterStart is the time from which filters prove absence.
	filterStart int

	areCoordinatorsDown bool
	// epochTime is the ticks in which the coordinators ran. No gap ends by its age before suspensionEnd.
	epochTime, suspensionEnd int
	// removalStart gives servers a lease to renew after an outage of the coordinators.
	removalStart     int
	renewInterval    int
	grantProbability float64
	// filterPullProbability is the share of the pulls of records that also pull the filter.
	filterPullProbability float64
}

// addMachine adds a running server. A larger closeness makes it more likely to be a replica.
func (w *world) addMachine(closeness int) *machine {
	m := &machine{world: w, isRunning: true, isUpgraded: true, recordQuota: recordCount, entryQuota: keyCount}
	for index, k := range w.keyspaces {
		m.replicas[index] = &replica{machine: m, disk: newDisk(), keyspace: k, distance: w.random.Uint64() >> closeness}
		k.replicas = append(k.replicas, m.replicas[index])
		slices.SortFunc(k.replicas, func(a, b *replica) int { return cmp.Compare(a.distance, b.distance) })
	}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) findReachable(k *keyspace, side int) []*replica {
	return k.findClosest(w.ReplicaCount, func(r *replica) bool { return r.isReachableFrom(side) })
}

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

// drawClockOffset prefers the extremes, at which a missing margin shows.
func (w *world) drawClockOffset() int { return draw(w, -clockTolerance, 0, clockTolerance) }

func draw[T any](w *world, options ...T) T { return options[w.random.IntN(len(options))] }

// drawSubset returns up to count of elements, in random order.
func drawSubset[T any](w *world, elements []T, count int) []T {
	shuffled := slices.Clone(elements)
	w.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}
