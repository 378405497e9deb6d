package mutation

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// ruleMutation removes a rule whose violation needs an interleaving that no scenario can schedule.
type ruleMutation struct {
	name                  string
	packagePath, testName string
	replacement
}

const (
	modelTest     = "TestModelHasNoAbsenceQuorumWithoutAHolder"
	recoveryTest  = "TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks"
	staggeredTest = "TestStaggeredLossOfThreeHoldersLosesNothing"
	intactTest    = "TestStoreIsIntactOnlyWithEveryUpdateOfItsLastProcess"
	volatilePath  = "internal/store/disk/volatile.go"
	retainedTest  = "TestCopierSeesTheWritesToRetainedKeys"
)

var ruleMutations = []ruleMutation{
	{"the number of a volatile watermark", "internal/store/disk", intactTest, replacement{volatilePath, "number <= openedNumber && ", "openedNumber > 0 && "}},
	{"the token of a volatile watermark", "internal/store/disk", intactTest, replacement{volatilePath, "append(encodeWatermark(number), token...))", "encodeWatermark(number))"}},
	{"the deletion of a used token", "internal/store/disk", intactTest, replacement{volatilePath, "fileSystem.Remove(path)", "nil"}},
	{"all but 2 sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "missingRemovedCount <= SpareCount", "missingRemovedCount <= SpareCount+1"}},
	{"listed sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "missingListedCount == 0", "missingListedCount <= 1"}},
	{"the copy of a removed source's successor", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", " && e.IsComplete(replica, epoch)", " && len(replica.Spans) > 0"}},
	{"successors in full sets only", "internal/quorum", "TestCopyStandsInForOneRemovedSource", replacement{"internal/quorum/evidence.go", "; span.IsFull {", "; true {"}},
	{"successors of removed sources only", "internal/quorum", "TestCopyStandsInForOneRemovedSource", replacement{"internal/quorum/evidence.go", "max(missingRemovedCount-1, 0)", "missingRemovedCount-1"}},
	{"the gaps of sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "isComplete := e.IsComplete(source.Witness, epoch)", "isComplete := source.Witness.findSpan(epoch) != nil"}},
	{"F+1 sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "shortfall.CompleteCount >= e.GetSourceQuorum()", "shortfall.CompleteCount >= e.FaultCount"}},
	{"the incarnation of sources", "internal/quorum", "TestSourceCountsOnlyWithItsIncarnation", replacement{"internal/quorum/evidence.go", "source.Witness.Incarnation == source.Incarnation", "true"}},
	{"the displaced servers of a gap", "internal/quorum", recoveryTest, replacement{"internal/quorum/evidence.go", " && len(unreadDisplaced) == 0", ""}},
	{"dependencies", "internal/quorum", "TestModelHasNoAbsenceQuorumAmongFullServers", replacement{"internal/quorum/evidence.go", "listUnanswered(witness.Dependencies)", "listUnanswered(nil)"}},
	{"the present replicas of a gap", "internal/quorum", "TestGapWithThreeRemovedSourcesNeedsEveryPossibleHolder", replacement{"internal/quorum/evidence.go", "missingListedCount == 0 && e.haveAllReplicasAnswered()", "missingListedCount == 0"}},
	{"the listed sources of a verification", "internal/quorum", recoveryTest, replacement{"internal/quorum/pulls.go", "pull.RequiredKeys.Subtract", "pull.ReplicaKeys.Subtract"}},
	{"the limit of indirect pulls", "internal/quorum", "TestIndirectPullsStandForAtMostFaultCountSources", replacement{"internal/quorum/pulls.go", "e.GetSourceQuorum(), unpulled", "keyspace.ReplicaCount, unpulled"}},
	{"the start of an indirect pull", "test/sim/recovery", "TestPullFromBeforeARestartStandsForNoSlowReplica", replacement{"internal/replication/recovery/pull_log.go", "pull.startTime >= restartTime", "(pull.startTime >= restartTime || true)"}},
	{"awaited sources", "internal/quorum", recoveryTest, replacement{"internal/quorum/pulls.go", "!awaited.IsEmpty()", "false"}},
	{"unchanged coverage", "internal/membership", "TestReadReportsOnlyCoverageThatLastedThroughIt", replacement{"internal/membership/coverage.go", "s.generation != m.generation", "false"}},
	{"coverage from before the read", "internal/membership", "TestReadReportsOnlyCoverageThatLastedThroughIt", replacement{"internal/membership/coverage.go", "return s.incarnation, s.coverage", "return s.incarnation, m.state.coverage"}},
	{"the hold of conditional answers", "internal/membership", "TestConditionalKeysNeedAllOfAuthorityButCoverage", replacement{"internal/membership/member.go", "snapshot.writable.Subtract(m.suspectKeys)", "snapshot.writable"}},
	{"sources of other regions", "internal/lookup/proof", "TestSourceIsListedUnlessTheViewShowsItsRemoval", replacement{"internal/lookup/proof/gaps.go", "!t.view.Prefix.Contains(member.Position())", "false"}},
	{"the epoch of a reported removal", "internal/quorum", "TestModelHasNoAbsenceQuorumByAnOldRemoval", replacement{"internal/quorum/evidence.go", "removalEpoch >= viewEpoch", "true"}},
	{"the suspects of other regions", "internal/replication/recovery", "TestGapReportsNoSuspectRemovedAmongThreeSuspects", replacement{"internal/replication/recovery/removals.go", "suspectCount >= quorum.MinHolderCount", "suspectCount > quorum.MinHolderCount"}},
	{"the gaps of copied sources", "test/sim/recovery", "TestCopyFromAServerWithAGapLeavesThatGap", replacement{"internal/replication/recovery/copy.go", "sourceCoverage.GetKeys(epochs)", "sourceCoverage.GetKeys(epochs).Union(keyspace.FullSet())"}},
	{"the spread after a removal", "test/sim/recovery", staggeredTest, replacement{"internal/replication/rebalance/spread.go", "rb.listSpreadTargets(compared)", "nil"}},
	{"the answers of a late member", "test/sim/recovery", "TestHoldersThatAreCutOffTogetherAfterALateRenewalAreHeld", replacement{"internal/coordinator/spread.go", "l.endSpreadRound(round)\n\t\t\tcase", "continue\n\t\t\tcase"}},
	{"the push of waiting replicas", "test/sim/recovery", staggeredTest, replacement{"internal/replication/rebalance/spread.go", "rb.listSpreadTargets(pushed)", "nil"}},
	{"the incarnation of a copier", "test/sim/recovery", "TestCopyNeedsTheLastListedHolder", replacement{"internal/replication/recovery/copy.go", "!c.recoverer.Member.GetKeysIn(past).IsEmpty()", "true"}},
	{"urgent copies", "test/sim/recovery", "TestCopyDelayFollowsTheCoveringReplicas", replacement{"internal/replication/recovery/deferral.go", "deferred.keys.Intersect(safeKeys)", "deferred.keys.Intersect(safeKeys.Union(deferred.keys))"}},
	{"the symbols of leases", "test/sim/recovery", "TestComparisonCarriesALaterExpiry", replacement{"internal/replication/reconcile/symbols.go", "v.leases.Add(symbol)", "v.leases.Add(symbol) && false"}},
	{"F witnesses of a streamed entry", "test/sim/recovery", "TestStreamedEntryIsVerifiedUnlessFPlusOneSourcesShowIt", replacement{"internal/replication/reconcile/witnesses.go", "GetSourceQuorum() - 1", "GetSourceQuorum() - 2"}},
	{"F witnesses of a streamed lease", "test/sim/recovery", "TestStreamedLeaseIsVerifiedUnlessFPlusOneSourcesShowIt", replacement{"internal/replication/reconcile/witnesses.go", "leaseWitnessCounts[index] >= c.neededCount", "leaseWitnessCounts[index] >= c.neededCount-1"}},
	{"the comparison after a lease has moved", "test/sim/recovery", "TestCopyRestoresAnEntryThatExpiresBeforeItsRenewalArrives", replacement{"internal/replication/reconcile/difference.go", "d.minExpiry <= now", "false"}},
	{"the comparison after a replaced lease", "test/sim/recovery", "TestCopyGetsALeaseThatIsRenewedBetweenTwoRequests", replacement{"internal/replication/reconcile/difference.go", "slices.ContainsFunc(absent, isLeaseSymbol)", "false"}},
	{"the pass after a forged page", "test/sim/recovery", "TestSourceThatForgesItsStreamDisplacesNoRecord", replacement{"internal/replication/reconcile/invalid_entries.go", "pulled.selected == nil", "false"}},
	{"the wait of a graceful stop", "test/sim/recovery", "TestGracefulStopOfAWholeReplicaSetLosesNothing", replacement{"internal/replication/rebalance/leave.go", "min(count, rb.GetUrgentCount()+1)", "0"}},
	{"revealed writes", "test/sim/recovery", retainedTest, replacement{"internal/replication/writepath/write.go", "h.RevealWrite(records[i].Position, request.ViewEpoch)", "_ = i"}},
	{"revealed renewals", "test/sim/recovery", retainedTest, replacement{"internal/replication/writepath/extend.go", "hiddenKeys.Contains(position)", "hiddenKeys.Contains(position) && false"}},
	{"the save of regained keys", "internal/membership", "TestRegainedKeysAreWritableOnlyOnceSaved", replacement{"internal/membership/member.go", "snapshot.writable.Subtract(m.regainedKeys)", "snapshot.writable.Intersect(m.keys)"}},
	{"the intent before a claim", "test/sim/announce", "TestClaimIsStoredOnlyAfterAMajorityHasItsIntent", replacement{"internal/announce/confirm/intent.go", "t.tally.acknowledgedCount", "t.tally.acknowledgedCount+1"}},
	{"the refusal of a claim without a deadline", "test/sim/announce", "TestStoreReportsShortDeadlinesAndLimitsLateOnes", replacement{"internal/replication/writepath/write.go", "write.Records = selectTimelyRecords(records, deadlines)", "write.Records = records"}},
	{"the age of an intent's requests", "internal/announce/confirm", "TestLateRequestConfirmsNoIntent", replacement{"internal/announce/confirm/intent.go", " && sendDelay < t.maxSendDelay", ""}},
	{"the view of an intent", "test/sim/announce", "TestIntentIsAcknowledgedOnlyUnderItsViewByAnAcceptedDisk", replacement{"internal/replication/writepath/intent.go", "h.Member.NewIntentReceipt(snapshot, request.Context.ViewEpoch)", "h.Member.NewIntentReceipt(snapshot, h.Member.GetView().Epoch)"}},
	{"the limit of an intent's expiry", "test/sim/announce", "TestIntentIsAcknowledgedOnlyUnderItsViewByAnAcceptedDisk", replacement{"internal/replication/writepath/intent.go", "min(request.Expiry, h.Router.GetMaxDeadline())", "request.Expiry"}},
	{"the leases ahead of an overdue intent", "test/sim/announce", "TestFailedIntentDoesNotDelayTheLeasesOfKnownIDs", replacement{"internal/announce/writer/deadlines.go", "if w.Mode.IsRenewal() || a.number > 1", "if true || a.number > 1"}},
	{"the end of a claim at its deadline", "test/sim/announce", "TestClaimIsDormantAfterItsDeadlineUntilARefresh", replacement{"internal/replication/readpath/dormancy.go", "len(page) == 0 || ", "true || "}},
	{"the loss of authority at a dormant claim", "test/sim/announce", "TestClaimIsDormantAfterItsDeadlineUntilARefresh", replacement{"internal/replication/readpath/read.go", "snapshot = snapshot.OmitKeys(r.dormancy.keys)", "_ = snapshot"}},
	{"the deadline of a renewal", "test/sim/announce", "TestLeaseBeyondTheDeadlineIsNotAcknowledged", replacement{"internal/replication/writepath/extend.go", "deadlines.IsShort(position, lease.Expiry)", "false"}},
	{"the deadline of a resend", "test/sim/announce", "TestLeaseBeyondTheDeadlineIsNotAcknowledged", replacement{"internal/replication/writepath/deadlines.go", "deadlines.IsShortOrPassed(r)", "deadlines.HasPassed(r.Position, 0)"}},
	{"the refresh of deadlines", "test/sim/announce", "TestHoldersRefreshEachLiveKeyOnceInHalfAHorizon", replacement{"internal/replication/refresh/selector.go", "entry.IsWithdrawn || count > 0", "true || count > 0"}},
	{"the confirmation of a refresh", "test/sim/announce", "TestHoldersRefreshEachLiveKeyOnceInHalfAHorizon", replacement{"internal/replication/refresh/refresh.go", "intent.SendConfirmation(rf.GetCredential(v), done)", "done()"}},
	{"the quorum of a refresh", "test/sim/announce", "TestRefreshNeedsAMajority", replacement{"internal/announce/confirm/intent.go", "t.tally.acknowledgedCount", "t.tally.acknowledgedCount+1"}},
	{"the refresh after a revision", "test/sim/announce", "TestRaisedLifetimeNeedsNoResend", replacement{"internal/replication/holder.go", "h.refresher.CheckRetention()", ""}},
	{"the deadlines of copies", "test/sim/announce", "TestRepairCarriesDeadlines", replacement{"internal/replication/replica/deadlines.go", "for i := range records {", "for i := range records[:0] {"}},
	{"the deadline of earlier releases' claims", "test/sim/announce", "TestClaimsOfAnEarlierReleaseLastUntilTheNetworksDeadline", replacement{"internal/replication/replica/deadlines.go", "rp.Member.GetMinDeadline()", "0"}},
	{"the intent of a conversion", "test/sim/migration", "TestConversionIsAFirstAnnounceInV2", replacement{"internal/announce/writer/deadlines.go", "len(indexes) == 0 || ", "len(indexes) == 0 || w.Credential != nil || "}},
	{"the spares of an intent", "test/sim/announce", "TestBulkIntentAsksItsSparesBeforeAnyTimeout", replacement{"internal/announce/writer/intent_page.go", "p.unbuiltCount == 0 && len(p.spares) > 0", "false"}},
	{"the grant of an intent", "test/sim/announce", "TestBulkIntentAsksFewReplicasAndStandsForTheReserve", replacement{"internal/announce/writer/intent.go", "|| reply.IsGranted", "|| false"}},
	{"the longer timeouts of intents", "test/sim/announce", "TestIntentOutlastsRepliesThatTakeTwoRequestTimeouts", replacement{"internal/announce/writer/intent_page.go", "maxTimeoutFactor = 3", "maxTimeoutFactor = 1"}},
	{"the deadline of a write of leases alone", "test/sim/announce", "TestWriteOfLeasesAloneIsNotConfirmedBeyondTheDeadline", replacement{"internal/announce/writer/attempt.go", "if e.receipt = receipt; ", "if "}},
	{"the authority beside a dormant claim", "test/sim/announce", "TestDormantClaimsDenyNoOtherKeyItsAbsence", replacement{"internal/replication/readpath/dormancy.go", "keyfilter.NewFingerprint(position).GetPrefix().Set()", "keyfilter.NewFingerprint(position).GetPrefix().Set().Union(keyspace.FullSet())"}},
}

func TestTestsReportEachRemovedRule(t *testing.T) {
	for _, m := range slices.Concat(ruleMutations, filterMutations) {
		t.Run("without "+m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, t.TempDir(), []replacement{m.replacement})
			command := exec.CommandContext(t.Context(), "go", "test", "-C", moduleRoot, "-overlay", overlayPath, "-vet=off", "-failfast", "-parallel=1", "-run", "^"+m.testName+"$", "./"+m.packagePath)
			if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+m.testName) {
				t.Errorf("expected %s to fail:\n%s", m.testName, output)
			}
		})
	}
}
