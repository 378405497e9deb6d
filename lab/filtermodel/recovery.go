package filtermodel

import "slices"

// copyJob pulls from one source after another, and counts what each covered when it was read.
type copyJob struct {
	// fenceEpoch is the copier's epoch at the start. Only earlier epochs can be covered, and
	// the filter of that one if hasWaited: the intents from before the copier's start have ended.
	fenceEpoch int
	hasWaited  bool
	// sources are still to be pulled, and pulled has the firstEpoch of the others' disks.
	sources                                []*replica
	pulled                                 map[*replica]int
	filterSourceCounts, recordSourceCounts [len(epochSet{})]int
	// hasCopier has the epochs that a pulled source covers without having been a replica.
	hasCopier epochSet
	// isRefused means that the copier's quota has refused a record.
	isRefused bool
}

// listGaps returns the epochs that the server's filter must cover and does not.
func (r *replica) listGaps() (gaps []int) {
	for epoch, past := range r.keyspace.views[:r.epoch+1] {
		if !r.filterCoverage[epoch] && len(past.replicas) > 0 {
			gaps = append(gaps, epoch)
		}
	}
	return gaps
}

// runRecovery advances the copy or the handoff of r.
func (w *world) runRecovery(r *replica) {
	switch {
	case !r.isUp() || !r.isAccepted:
	case !r.isReplicaIn(r.epoch):
		r.copy = nil
		w.handOffKeys(r)
	case r.copy == nil:
		w.startCopy(r)
	default:
		w.continueCopy(r)
	}
}

