package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// stalledLeaseCount is the leases after which a verification is reported as stalled.
// A silent source is removed sooner.
const stalledLeaseCount = 3

// maxRestartProbeCount is the probes of one pass after a restart. One source that has pulled an awaited server is enough.
const maxRestartProbeCount = 4

// verifier makes the pulls of a membership.Verification. It needs no coverage from
// its sources, so servers that all restart together do not wait for each other.
type verifier struct {
	// timer starts a pass, and checkTimer judges the pulls that have ended.
	timer, checkTimer *host.Timer
	// run is nil while nothing is withheld.
	run *verifierRun
}

// verifierRun has the pulls since the latest shrink, in one generation.
type verifierRun struct {
	generation  uint64
	shrinkEpoch view.Epoch
	startTime   time.Duration
	sources     map[identity.PeerID]*pullState
	passCount   int
	hasWarned   bool
	// awaited, which may be nil, is as of the latest pass. An outdated age only excludes more pulls.
	awaited *wire.AwaitedReplicas
}

// pullState is the sessions with one source.
type pullState struct {
	// runningCounts is by address, so that the timeouts at a former one delay no pull.
	runningCounts map[identity.Endpoint]int
	// probeTime is the earliest uptime for the next probe of the pulled keys.
	probeTime time.Duration
	// silenceEnd is as in copies.silenceEnds.
	silenceEnd time.Duration
	// pulledKeys is where all its records are durable here, and refusedKeys where a quota refused some.
	pulledKeys, refusedKeys keyspace.Set
	// handedOffKeys is where its records from before the restart are here without a pull of this
	// run: it has stopped and a pulled server had them, or it was copied, or pulled before a shrink.
	handedOffKeys keyspace.Set
	// indirectKeys is as in quorum.Pull.
	indirectKeys keyspace.Set
	// covered is what it vouched for in those sessions.
	covered coverage.Map
	// removalEpoch is when a source of another region was last seen to be no member, or 0.
	removalEpoch view.Epoch
	// endpoint is such a source's latest address, or zero.
	endpoint identity.Endpoint
}

// addCoverage starts over if the sets of one source's replies grow too large together.
func (s *pullState) addCoverage(added coverage.Map) {
	if !keyspace.NewOverlay(reconcile.MaxCombinedNodeCount).TryAdd(slices.Concat(reconcile.ListCellKeys(s.covered), reconcile.ListCellKeys(added))...) {
		s.covered = nil
	}
	s.covered = s.covered.Merge(added)
}

func (r *verifierRun) getSource(id identity.PeerID) *pullState {
	if r.sources[id] == nil {
		r.sources[id] = &pullState{runningCounts: map[identity.Endpoint]int{}}
	}
	return r.sources[id]
}

// updateVerification runs whenever the member may have withheld coverage, or its view has changed.
func (rv *Recoverer) updateVerification() {
	pending, run := rv.Member.GetVerification(), rv.verifier.run
	if pending.Keys.IsEmpty() {
		rv.verifier.run = nil
		return
	}
	if run == nil || run.generation != rv.Member.GetGeneration() || run.shrinkEpoch != pending.ShrinkEpoch {
		rv.verifier.run = &verifierRun{generation: rv.Member.GetGeneration(), shrinkEpoch: pending.ShrinkEpoch, startTime: rv.Router.Uptime(), sources: map[identity.PeerID]*pullState{}}
		if run != nil && run.generation == rv.Member.GetGeneration() {
			// A shrink voids the pulls as evidence of its own epochs only, and may have removed their sources.
			for id, state := range run.sources {
				next := rv.verifier.run.getSource(id)
				if next.handedOffKeys = state.handedOffKeys.Union(state.pulledKeys); pending.Causes&membership.CauseRestart != 0 {
					next.runningCounts = state.runningCounts // those pulls go on
				}
			}
		}
	}
	rv.verifier.timer.Schedule(0)
}

