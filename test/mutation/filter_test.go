package mutation

const (
	filterProofPath    = "internal/lookup/proof/filter.go"
	filterMemberPath   = "internal/membership/filter.go"
	filterEvidencePath = "internal/replication/filtercopy/evidence.go"
	filterPullPath     = "internal/replication/filtercopy/pull.go"
	filterQuorumTest   = "TestFiltersProveAbsenceWithAllButTwoLeasedReplicas"
	filterAnswerTest   = "TestFilterAnswerNeedsAnAcceptedDiskAndNoLegacyClaims"
	filterRestartTest  = "TestUncleanStartWithholdsTheFilterCoverageOfTheSavedView"
	lostHoldersTest    = "TestFiltersProveNoAbsenceOfARecordOnLostHolders"
)

// filterMutations are the rules of the key filter's coverage and reads.
var filterMutations = []ruleMutation{
	{"the leases of filters", "internal/lookup/proof", filterQuorumTest, replacement{filterProofPath, "filter.Leased.Contains(t.Position)", "true"}},
	{"the view of filters", "internal/lookup/proof", filterQuorumTest, replacement{filterProofPath, "e.viewEpoch != t.view.Epoch || ", ""}},
	{"complete labels", "internal/lookup/proof", filterQuorumTest, replacement{filterProofPath, " && !filter.IsTruncated", ""}},
	{"the filter coverage of the view", "internal/lookup/proof", "TestPresentViewNeedsTenCoveringReplicas", replacement{filterProofPath, "coveringCount >= quorum.FilterSourceQuorum", "coveringCount >= quorum.FilterSourceQuorum-1"}},
	{"the filter coverage of earlier views", "test/sim/recovery", "TestFiltersProveNothingAfterTheLossOfAnIntentQuorum", replacement{filterProofPath, " && t.arePastEpochsCovered()", ""}},
	{"one vote for each filter", "internal/lookup/proof", "TestFilterGapIsClosedByTenSourcesWithoutAnEntry", replacement{filterProofPath, "!isListedTwice", "(!isListedTwice || true)"}},
	{"the freshness of filters", "internal/lookup/proof", "TestFilterAnswersLapseLikeOthers", replacement{"internal/lookup/proof/freshness.go", "exists && age <", "exists && false && age <"}},
	{"the fence of a filter source", "internal/membership", "TestFilterSourceMustBeFenced", replacement{filterMemberPath, "max(m.state.knownEpoch, m.fenceEpoch) < epoch", "epoch == 0"}},
	{"the wait for legacy claims", "internal/membership", filterAnswerTest, replacement{filterMemberPath, " || !m.IsFilterEnabled(m.config.Host.Now())", ""}},
	{"the filter gap after a horizon", "internal/membership", filterRestartTest, replacement{filterMemberPath, "part.GetKeys(current).IsEmpty()", "false"}},
	{"the filter gap of a restart", "test/sim/recovery", "TestRestoredFiltersProveNoAbsence", replacement{"internal/membership/verification.go", "m.state.filter.withhold(saved)", ""}},
	{"the wait for intents in flight", "test/sim/recovery", "TestRestoredServerCopiesOnlyAfterIntentsInFlight", replacement{"internal/replication/filtercopy/copier.go", "intentLeaseCount = 2", "intentLeaseCount = 0"}},
	{"10 filter sources", "test/sim/recovery", "TestFilterCoverageNeedsTenSources", replacement{filterEvidencePath, "gap, quorum.FilterSourceQuorum)", "gap, quorum.FilterSourceQuorum-1)"}},
	{"every restarted filter", "test/sim/recovery", "TestServersThatAllRestartedCoverTheirFiltersOnlyTogether", replacement{filterEvidencePath, "c.selectFullyPulledKeys(past.View, part.Keys, gap.Epoch)", "part.Keys"}},
	{"a copier that was no replica", "test/sim/recovery", "TestNoFilterStandsForAReplicaThatNobodyHasPulled", replacement{filterEvidencePath, ".Subtract(past.GetKeysOf(s.id))", ""}},
	{"the entries of a filter copy", "test/sim/recovery", lostHoldersTest, replacement{filterPullPath, "first < len(entries) && err == nil", "false"}},
	{"the mark of a full filter", "test/sim/recovery", "TestFullFiltersGiveSuccessorsNoCoverage", replacement{filterPullPath, "reply.FullUntil > c.Router.GetRetentionCutoff()", "false"}},
	{"the deadlines of a filter copy", "test/sim/recovery", "TestJoinerMergesTheLatestDeadlineOfEachKey", replacement{filterPullPath, "first < len(entries) && err == nil", "false"}},
	{"the filter copy after 3 losses", "test/sim/recovery", "TestFilterCopyWaitsOnlyWhileFewReplicasAreLost", replacement{"internal/replication/recovery/deferral.go", "minLateFilterCount = minLateCount - 1", "minLateFilterCount = 1"}},
	{"the wait for filter successors", "test/sim/recovery", "TestFilterCoverageSurvivesGracefulStopsOfMostReplicas", replacement{"internal/replication/rebalance/leave.go", "filterTimeoutCount = 5", "filterTimeoutCount = 0"}},
	{"the suspended filter horizon", "test/sim/recovery", "TestFilterGapLastsWhileAMajorityIsCutOff", replacement{"internal/roster/filter_horizon.go", "r.epoch < r.GetFilterSuspensionEnd()", "false"}},
}