// startCopy selects the replicas of the newest gap and the present ones as sources.
func (w *world) startCopy(r *replica) {
	gaps := r.listGaps()
	if len(gaps) == 0 {
		return
	}
	sources := slices.Clone(r.keyspace.views[r.epoch].replicas)
	for _, source := range r.keyspace.views[gaps[len(gaps)-1]].replicas {
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	r.copy = &copyJob{
		fenceEpoch: r.epoch, hasWaited: w.now >= r.acceptanceTime+w.getMargin(restartWait, NoRestartWait),
		sources: drawSubset(w, sources, len(sources)), pulled: map[*replica]int{r: r.firstEpoch},
	}
}

// continueCopy ends the job as soon as no gap is left, which is the worst case.
func (w *world) continueCopy(r *replica) {
	job := r.copy
	for range draw(w, 1, w.ReplicaCount, 2*w.ReplicaCount) {
		if len(job.sources) == 0 || len(r.listGaps()) == 0 {
			r.copy = nil
			return
		}
		source := job.sources[0]
		if job.sources = job.sources[1:]; source.isAccepted && source.isReachableFrom(r.side) {
			w.pullFromSource(r, source)
		}
	}
}

func (w *world) pullFromSource(r, source *replica) {
	job := r.copy
	if w.Mutation != NoFencing {
		source.adoptEpoch(job.fenceEpoch)
	}
	if !w.copyRecords(r, source) {
		job.isRefused = true
	}
	for epoch := range job.fenceEpoch {
		if source.recordCoverage[epoch] {
			job.recordSourceCounts[epoch]++
			r.recordCoverage[epoch] = r.recordCoverage[epoch] || job.recordSourceCounts[epoch] > w.FaultCount && !job.isRefused
		}
	}
	if w.drawBool(w.filterPullProbability) { // the coverage of records does not wait for the filter
		w.pullFilter(r, source)
	}
}

func (w *world) pullFilter(r, source *replica) {
	job := r.copy
	if job.pulled[source] = source.firstEpoch; !job.isRefused || w.Mutation != QuotaRefusesEntries {
		w.copyFilter(r, source)
	}
	views := r.keyspace.views[:job.fenceEpoch]
	if job.hasWaited {
		views = views[:job.fenceEpoch+1]
	}
	for epoch, past := range views {
		quorum := getSourceQuorum(len(past.replicas))
		if w.Mutation == SmallSourceQuorum {
			quorum--
		}
		if source.filterCoverage[epoch] {
			job.filterSourceCounts[epoch]++
			job.hasCopier[epoch] = job.hasCopier[epoch] || !source.isReplicaIn(epoch) || w.Mutation == ReplicaCountsAsCopier
		}
		switch {
		case r.filterCoverage[epoch]:
		case job.filterSourceCounts[epoch] >= quorum:
			r.filterCoverage[epoch] = true
		case w.hasPulledEveryReplica(r, epoch) && w.hasPulledEveryReplica(r, job.fenceEpoch):
			r.filterCoverage[epoch], past.isFullyPulled = true, true
		case job.hasCopier[epoch]: // the product also pulls Q disks, which only guards against a lying copier
			r.filterCoverage[epoch] = true
		case w.Mutation == PullOmitsLostDisks && w.countPulledDisks(r, epoch) >= quorum && w.hasPulledEveryReplica(r, job.fenceEpoch):
			r.filterCoverage[epoch], past.isFullyPulled = true, true
		}
	}
}

// countPulledDisks counts the replicas of epoch that the job of r has pulled, with their disks of that time.
func (w *world) countPulledDisks(r *replica, epoch int) int {
	return countMatches(r.keyspace.views[epoch].replicas, func(source *replica) bool {
		firstEpoch, isPulled := r.copy.pulled[source]
		return isPulled && (firstEpoch <= epoch || w.Mutation == FullPullCountsNewDisk)
	})
}

func (w *world) hasPulledEveryReplica(r *replica, epoch int) bool {
	missingCount := len(r.keyspace.views[epoch].replicas) - w.countPulledDisks(r, epoch)
	return missingCount == 0 || missingCount == 1 && w.Mutation == FullPullOmitsOne
}

func (w *world) copyFilter(target, source *replica) {
	for key, end := range source.entryEnds {
		if end != 0 {
			target.addEntry(key, end)
		}
	}
	if w.Mutation != CopyOmitsSaturation {
		target.saturationEnd = max(target.saturationEnd, source.saturationEnd)
	}
}

// copyRecords copies the withdrawals and the unexpired records, and returns false if a quota refuses one.
// Digests omit deadlines, so a claim that target has may keep an earlier one.
func (w *world) copyRecords(target, source *replica) (isComplete bool) {
	isComplete = true
	keepsDeadlines := w.drawBool(0.5)
	for record, copied := range source.claims {
		if end := source.withdrawalEnds[record]; end != 0 && w.Mutation != CopyOmitsWithdrawals {
			target.addWithdrawal(record, end)
		}
		if copied.expiry+2*clockTolerance <= source.getClock() {
			continue
		}
		if stored := &target.claims[record]; stored.deadline != 0 && w.Mutation == CopyOverwritesDeadline {
			stored.deadline = copied.deadline
		} else if stored.deadline != 0 && keepsDeadlines {
			copied.deadline = stored.deadline
		}
		isComplete = target.addClaim(record, copied) && isComplete
	}
	return isComplete
}

// handOffKeys deletes the records and the coverage of a former replica once all present ones have caught up.
func (w *world) handOffKeys(r *replica) {
	replicas := r.keyspace.views[r.epoch].replicas
	if r.filterCoverage == (epochSet{}) && r.claims == [recordCount]claim{} || len(replicas) < w.ReplicaCount || slices.ContainsFunc(replicas, func(successor *replica) bool {
		return !successor.isReachableFrom(r.side) || successor.epoch < r.epoch || len(successor.listGaps()) > 0
	}) {
		return
	}
	for _, successor := range drawSubset(w, replicas, 3) {
		w.copyRecords(successor, r)
	}
	r.store = store{entryEnds: r.entryEnds, saturationEnd: r.saturationEnd}
	r.ownCoverage, r.filterCoverage, r.recordCoverage = epochSet{}, epochSet{}, epochSet{}
}

// repairRecords copies between two of the closest servers of side, listed or not. It
// omits the filter, since safety must not depend on repair.
func (w *world) repairRecords(k *keyspace, side int) {
	if pair := drawSubset(w, w.findReachable(k, side), 2); len(pair) == 2 {
		w.copyRecords(pair[0], pair[1])
	}
}