// startVerificationPass pulls again from each source that has failed, and probes each that had not caught up.
func (rv *Recoverer) startVerificationPass() {
	rv.updateVerification()
	rv.verifier.timer.Stop()
	run := rv.verifier.run
	if run == nil {
		return
	}
	rv.verifier.timer.Schedule(flow.GetBackoff(rv.Router.GetHedgeDelay(), rv.Router.Network.RenewInterval, run.passCount))
	if rv.checkVerification(); rv.verifier.run != run || !rv.Member.CanCopy() {
		return
	}
	if reason := rv.DescribeStalledVerification(); reason != "" && !run.hasWarned {
		run.hasWarned = true
		rv.Logger.Warn("cannot verify the store against the other replicas", "keyspace", rv.Version, "reason", reason)
	}
	gapView, gapKeys := rv.findGapView(rv.Member.GetVerification().Keys.Intersect(rv.getDueKeys()))
	if gapView == nil && !gapKeys.IsEmpty() && rv.Router.Uptime()-run.startTime < rv.Router.GetHedgeDelay()/2 {
		return // fetchPastView starts the next pass
	}
	sources := rv.listVerificationSources(run)
	slices.SortStableFunc(sources, func(a, b verificationSource) int {
		return cmp.Compare(run.getSource(a.endpoint.ID).probeTime, run.getSource(b.endpoint.ID).probeTime)
	})
	awaitedServers, awaitedKeys := rv.listAwaitedSources(run, sources)
	run.passCount, run.awaited = run.passCount+1, rv.newAwaitedReplicas(awaitedServers)
	probedKeys, probeCount := rv.Member.GetVerification().Keys.Subtract(selectUnpulledKeys(run, sources).Subtract(awaitedKeys)), 0
	for _, source := range sources {
		state := run.getSource(source.endpoint.ID)
		if state.runningCounts[source.endpoint] > 0 || source.requiredKeys.IsEmpty() && rv.Router.Uptime() < state.silenceEnd {
			continue
		}
		if keys := source.getKeys().Subtract(state.pulledKeys); !keys.IsEmpty() {
			copiedKeys := gapView.GetKeysOf(source.endpoint.ID).Intersect(gapKeys).Subtract(state.pulledKeys) // for countPullAsCopy
			rv.pullForVerification(run, source.endpoint, keys.Union(copiedKeys))
		}
		// A complete source can still learn that it stands for an awaited one.
		keys := source.getKeys().Intersect(state.pulledKeys).Subtract(rv.getCompleteKeys(state).Subtract(awaitedKeys))
		switch {
		case rv.Router.Uptime() < state.probeTime || keys.Intersect(probedKeys).IsEmpty():
		case run.awaited != nil && probeCount == maxRestartProbeCount:
			rv.verifier.timer.Schedule(rv.Router.Network.RenewInterval / maxRestartProbeCount)
		default:
			probeCount++
			rv.probeSource(run, source, keys)
		}
	}
}

// findGapView returns those of keys that have the newest gap, and the view in which that ends, or nil if it is unknown.
func (rv *Recoverer) findGapView(keys keyspace.Set) (*view.View, keyspace.Set) {
	epoch, gapKeys := rv.Member.FindGap(keys)
	for _, past := range rv.history.views {
		if hasAny, _ := gapKeys.Classify(past.Prefix); hasAny && past.containsEpoch(epoch) {
			return past.View, gapKeys
		}
	}
	return nil, gapKeys
}

// probeSource repeats a finished pull only if the source has gained coverage or a handoff that
// the evidence counts. Servers that wait for each other would otherwise compare their stores continuously.
func (rv *Recoverer) probeSource(run *verifierRun, source verificationSource, keys keyspace.Set) {
	state := run.getSource(source.endpoint.ID)
	probe := rv.reconciler.NewPullSession(wire.PurposeCatchUp, source.endpoint, keys)
	probe.NeedsSource, probe.IsProbe, probe.Awaited = true, true, run.awaited
	state.runningCounts[source.endpoint]++
	probe.Start(func(result reconcile.Outcome) {
		state.runningCounts[source.endpoint]--
		state.probeTime = rv.getSilenceEnd(run.startTime)
		switch {
		case rv.verifier.run != run || !rv.Member.CanCopy():
		case result.Source == nil:
			rv.locateSource(run, source.endpoint.ID)
		default:
			hasNewEvidence := !rv.selectGainedKeys(state.covered, result.Source.Coverage).Intersect(keys).IsEmpty()
			rv.visitUncountedDepartures(run, probe, func(*keyspace.Set, keyspace.Set) { hasNewEvidence = true })
			if hasNewEvidence {
				rv.pullForVerification(run, source.endpoint, keys)
			}
		}
	})
}

