package mutation

import "github.com/wayfern/wayfern/lab/checker"

// replacement changes text that occurs exactly once in a file of the module.
type replacement struct{ path, original, mutated string }

// mutation removes one mechanism.
type mutation struct {
	name string
	// scenario names a file in testdata that the product passes.
	scenario     string
	expectedRule checker.Rule
	replacements []replacement
}

// storeAfterFailedIntent exposes a cut-off provider's multihashes, which the failure of its intent would hide too.
var storeAfterFailedIntent = replacement{"internal/announce/writer/deadlines.go", "return a.failedIntent != nil && ", "return false && "}

var mutations = []mutation{
	{"lease", "cut-off-readers", checker.RuleMissingInSplit, []replacement{
		{"internal/membership/member.go", "m.isValidated && m.config.Host.Uptime() < m.leaseEnd }", "m.isValidated }"},
	}},
	{"coverage", "cut-off-holders", checker.RuleMissingInSplit, []replacement{
		{"internal/membership/member.go", "covered.GetKeys(coverage.Interval{Last: m.state.knownEpoch}).Intersect(m.keys)", "m.keys"},
	}},
	{"the gaps of replicas", "cut-off-holders", checker.RuleMissingInSplit, []replacement{
		{"internal/lookup/proof/tracker.go", "server.evidence.IsAuthoritative() || ", "server.evidence.isReplica || "},
	}},
	{"the source quorum", "cut-off-holders", checker.RuleMissingInSplit, []replacement{
		{"internal/quorum/evidence.go", "shortfall.CompleteCount >= e.GetSourceQuorum()", "true"},
	}},
	// The server's three checks and the writer's retry each suffice in this scenario.
	{"fencing", "stale-writers", checker.RuleStoredMissing, []replacement{
		{"internal/membership/member.go", "s.view.Epoch == epoch && m.fenceEpoch <= m.state.knownEpoch", "true"},
		{"internal/replication/writepath/write.go", "!snapshot.GetWritableKeys().Contains(r.Position)", "false"},
		{"internal/replication/writepath/intent.go", "isCountable && isWritable;", "isCountable && (isWritable || true);"},
		{"internal/announce/writer/exchange.go", "r.view == nil || newest.Epoch > r.view.Epoch", "r.view == nil"},
	}},
	{"settled acknowledgements", "displaced-leases", checker.RuleMissingInSplit, []replacement{
		{"internal/quorum/quorum.go", "settledCount >= MinHolderCount", "settledCount >= 0"},
		{"internal/quorum/filter.go", "settledCount > replicaCount-r.GetFilterAbsenceQuorum(replicaCount)", "settledCount >= 0"},
	}},
	{"repair", "thin-record", checker.RuleUnderReplicated, []replacement{
		{"internal/replication/rebalance/repair.go", "rb.Member.HasLeft() || rb.recovery.IsCopying():", "true || usesTable:"},
	}},
	{"bridged reads", "step-back", checker.RuleMissingAfterStepBack, []replacement{
		{"internal/migration/bridge/bridge.go", "b.peer.Finder.FindIn(request.Context.Keyspace, request, router.Network.RequestTimeout, finish)", "finish(lookup.BridgedResult{Page: &record.Page{}, IsExhaustive: true})"},
	}},
	{"bridged writes", "step-back", checker.RuleStoredMissing, []replacement{
		{"internal/migration/bridge/bridge.go", "router.Network.ID, entry.Multihash, id))", "router.Network.ID, entry.Multihash, id))\nreply.Conversions[len(reply.Conversions)-1].Position[0] ^= 1"},
	}},
	{"the command that resumes v1 writes", "step-back", checker.RuleV1ResumedWithoutCommand, []replacement{
		{"internal/migration/planner.go", "if p.isResumeRequested && input.phase < NewOnly {", "if target < NewOnly && !input.isStopDue {"},
	}},
	{"the signatures of a policy timestamp", "false-lease-one", checker.RuleMultihashLeaked, []replacement{
		{"internal/membership/timestamps.go", "t.unverified.IsAuthentic(t.directory.network.GetHistoryID(), t.directory.network.Coordinators)", "true"},
		storeAfterFailedIntent,
	}},
	{"the expiry of a policy timestamp", "false-lease-three", checker.RuleMultihashLeaked, []replacement{
		{"internal/policy/timestamp.go", "Add(t.Lifetime)", "Add(time.Hour)"},
		storeAfterFailedIntent,
	}},
	{"the later providers of a page", "renewing-providers", checker.RuleOmittedProvider, []replacement{
		{"internal/lookup/collector.go", "!isKnown && len(c.records) >= limit", "!isKnown && len(c.records) >= 1"},
	}},
	{"periodic renewal", "renewing-providers", checker.RuleLapsedRecord, []replacement{
		{"internal/announce/rotation.go", "case !p.isWritten(r.version):", "case true:"},
	}},
	{"the renewal at a new address", "renewing-providers", checker.RuleOutdatedAddress, []replacement{
		{"internal/announce/provider.go", "if !p.isCurrentOrigin(saved.originHash)", "if false"},
		{"internal/announce/provider.go", "check.start)", "func() { _ = check })"},
	}},
	{"the pace of renewal", "renewing-providers", checker.RulePacingExceeded, []replacement{
		{"internal/announce/rotation.go", "return delay > 0", "return delay > 0 && router.Uptime() > 15*time.Second"},
	}},
	{"the sending of withdrawals", "withdrawals", checker.RuleWithdrawnRecord, []replacement{
		{"internal/announce/withdrawals.go", "p.withdrawals.add(removedCount, nextSerial, urgent)", "_, _ = nextSerial, urgent"},
	}},
	{"the preference for withdrawals", "withdrawals", checker.RuleWithdrawnRecord, []replacement{
		{"internal/record/lease.go", "return lease.IsWithdrawal", "return other.IsWithdrawal"},
	}},
	{"the exception for later announces", "withdrawals", checker.RuleStoredMissing, []replacement{
		{"internal/announce/remaining_claims.go", "!isSent && !isLater", "!isSent && (!isLater || true)"},
		{"internal/announce/remaining_claims.go", "Last: g.provider.lastSerial", "Last: 0"},
	}},
	{"claim signature", "forged-replies", checker.RuleForgedProvider, []replacement{
		{"internal/lookup/collector.go", "claim.Verify(c.network, c.multihash)", "true"},
	}},
	{"lease signature", "forged-replies", checker.RuleForgedAddress, []replacement{
		{"internal/lookup/collector.go", "lease.Verify(c.network)", "true"},
	}},
}
