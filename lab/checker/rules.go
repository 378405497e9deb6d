package checker

// Rule names one way to violate a promise.
type Rule string

// Promise 1, Stored.
const (
	// RuleStoredMissing is NOT_FOUND for a stored record, where no rule of
	// promises 3 to 5 is more specific.
	RuleStoredMissing Rule = "stored_record_reported_missing"
	// RuleFalseConfirmation is STORED with a reported holder count below 3 in
	// a required keyspace.
	RuleFalseConfirmation Rule = "stored_with_too_few_holders"
	// RuleUnderReplicated is a stored record on fewer than 3 of its 20 closest
	// live servers for a whole repair window outside faults.
	RuleUnderReplicated Rule = "under_replicated"
	// RuleRecordLost is a stored record that is repeatedly UNAVAILABLE outside
	// faults, for a repair window or longer, and is never found again.
	RuleRecordLost Rule = "record_lost"
	// RuleOmittedProvider is a FOUND, not marked partial, without a provider whose record is stored.
	RuleOmittedProvider Rule = "stored_provider_omitted"
	// RuleLapsedRecord is NOT_FOUND, or a FOUND not marked partial, without a provider
	// that has had the time to renew its confirmed record.
	RuleLapsedRecord Rule = "provided_record_lapsed"
	// RuleOutdatedAddress is a FOUND, not marked partial, with addresses that the provider
	// replaced before a confirmed write, or has had the time to replace.
	RuleOutdatedAddress Rule = "outdated_address"
)

// Promise 2, Authentic.
const (
	// RuleEmptyFound is FOUND without a provider.
	RuleEmptyFound Rule = "found_without_provider"
	// RuleForgedProvider is a provider that had not announced the content.
	RuleForgedProvider Rule = "provider_never_announced"
	// RuleExpiredRecord is a record that had expired on every permitted clock.
	RuleExpiredRecord Rule = "expired_record"
	// RuleUnsignedExpiry is an expiry that the provider had not signed.
	RuleUnsignedExpiry Rule = "unsigned_expiry"
	// RuleOutlivedWithdrawal is an expiry signed only after the withdrawal.
	RuleOutlivedWithdrawal Rule = "outlived_withdrawal"
	// RuleWithdrawnRecord is a record that its provider has withdrawn, and has had the time to hide,
	// or a complete result with one whose withdrawal the provider has reported as confirmed.
	RuleWithdrawnRecord Rule = "withdrawn_record_returned"
	// RuleWithdrawnStreamed is such a record in a stream, after repair has had the time to deliver the withdrawal.
	RuleWithdrawnStreamed Rule = "withdrawn_record_streamed"
	// RuleWithdrawalOverdue is a withdrawal that is still pending after its records have expired.
	RuleWithdrawalOverdue Rule = "withdrawal_overdue"
	// RuleForgedAddress is an address that the provider had not announced.
	RuleForgedAddress Rule = "address_never_announced"
)

// Promise 3, Phases.
const (
	// RuleSkippedPhase is a change by more than one phase.
	RuleSkippedPhase Rule = "skipped_phase"
	// RuleGateNotMet is a forward step with true adoption below the gate
	// during the dwell time.
	RuleGateNotMet Rule = "gate_not_met"
	// RuleUnjustifiedStepBack is a step back with adoption above the gate
	// throughout the phase, F+3 servers in v2 and no operator request.
	RuleUnjustifiedStepBack Rule = "unjustified_step_back"
	// RuleHeldPhaseChanged is an unrequested change while an operator holds the phase.
	RuleHeldPhaseChanged Rule = "held_phase_changed"
	// RuleMissingAfterStepBack is NOT_FOUND for a record stored before a step back.
	RuleMissingAfterStepBack Rule = "missing_after_step_back"
	// RuleV1StoppedEarly is a policy that stops v1 writes although no step to new-only is due.
	RuleV1StoppedEarly Rule = "v1_stopped_early"
	// RuleV1CompleteEarly is v1 marked complete while its writes are stopped, or
	// within a record lifetime of their resumption.
	RuleV1CompleteEarly Rule = "v1_complete_early"
)

// Promise 4, Refusal.
const (
	// RuleWrongRefusal is a refusal of a new reader, or of an old reader while
	// no new-only policy could be in force.
	RuleWrongRefusal Rule = "wrong_refusal"
	// RuleSilentEmptyAnswer is NOT_FOUND for an old reader with new-only
	// installed, or for a stored record while new-only could be in force.
	RuleSilentEmptyAnswer Rule = "silent_empty_answer"
	// RuleOldReaderServed is FOUND for an old reader with new-only installed.
	RuleOldReaderServed Rule = "old_reader_served"
)

// Promises 5 to 7: Splits, Privacy and Pacing.
const (
	// RuleMissingInSplit is NOT_FOUND for a stored record during a partition
	// or the recovery from one.
	RuleMissingInSplit Rule = "missing_in_split"
	// RuleMultihashLeaked is a multihash in a v2 message or store, or in a new
	// peer's own message while v1 writes are stopped, if v2 is complete or the
	// content was first announced after a status said new-only.
	RuleMultihashLeaked Rule = "multihash_leaked"
	// RuleV1ResumedWithoutCommand is a policy that resumes v1 writes without an
	// operator's command since they stopped.
	RuleV1ResumedWithoutCommand Rule = "v1_resumed_without_command"
	// RulePacingExceeded is a traffic sample above a limit of the header.
	RulePacingExceeded Rule = "pacing_exceeded"
)

// promise is an index into Report.Promises.
type promise int

const (
	promiseStored promise = iota
	promiseAuthentic
	promisePhases
	promiseRefusal
	promiseSplits
	promisePrivacy
	promisePacing
)

var promiseDefinitions = [...]struct {
	name  string
	rules []Rule
}{
	promiseStored: {"Stored", []Rule{RuleStoredMissing, RuleFalseConfirmation, RuleUnderReplicated, RuleRecordLost,
		RuleOmittedProvider, RuleLapsedRecord, RuleOutdatedAddress}},
	promiseAuthentic: {"Authentic", []Rule{RuleEmptyFound, RuleForgedProvider, RuleExpiredRecord,
		RuleUnsignedExpiry, RuleOutlivedWithdrawal, RuleWithdrawnRecord, RuleWithdrawnStreamed, RuleWithdrawalOverdue, RuleForgedAddress}},
	promisePhases: {"Phases", []Rule{RuleSkippedPhase, RuleGateNotMet, RuleUnjustifiedStepBack,
		RuleHeldPhaseChanged, RuleMissingAfterStepBack, RuleV1StoppedEarly, RuleV1CompleteEarly}},
	promiseRefusal: {"Refusal", []Rule{RuleWrongRefusal, RuleSilentEmptyAnswer, RuleOldReaderServed}},
	promiseSplits:  {"Splits", []Rule{RuleMissingInSplit}},
	promisePrivacy: {"Privacy", []Rule{RuleMultihashLeaked, RuleV1ResumedWithoutCommand}},
	promisePacing:  {"Pacing", []Rule{RulePacingExceeded}},
}