// listAwaitedSources returns the unpulled ones among sources for which another server's pull may stand, and their keys.
// Those are the removed ones, and the last few listed ones. One slow server would otherwise have to answer all its neighbors.
func (rv *Recoverer) listAwaitedSources(run *verifierRun, sources []verificationSource) (servers []identity.PeerID, keys keyspace.Set) {
	var indirectKeys keyspace.Set
	unpulled := make([]keyspace.Set, len(sources))
	if pending := rv.Member.GetVerification(); pending.Causes == membership.CauseRestart {
		for i, source := range sources {
			unpulled[i] = source.requiredKeys.Subtract(run.getSource(source.endpoint.ID).pulledKeys)
		}
		indirectKeys = pending.Keys.Subtract(keyspace.SelectAtLeast(rv.Router.Network.GetQuorums().GetSourceQuorum(), unpulled))
	}
	for i, source := range sources {
		state := run.getSource(source.endpoint.ID)
		slowKeys := unpulled[i].Intersect(indirectKeys).Intersect(source.pastKeys).Subtract(state.indirectKeys)
		if awaited := source.awaitedKeys.Subtract(state.pulledKeys).Union(slowKeys); !awaited.IsEmpty() {
			servers, keys = append(servers, source.endpoint.ID), keys.Union(awaited)
		}
	}
	return servers, keys
}

// selectUnpulledKeys returns the keys with so many unpulled replicas that no coverage of the others verifies them.
func selectUnpulledKeys(run *verifierRun, sources []verificationSource) keyspace.Set {
	var unpulled []keyspace.Set
	for _, source := range sources {
		state := run.getSource(source.endpoint.ID)
		if !state.refusedKeys.IsEmpty() { // 3 complete replicas may then suffice
			return keyspace.Set{}
		}
		unpulled = append(unpulled, source.replicaKeys.Subtract(state.pulledKeys))
	}
	return keyspace.SelectAtLeast(quorum.MinHolderCount, unpulled)
}

// selectGainedKeys returns the keys in which only current has an interval that quorum.PullEvidence asks for.
func (rv *Recoverer) selectGainedKeys(previous, current coverage.Map) (keys keyspace.Set) {
	if !keyspace.NewOverlay(reconcile.MaxCombinedNodeCount).TryAdd(slices.Concat(reconcile.ListCellKeys(previous), reconcile.ListCellKeys(current))...) {
		previous = nil
	}
	pending := rv.Member.GetVerification()
	intervals := []coverage.Interval{{Last: rv.Member.GetView().Epoch}}
	if pending.Causes == membership.CauseShrink {
		intervals = append(intervals, coverage.Interval{Last: pending.FirstEpoch - 1})
	}
	for _, past := range pending.Sources {
		if awaited := (coverage.Interval{First: pending.FirstEpoch, Last: past.RestartEpoch}); past.RestartEpoch != 0 && !slices.Contains(intervals, awaited) {
			intervals = append(intervals, awaited)
		}
	}
	for _, interval := range intervals {
		keys = keys.Union(current.GetKeys(interval).Subtract(previous.GetKeys(interval)))
	}
	return keys
}

func (rv *Recoverer) pullForVerification(run *verifierRun, endpoint identity.Endpoint, keys keyspace.Set) {
	state, pull := run.getSource(endpoint.ID), rv.reconciler.NewPullSession(wire.PurposeCatchUp, endpoint, keys)
	pull.NeedsSource, pull.Awaited = true, run.awaited
	if past, _ := rv.findGapView(keys.Intersect(rv.Member.GetKeys())); run.passCount == 1 && past != nil && past.FindMember(rv.Self) == nil {
		pull.ViewDelta = view.NewDelta(past, pull.View) // which has just listed this server
	}
	pull.IsObsolete = func() bool {
		return rv.verifier.run != run && rv.Member.GetVerification().Causes&membership.CauseRestart == 0 || run.generation != rv.Member.GetGeneration()
	}
	pull.GetNeededKeys = func() keyspace.Set { return rv.Member.GetVerification().Keys }
	pull.OnSplit = func(sparseKeys keyspace.Set) { rv.pullForVerification(run, endpoint, sparseKeys) }
	finish := func(result reconcile.Outcome) {
		if state.runningCounts[endpoint]--; result.Source != nil {
			state.addCoverage(result.Source.Coverage.Restrict(result.ComparedKeys))
		}
		rv.verifier.checkTimer.Schedule(rv.Router.GetHedgeDelay() / 4)
	}
	state.runningCounts[endpoint]++
	rv.startPull(pullVerification, pull, func(result reconcile.Outcome) {
		switch {
		case errors.Is(result.Err, store.ErrQuota):
			state.refusedKeys = state.refusedKeys.Union(keys)
			state.pulledKeys = state.pulledKeys.Subtract(keys) // the probe's coverage is newer than any pull
			probe := rv.reconciler.NewPullSession(wire.PurposeCatchUp, endpoint, keys)
			probe.NeedsSource, probe.IsProbe = true, true
			probe.Start(finish)
			return
		case result.Err == nil:
			state.pulledKeys = state.pulledKeys.Union(result.ComparedKeys)
			rv.countDeparted(run, pull)
			rv.countPullAsCopy(run.generation, pull)
			if rv.verifier.run != run {
				rv.noteAwaitedPull(run.generation, endpoint.ID, result.ComparedKeys)
			}
		case rv.verifier.run == run:
			if pull.Received == nil && errors.Is(result.Err, host.ErrTimeout) {
				state.silenceEnd = rv.getSilenceEnd(run.startTime)
			}
			rv.locateSource(run, endpoint.ID)
		}
		finish(result)
	})
}

