package runner

import (
	"math/rand/v2"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// randomDrawCount is the draws after which drawAvailable scans instead.
const randomDrawCount = 16

// population is every node of a run.
type population struct {
	// nodes is indexed by NodeID, and starts with the coordinators.
	nodes  []*node
	byPeer map[identity.PeerID]*node
	// slots has the slots of all cohorts, and cohortSlots those of each.
	slots       []*slot
	cohortSlots map[string][]*slot
	// localSlots has the slots of this machine by cohort, and all under an empty name.
	localSlots       map[string][]*slot
	servers, clients tally
}

// slot is one member of a cohort. Its node changes when its id does.
type slot struct {
	cohort  *scenario.Cohort
	node    *node
	machine int
	// threshold is the share from which the upgrade curve upgrades the slot.
	threshold float64
	// curveVersion is what the curve last asked for. The timeline may have
	// changed version, which applies to every start, since.
	curveVersion, version keyspace.Version
}

// tally counts the running peers of a role.
type tally struct{ runningCount, upgradedCount int }

func (t tally) getShare() float64 {
	if t.runningCount == 0 {
		return 1
	}
	return float64(t.upgradedCount) / float64(t.runningCount)
}

func (r *runner) createCoordinators() (seeds []world.KeySeed) {
	r.population.byPeer, r.population.cohortSlots = map[identity.PeerID]*node{}, map[string][]*slot{}
	r.population.localSlots = map[string][]*slot{}
	r.initializeLinks()
	for index := range r.scenario.GetCoordinatorCount() {
		link := world.NodeLink{Region: index % max(len(r.scenario.Network.Regions), 1)}
		seeds = append(seeds, r.createNode(config.RoleCoordinator, "", link).seed)
	}
	return seeds
}

func (r *runner) createNode(role config.Role, idPrefix string, link world.NodeLink) *node {
	n := &node{id: world.NodeID(len(r.population.nodes)), role: role, link: link}
	prefix, _ := keyspace.ParsePrefix(idPrefix) // the scenario is valid
	for isMatch := false; !isMatch; isMatch = prefix.Contains(n.position) {
		n.seed = r.drawKeySeed()
		n.peerID = n.seed.NewKey().ID()
		n.position = n.peerID.Position()
	}
	r.population.nodes, r.population.byPeer[n.peerID] = append(r.population.nodes, n), n
	r.addLink(link)
	return n
}

// assignNode gives s a node with a new key, which is not running.
func (r *runner) assignNode(s *slot) *node {
	cohort, regions := s.cohort, r.scenario.Network.Regions
	region := drawWeighted(r.random, len(regions), func(index int) float64 {
		if len(cohort.Regions) > 0 && !slices.Contains(cohort.Regions, regions[index].Name) {
			return 0
		}
		return regions[index].Weight
	})
	if cohort.HasEvenRegions {
		region = len(r.population.nodes) % len(regions)
	}
	s.node = r.createNode(cohort.Role, cohort.IDPrefix, newNodeLink(region, cohort.Link))
	s.node.slot = s
	s.node.baseConditions = world.Conditions{
		ClockOffset: openloop.ScaleDuration(cohort.MaxClockOffset.Get(), 2*r.random.Float64()-1),
		ClockDrift:  cohort.MaxClockDrift * (2*r.random.Float64() - 1),
	}
	return s.node
}

// newSlot returns a slot that belongs to no list.
func (r *runner) newSlot(cohort *scenario.Cohort, threshold, upgradedShare float64) *slot {
	s := &slot{cohort: cohort, threshold: threshold}
	s.curveVersion = s.getCurveVersion(upgradedShare)
	s.version = s.curveVersion
	r.assignNode(s)
	return s
}

// addSlots adds count slots to cohort, of which upgradedShare are upgraded.
func (r *runner) addSlots(cohort *scenario.Cohort, count int, upgradedShare float64) (added []*slot) {
	for _, rank := range r.random.Perm(count) {
		added = append(added, r.newSlot(cohort, (float64(rank)+0.5)/float64(count), upgradedShare))
	}
	p := &r.population
	firstMachine, machineCount := r.getPeerMachines()
	for index, s := range added {
		if s.machine = firstMachine + (len(p.slots)+index)%machineCount; r.isLocal(s.node) {
			p.localSlots[""], p.localSlots[cohort.Name] = append(p.localSlots[""], s), append(p.localSlots[cohort.Name], s)
		}
	}
	p.slots, p.cohortSlots[cohort.Name] = append(p.slots, added...), append(p.cohortSlots[cohort.Name], added...)
	return added
}

func (r *runner) addCohorts() {
	for i := range r.scenario.Cohorts {
		cohort := &r.scenario.Cohorts[i]
		r.addSlots(cohort, cohort.Count, cohort.Upgraded.GetShare(0))
	}
}

func (r *runner) findCohort(name string) *scenario.Cohort {
	return &r.scenario.Cohorts[r.scenario.FindCohort(name)]
}

// getSlots returns the slots of a cohort, or all for an empty name.
func (r *runner) getSlots(cohortName string) []*slot {
	if cohortName == "" {
		return r.population.slots
	}
	return r.population.cohortSlots[cohortName]
}

// drawAvailable returns a random available node of slots, or nil if there is none.
func drawAvailable(random *rand.Rand, slots []*slot) *node {
	if len(slots) == 0 {
		return nil
	}
	for range randomDrawCount {
		if n := slots[random.IntN(len(slots))].node; n.isAvailable() {
			return n
		}
	}
	for _, index := range random.Perm(len(slots)) {
		if n := slots[index].node; n.isAvailable() {
			return n
		}
	}
	return nil
}

// findClosest returns at most count servers that match filter, closest to position first.
func (r *runner) findClosest(position keyspace.Position, count int, filter func(*node) bool) (closest []*node) {
	compare := func(a, b *node) int { return position.CompareDistance(&a.position, &b.position) }
	for _, n := range r.population.nodes {
		if n.role != config.RoleServer || len(closest) == count && compare(n, closest[count-1]) > 0 || !filter(n) {
			continue
		}
		index, _ := slices.BinarySearchFunc(closest, n, compare)
		closest = slices.Insert(closest[:min(len(closest), count-1)], index, n)
	}
	return closest
}

// setRunning updates n and the adoption.
func (r *runner) setRunning(n *node, isRunning bool) {
	n.isRunning = isRunning
	p := &r.population
	counted := map[config.Role]*tally{config.RoleServer: &p.servers, config.RoleClient: &p.clients}[n.role]
	if counted == nil || n.isIsolated {
		return
	}
	previousShare, change := counted.getShare(), -1
	if isRunning {
		change = 1
	}
	if counted.runningCount += change; n.version == world.NewVersion || n.isDowngrading {
		counted.upgradedCount += change
	}
	if counted.getShare() != previousShare {
		r.recordAdoption()
	}
}

func (r *runner) recordAdoption() {
	r.record(history.Event{Adoption: &history.Adoption{ServerShare: r.population.servers.getShare(), ClientShare: r.population.clients.getShare()}})
}
