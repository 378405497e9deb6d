package quorum

import (
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// recoveryDepth is the steps after the write in each history.
const recoveryDepth = 4

// stateHashSeed keys the visited states, which would take gigabytes in full.
var stateHashSeed = maphash.MakeSeed()

// recoveryState extends the model by restored disks, keyspaces below a full replica set,
// and the product's copy, which fills one gap at a time and stops at the copier's own coverage.
type recoveryState struct {
	modelState
	withheld [modelServerCount]withheldCoverage
	// firstHolders had the record at its write, and takenHolders is all holders since removed, wiped or restored.
	firstHolders, takenHolders servers
	// full is the servers whose quota refuses the record, and dependencies is membership's for each server.
	full         servers
	dependencies [modelServerCount]servers
}

// withheldCoverage is membership.Verification for one key. firstEpoch is 0 if nothing is withheld.
type withheldCoverage struct {
	firstEpoch, restartEpoch view.Epoch
	sources                  servers
	hasLaterRemoval          bool
}

func (s *recoveryState) withhold(server int, firstEpoch view.Epoch, sources servers) {
	w := &s.withheld[server]
	if w.sources |= sources &^ (1 << server); w.firstEpoch == 0 || firstEpoch < w.firstEpoch {
		w.firstEpoch = firstEpoch
	}
}

// getReported returns the state with the coverage that the servers report.
func (s *recoveryState) getReported() *modelState {
	reported := s.modelState
	for server, w := range s.withheld {
		if w.firstEpoch != 0 {
			reported.covered[server] &= 1<<w.firstEpoch - 1
		}
	}
	return &reported
}

func (s *modelState) getCoverage(server int) (covered coverage.Map) {
	for epoch := range s.epoch + 1 {
		if s.covered[server]>>epoch&1 == 1 {
			covered = covered.Add(keyspace.FullSet(), coverage.Interval{First: epoch, Last: epoch})
		}
	}
	return covered
}

func selectKeys(isSelected bool) keyspace.Set {
	if isSelected {
		return keyspace.FullSet()
	}
	return keyspace.Set{}
}

// verify pulls from reachable, and reports whether that ends the verification.
func (s *recoveryState) verify(server int, reachable servers) bool {
	w, replicas, reported := s.withheld[server], s.replicas[s.epoch], s.getReported()
	evidence := PullEvidence{Rules: modelRules, ReplicaCount: replicas.count()}
	if w.restartEpoch == 0 {
		evidence.IntactEpoch, evidence.IntactKeys = w.firstEpoch-1, s.getCoverage(server).GetKeys(coverage.Interval{Last: w.firstEpoch - 1})
	}
	for source := range modelServerCount {
		isRequired := replicas.has(source) || w.sources.has(source) && s.listed.has(source)
		isAwaited := w.sources.has(source) && !s.listed.has(source) && w.restartEpoch != 0
		if source == server || !isRequired && !w.sources.has(source) {
			continue
		}
		pull := Pull{ReplicaKeys: selectKeys(replicas.has(source)), RequiredKeys: selectKeys(isRequired), AwaitedKeys: selectKeys(isAwaited), AwaitedEpochs: coverage.Interval{First: w.firstEpoch, Last: w.restartEpoch}}
		if pull.PastKeys = selectKeys(w.sources.has(source)); reachable.has(source) && (isRequired || isAwaited) {
			pull.PulledKeys, pull.Coverage = keyspace.FullSet(), reported.getCoverage(source)
			s.copyRecord(source, server)
		}
		evidence.Pulls = append(evidence.Pulls, pull)
	}
	s.withheld[server] = withheldCoverage{}
	return !evidence.SelectVerified(keyspace.FullSet(), s.epoch).IsEmpty()
}

func (s *recoveryState) copyRecord(source, server int) {
	s.dependencies[server] |= s.dependencies[source] &^ (1 << server)
	if s.holders.has(source) && s.full.has(server) {
		s.dependencies[server] |= 1 << source
	} else if s.holders.has(source) {
		s.holders |= 1 << server
	}
}

// copyNewestGap is replication's computeCoverage with the sources in reachable. It reports whether coverage grew.
func (s *recoveryState) copyNewestGap(server int, reachable servers) bool {
	epoch, reported := s.findSpanStart(server, s.epoch)-1, s.getReported()
	required := s.replicas[s.epoch] | s.selectDisplaced(epoch)
	copied := (s.replicas[epoch] | required) & reachable &^ (1 << server)
	if s.full.has(server) {
		copied &^= s.holders
	}
	for first := range epoch + 1 {
		epochs := uint16(2<<epoch - 1<<first)
		coveringCount, uncopiedCount, isAnyListed := 0, 0, false
		for source := range modelServerCount {
			if copied.has(source) && reported.covered[source]&epochs == epochs {
				coveringCount++
			}
			isSameDisk := s.incarnations[epoch][source] == s.incarnations[s.epoch][source]
			hasGap := reported.covered[source]&epochs != epochs
			isCopied := isSameDisk && (source == server || copied.has(source) && !hasGap)
			if s.replicas[epoch].has(source) && !isCopied {
				uncopiedCount, isAnyListed = uncopiedCount+1, isAnyListed || s.isListed(source, epoch)
			}
		}
		if coveringCount >= modelRules.GetSourceQuorum() && (uncopiedCount <= SpareCount || !isAnyListed && required&^copied == 1<<server) {
			for source := range modelServerCount {
				if copied.has(source) {
					s.copyRecord(source, server)
				}
			}
			s.covered[server] |= epochs
			return true
		}
	}
	return false
}

// startView follows a change of the listing, in which removed was taken out.
func (s *recoveryState) startView(removed servers) {
	previous := s.replicas[s.epoch-1]
	s.selectReplicas()
	s.takenHolders |= removed & s.holders
	for server := range modelServerCount {
		s.dependencies[server] &= s.listed
		if w := &s.withheld[server]; removed != 0 && w.firstEpoch != 0 {
			w.hasLaterRemoval = true
		}
		if removed != 0 && s.listed.count() < modelReplicaCount && (previous &^ removed).has(server) {
			s.withhold(server, s.epoch, previous)
		}
	}
}

func (s *recoveryState) forEachStep(visit func(step string, server int, next *recoveryState)) {
	for server := range modelServerCount {
		var gapped servers
		if s.replicas[s.epoch].has(server) && s.findSpanStart(server, s.epoch) > 0 {
			gapped = 1 << server
		}
		next := *s
		next.startEpoch()
		next.listed ^= 1 << server
		if next.startView(s.listed &^ next.listed); next.replicas[next.epoch] != s.replicas[s.epoch] && next.listed.count() >= modelRules.GetSourceQuorum() {
			visit("list or remove", server, &next)
		}
		if !s.replicas[s.epoch].has(server) {
			continue
		}
		if (s.holders | gapped).has(server) {
			next = *s
			next.startEpoch()
			next.incarnations[next.epoch][server]++
			next.covered[server], next.withheld[server] = 0, withheldCoverage{}
			next.holders, next.takenHolders = next.holders&^(1<<server), next.takenHolders|s.holders&(1<<server)
			next.startView(1 << server)
			visit("wipe", server, &next)
		}
		for _, reachable := range []servers{^s.holders, ^servers(0)} {
			if next = *s; s.findSpanStart(server, s.epoch) > 0 && next.copyNewestGap(server, reachable) {
				visit("copy", server, &next)
			}
			if next = *s; s.withheld[server].firstEpoch != 0 && next.verify(server, reachable) {
				visit("verify", server, &next)
			}
		}
	}
}

// restore gives servers a backup of the view of the write, from before the write.
func (s *recoveryState) restore(restored servers) {
	s.holders, s.takenHolders = s.holders&^restored, restored&s.firstHolders
	for server := range modelServerCount {
		if restored.has(server) {
			s.withhold(server, s.epoch, s.replicas[s.epoch])
			s.withheld[server].restartEpoch = s.epoch
		}
	}
}

// isPromised reports whether the record must not be reported missing.
func (s *recoveryState) isPromised() bool {
	if s.isConfirmed && s.full != 0 { // full servers cannot outlast the holders on which they depend
		return s.firstHolders&^s.takenHolders != 0
	}
	if s.isConfirmed {
		return s.holders != 0
	}
	return s.takenHolders.count() < MinHolderCount
}

// isReportedMissing reports whether the servers without the record make an absence quorum.
func (s *recoveryState) isReportedMissing() bool {
	evidence, witnesses := s.getReported().newEvidence(^s.holders)
	for server := range witnesses {
		witnesses[server].Dependencies = selectWitnesses(witnesses, s.dependencies[server])
	}
	completeCount, withheldCount, hasUncountable := 0, 0, false
	for server, w := range s.withheld {
		switch {
		case !s.replicas[s.epoch].has(server):
		case evidence.IsComplete(&witnesses[server], s.epoch):
			completeCount++
		case w.firstEpoch == 0:
		case s.findSpanStart(server, s.epoch) > 0 || w.restartEpoch != 0 && w.sources&^s.listed != 0 ||
			w.hasLaterRemoval && w.sources&s.listed&^s.replicas[s.epoch] != 0:
			hasUncountable = true
		default:
			withheldCount++
		}
	}
	if !hasUncountable && evidence.HasReadAllListed() {
		completeCount += withheldCount
	}
	return completeCount >= modelRules.GetAbsenceQuorum(len(evidence.Replicas))
}

// findMiss returns the steps to a state in which a promised record is reported missing, or nil.
func (s *recoveryState) findMiss(depth int, seen map[uint64]int) (steps []string) {
	hash := maphash.Comparable(stateHashSeed, *s)
	if seenDepth, isSeen := seen[hash]; isSeen && seenDepth >= depth || !s.isPromised() {
		return nil
	}
	if seen[hash] = depth; s.isReportedMissing() {
		return []string{"lookup"}
	}
	if depth > 0 {
		s.forEachStep(func(step string, server int, next *recoveryState) {
			if steps == nil {
				if rest := next.findMiss(depth-1, seen); rest != nil {
					steps = append([]string{fmt.Sprintf("%s %d", step, server)}, rest...)
				}
			}
		})
	}
	return steps
}

// newRecoveryState has listedCount servers listed from server 3 on, and the record on the replicas in the bitmap subset.
func newRecoveryState(listedCount int, subset servers) *recoveryState {
	s := &recoveryState{firstHolders: subset << 3}
	s.listed, s.holders, s.isConfirmed = (1<<listedCount-1)<<3, s.firstHolders, subset.count() > MinHolderCount
	s.selectReplicas()
	s.startEpoch()
	s.selectReplicas()
	return s
}

func TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks(t *testing.T) {
	for _, listedCount := range []int{modelReplicaCount, modelReplicaCount + 1, modelReplicaCount + 3} {
		t.Run(fmt.Sprintf("%d members", listedCount), func(t *testing.T) {
			t.Parallel()
			seen := map[uint64]int{}
			for _, holders := range []servers{0b000111, 0b111000, 0b001111, 0b111100} {
				for restored := holders; ; restored = (restored - 1) & holders {
					start := newRecoveryState(listedCount, holders)
					start.restore(restored << 3)
					if steps := start.findMiss(recoveryDepth, seen); steps != nil {
						t.Fatalf("a record on servers %012b, of which %012b are restored, is reported missing after %q", start.firstHolders, restored<<3, steps)
					}
					if restored == 0 {
						break
					}
				}
			}
			t.Logf("%d states", len(seen))
		})
	}
}

// A join displaces a holder. The joiner loses its disk before it copies, and so do the other two holders.
func TestModelHasNoAbsenceQuorumAfterTheSuccessorsOfDisplacedHoldersAreLost(t *testing.T) {
	s := newRecoveryState(modelReplicaCount, 0b111000)
	for _, expected := range []string{"list or remove 0", "wipe 0", "wipe 6", "wipe 7"} {
		previous := s
		previous.forEachStep(func(step string, server int, next *recoveryState) {
			if fmt.Sprintf("%s %d", step, server) == expected {
				s = new(*next)
			}
		})
		if s == previous || !s.isPromised() {
			t.Fatalf("the step %q is impossible, or ends the promise", expected)
		}
	}
	if s.isReportedMissing() {
		t.Errorf("a record on the listed servers %012b is reported missing", s.holders)
	}
}

// Every server without the record is full, or only the restored ones are.
func TestModelHasNoAbsenceQuorumAmongFullServers(t *testing.T) {
	t.Parallel()
	seen := map[uint64]int{}
	for _, listedCount := range []int{modelReplicaCount, modelReplicaCount + 3} {
		for holders, restored := range map[servers]servers{0b000111: 0b000001, 0b111000: 0b001000, 0b001111: 0b000111, 0b111100: 0b011100} {
			for _, full := range []servers{restored << 3, ^((holders &^ restored) << 3)} {
				start := newRecoveryState(listedCount, holders)
				start.restore(restored << 3)
				start.full = full
				for server := range modelServerCount {
					if (restored << 3).has(server) && !start.verify(server, ^servers(0)) {
						t.Fatalf("the full server %d cannot end its verification", server)
					}
				}
				if steps := start.findMiss(recoveryDepth, seen); steps != nil {
					t.Fatalf("a record on servers %012b, with %012b full, is reported missing after %q", start.firstHolders, full, steps)
				}
			}
		}
	}
}