// noteAwaitedPull follows a pull outside the present run, begun in generation. It has
// the source's records from before the restart, so a later loss of that source blocks nothing.
func (rv *Recoverer) noteAwaitedPull(generation uint64, id identity.PeerID, keys keyspace.Set) {
	if run := rv.verifier.run; run != nil && run.generation == generation {
		if state := run.getSource(id); reconcile.IsUsableResult(keys, state.handedOffKeys) {
			state.handedOffKeys = state.handedOffKeys.Union(keys)
		}
	}
}

// locateSource asks a coordinator about a source that the server's own view cannot describe.
func (rv *Recoverer) locateSource(run *verifierRun, id identity.PeerID) {
	v := rv.Member.GetView()
	if v == nil || v.Prefix.Contains(id.Position()) {
		return
	}
	rv.fetchPresentView(id.Position(), func(present *view.View, epoch view.Epoch) {
		if present == nil {
			return
		}
		state := run.getSource(id)
		if state.removalEpoch = epoch; present.FindMember(id) != nil {
			state.removalEpoch, state.endpoint = 0, present.FindMember(id).Endpoint
		}
		rv.verifier.checkTimer.Schedule(0)
	})
}

// verificationSource is a server to pull from, with withheld keys only.
type verificationSource struct {
	endpoint identity.Endpoint
	// replicaKeys is where it is a replica now, and requiredKeys also where it was one and is still listed.
	replicaKeys, requiredKeys keyspace.Set
	// pastKeys is where it was a replica before the withheld epochs or in them.
	pastKeys keyspace.Set
	// awaitedKeys is where it is removed, but may have the only copy of a write of restartEpoch.
	awaitedKeys  keyspace.Set
	restartEpoch view.Epoch
}

func (s *verificationSource) getKeys() keyspace.Set { return s.requiredKeys.Union(s.awaitedKeys) }

func (rv *Recoverer) listVerificationSources(run *verifierRun) (sources []verificationSource) {
	pending, v := rv.Member.GetVerification(), rv.Member.GetView()
	for _, replica := range rv.ListReplicas(v, pending.Keys) {
		sources = append(sources, verificationSource{endpoint: replica.Endpoint, replicaKeys: replica.Keys, requiredKeys: replica.Keys})
	}
	for _, past := range pending.Sources {
		endpoint, keys := past.Member.Endpoint, past.Keys.Intersect(pending.Keys)
		state, listed := run.getSource(endpoint.ID), v.FindMember(endpoint.ID)
		if listed != nil {
			endpoint = listed.Endpoint
		} else if state.endpoint.Address.IsValid() {
			endpoint = state.endpoint
		}
		index := slices.IndexFunc(sources, func(source verificationSource) bool { return source.endpoint.ID == endpoint.ID })
		if index < 0 {
			index, sources = len(sources), append(sources, verificationSource{endpoint: endpoint})
		}
		source := &sources[index]
		if source.pastKeys = keys; listed != nil || !v.Prefix.Contains(past.Member.Position()) && !quorum.IsRemovalCurrent(state.removalEpoch, v.Epoch) {
			source.requiredKeys = source.requiredKeys.Union(keys)
		} else if past.RestartEpoch > rv.Member.GetHorizon() && !rv.Member.IsSourceWaived(endpoint.ID) {
			source.awaitedKeys, source.restartEpoch = keys.Subtract(rv.Member.GetWaivedKeys(past.RestartEpoch)).Subtract(state.handedOffKeys), past.RestartEpoch
		}
	}
	return sources
}

func (rv *Recoverer) getCompleteKeys(state *pullState) keyspace.Set {
	return state.covered.GetKeys(coverage.Interval{Last: rv.Member.GetView().Epoch})
}

