package checker

import "github.com/wayfern/wayfern/lab/history"

// storage is what the sweep knows, so far, about one record being stored.
type storage struct {
	// storedExpiry is how long the promises cover the record, by a confirmation
	// or by a holder list. confirmedExpiry counts confirmations only.
	storedExpiry, confirmedExpiry history.Time
	// storedAt is when the record was stored with storedExpiry, and storedIn
	// the keyspaces that were required then.
	storedAt history.Time
	storedIn keyspaceSet
	// sampledPeriods has, for each lease that holder lists showed as stored, the time from then to its expiry.
	sampledPeriods []interval
	// lossReported is true once the record is in Report.UncoveredLosses.
	lossReported bool
	// confirmationStart is when the last confirmed write began.
	confirmationStart history.Time
	// renewableSince is the first confirmation since the last lapse, or
	// farFuture if the provider's renewals need not cover the record.
	renewableSince history.Time
	droppedAt      history.Time // the last withdrawal or loss of the provider's disk
	withdrawnAt    history.Time // the end of the last withdrawal that was not at expiry
	holders        *holderState // nil for a record that was never sampled
}

func newStorage() storage {
	return storage{storedExpiry: farPast, confirmedExpiry: farPast, confirmationStart: farPast,
		renewableSince: farFuture, droppedAt: farPast, withdrawnAt: farPast}
}

func (r *record) markStored(at, expiry history.Time, required keyspaceSet) {
	if expiry > r.storedExpiry {
		r.storedExpiry, r.storedAt, r.storedIn = expiry, at, required
		r.content.storedExpiry = max(r.content.storedExpiry, expiry)
	}
}

func (r *record) markConfirmed(write interval, expiry history.Time, required keyspaceSet) {
	if write.start <= r.withdrawnAt {
		return
	}
	if r.droppedAt < write.start && (r.renewableSince == farFuture || r.confirmedExpiry < write.start) {
		r.renewableSince = write.end
	}
	r.confirmedExpiry = max(r.confirmedExpiry, expiry)
	r.confirmationStart = max(r.confirmationStart, write.start)
	r.markStored(write.end, expiry, required)
}

func (r *record) markDropped(at history.Time) { r.droppedAt, r.renewableSince = at, farFuture }

// getRecord returns the record that an event names. It reports a history
// problem and returns nil if the record has no announce start.
func (c *checker) getRecord(provider history.Peer, id history.Content) *record {
	named := c.providers.records[recordKey{provider, id}]
	if named == nil {
		c.report.addProblem("content %d of provider %d has no announce start", id, provider)
	}
	return named
}

func (c *checker) confirmRecords(provider history.Peer, ids []history.Content, write interval, expiry history.Time) {
	required := c.getRequiredKeyspaces(write)
	for _, id := range ids {
		if confirmed := c.getRecord(provider, id); confirmed != nil {
			confirmed.markConfirmed(write, expiry, required)
		}
	}
}

// getRequiredKeyspaces returns the keyspaces that every policy during span requires.
func (c *checker) getRequiredKeyspaces(span interval) keyspaceSet {
	return c.migration.viewPolicies(span.widen(c.header.RecorderUncertainty)).surelyRequired
}

func (c *checker) applyAnnounceEnd(at history.Time, end *history.AnnounceEnd) {
	started, known := c.providers.callStarts[callKey{end.Provider, end.Call}]
	if !known || started > at {
		c.report.addProblem("announce call %d of provider %d ends at %v without a start", end.Call, end.Provider, at)
		return
	}
	write := interval{started, at}
	for _, result := range end.Results {
		switch {
		case result.Outcome == history.Aborted:
		case result.Outcome == history.Unconfirmed:
			c.countAnnounces(write, len(result.Contents), false)
		case result.Outcome == history.Stored && result.Expiry != 0:
			c.countAnnounces(write, len(result.Contents), c.judgeHolderCounts(end.Provider, write, result))
			c.confirmRecords(end.Provider, result.Contents, write, result.Expiry)
		default:
			c.report.addProblem("announce call %d of provider %d has outcome %q and expiry %v",
				end.Call, end.Provider, result.Outcome, result.Expiry)
		}
	}
}

// judgeHolderCounts reports whether the counts of a STORED result support it.
func (c *checker) judgeHolderCounts(provider history.Peer, write interval, result history.AnnounceResult) bool {
	if result.HoldersV1 == 0 && result.HoldersV2 == 0 {
		return true
	}
	c.report.countChecks(promiseStored, len(result.Contents))
	// An old provider reaches v2 through bridges and cannot count its holders.
	countsV2 := c.peers.isServing(provider, history.V2, write.start)
	required := c.getRequiredKeyspaces(write)
	if (!required.contains(history.V1) || result.HoldersV1 >= storedThreshold) &&
		(!required.contains(history.V2) || !countsV2 || result.HoldersV2 >= storedThreshold) {
		return true
	}
	for _, id := range result.Contents {
		c.report.WrongAnswerCount++
		c.report.addViolation(RuleFalseConfirmation, "content %d of provider %d was STORED at %v with %d holders in v1 and %d in v2",
			id, provider, write.end, result.HoldersV1, result.HoldersV2)
	}
	return false
}

func (c *checker) applyLeaseConfirmed(at history.Time, lease *history.LeaseConfirmed) {
	write := interval{lease.Start, at}
	required := c.getRequiredKeyspaces(write)
	if len(lease.Contents) > 0 {
		c.confirmRecords(lease.Provider, lease.Contents, write, lease.Expiry)
		return
	}
	for _, renewed := range c.providers.getProvider(lease.Provider).records {
		if renewed.renewableSince < lease.Start && renewed.confirmedExpiry > lease.Start {
			renewed.markConfirmed(write, lease.Expiry, required)
		}
	}
}

// applyWithdrawal ends the promise. One at expiry ends only renewals, so the record stays stored until then.
func (c *checker) applyWithdrawal(at history.Time, withdrawal *history.Withdrawal) {
	for _, id := range withdrawal.Contents {
		if withdrawn := c.providers.records[recordKey{withdrawal.Provider, id}]; withdrawn != nil && withdrawal.IsImmediate {
			withdrawn.endPromise(at)
		} else if withdrawn != nil {
			withdrawn.markDropped(at)
		}
	}
}

// applyPeerStart ends the renewals of a provider that may have forgotten its records.
func (c *checker) applyPeerStart(at history.Time, start *history.PeerStart) {
	if hasLostDisk(start) {
		for _, forgotten := range c.providers.getProvider(start.Peer).records {
			// An announce that starts at this instant follows the peer's start.
			forgotten.markDropped(at - 1)
		}
	}
}