// newPullEvidence returns what the pulls so far show.
func (rv *Recoverer) newPullEvidence(run *verifierRun) *quorum.PullEvidence {
	pending := rv.Member.GetVerification()
	evidence := &quorum.PullEvidence{Rules: rv.Router.Network.GetQuorums(), ReplicaCount: rv.Member.GetView().GetReplicaCount()}
	if pending.Causes == membership.CauseShrink {
		evidence.IntactEpoch = pending.FirstEpoch - 1
		evidence.IntactKeys = rv.Member.GetKeysCovering(coverage.Interval{Last: evidence.IntactEpoch})
	}
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	for _, source := range rv.listVerificationSources(run) {
		state := run.getSource(source.endpoint.ID)
		pull := quorum.Pull{
			ReplicaKeys: source.replicaKeys, RequiredKeys: source.requiredKeys, AwaitedKeys: source.awaitedKeys,
			AwaitedEpochs: coverage.Interval{First: pending.FirstEpoch, Last: source.restartEpoch}, // of every restart meanwhile
			PastKeys:      source.pastKeys, PulledKeys: state.pulledKeys,
		}
		if overlay.TryAdd(reconcile.ListCellKeys(state.covered)...) {
			pull.Coverage = state.covered
		}
		switch {
		case pending.Causes == membership.CauseShrink:
			evidence.RefusedKeys = evidence.RefusedKeys.Union(state.refusedKeys)
		case canDependOnSources(pending.Causes):
			pull.PulledKeys = pull.PulledKeys.Union(state.refusedKeys)
		}
		if pending.Causes == membership.CauseRestart { // the other causes need pulls that began after them
			pull.IndirectKeys = state.indirectKeys
		}
		evidence.Pulls = append(evidence.Pulls, pull)
	}
	return evidence
}

// canDependOnSources reports whether a pull that a quota refuses counts as made, with its source
// as a dependency. Full servers would otherwise wait for each other for ever, and block all joiners.
func canDependOnSources(causes membership.Causes) bool {
	return causes != membership.CauseShrink && causes&membership.CauseWaiver == 0
}

func (rv *Recoverer) listRefusedSources(run *verifierRun, keys keyspace.Set) (refused wire.PossibleHolders) {
	for _, source := range rv.listVerificationSources(run) {
		state := run.getSource(source.endpoint.ID)
		if refusedKeys := state.refusedKeys.Subtract(state.pulledKeys).Intersect(keys); !refusedKeys.IsEmpty() {
			refused = append(refused, wire.PossibleHolder{Endpoint: source.endpoint, Keys: refusedKeys, LastEpoch: rv.Member.GetKnownEpoch()})
		}
	}
	return refused
}

func (rv *Recoverer) checkVerification() {
	pending, run := rv.Member.GetVerification(), rv.verifier.run
	if run == nil || run.generation != rv.Member.GetGeneration() || run.shrinkEpoch != pending.ShrinkEpoch || !rv.Member.CanCopy() {
		return
	}
	verified := rv.newPullEvidence(run).SelectVerified(pending.Keys, rv.Member.GetView().Epoch)
	if canDependOnSources(pending.Causes) && !verified.IsEmpty() {
		rv.addDependencies(rv.listRefusedSources(run, verified))
	}
	rv.Member.ConfirmCoverage(verified)
	if rv.Member.GetVerification().Keys.IsEmpty() {
		rv.verifier.run = nil
	}
}

// IsVerified reports whether the server withholds none of its keys. A shrink suspends
// all members at once, so it counts only once its verification has stalled.
func (rv *Recoverer) IsVerified() bool {
	pending := rv.Member.GetVerification()
	return pending.Keys.Intersect(rv.Member.GetKeys()).IsEmpty() || pending.Causes == membership.CauseShrink && rv.DescribeStalledVerification() == ""
}

// DescribeStalledVerification returns why the server has long withheld its coverage, and the remedy, or "".
func (rv *Recoverer) DescribeStalledVerification() string {
	run := rv.verifier.run
	if run == nil || !rv.Member.CanCopy() || rv.Router.Uptime()-run.startTime < stalledLeaseCount*rv.Router.Network.MembershipLease {
		return ""
	}
	reason := ""
	for _, source := range rv.listVerificationSources(run) {
		switch state := run.getSource(source.endpoint.ID); {
		case source.getKeys().Subtract(state.pulledKeys).IsEmpty():
		case !state.refusedKeys.IsEmpty():
			return "a quota refuses records that only other replicas hold; raise max_entries or add servers"
		case !source.requiredKeys.Subtract(state.pulledKeys).IsEmpty():
			return "the comparison with the replica at " + source.endpoint.Address.String() + " has not ended"
		default:
			reason = "the removed replica at " + source.endpoint.Address.String() + " may hold writes that the restarted replicas lack; start it, or run `wayfern membership waive --server " + source.endpoint.ID.String() + "`"
		}
	}
	return reason
}
