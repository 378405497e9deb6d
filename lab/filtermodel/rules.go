package filtermodel

// Durations, in ticks.
const (
	// clockTolerance is ε: the largest offset of a clock from true time.
	clockTolerance  = 2
	membershipLease = 4
	writeGrace      = 2
	recordLifetime  = 10
	horizon         = recordLifetime + membershipLease + writeGrace + 2*clockTolerance
	// retention is K: how far ahead an intent sets a deadline.
	retention = horizon * 5 / 2
	// restartWait is the time from the grant after an unclean start until a copy can cover the present view.
	restartWait = 2 * membershipLease
)

// Rules is one configuration of the protocol.
type Rules struct {
	// ReplicaCount is the size of a full replica set.
	ReplicaCount int
	// FaultCount is F: the replicas that a confirmed record, renewal or withdrawal may miss.
	FaultCount int
	// AbsenceQuorum is R for a full replica set.
	AbsenceQuorum int
	// Mutation breaks one rule. The zero value is the design.
	Mutation Mutation
}

// getIntentQuorum returns P.
func (r Rules) getIntentQuorum(replicaCount int) int {
	if r.Mutation == SmallIntentQuorum {
		return replicaCount / 2
	}
	return replicaCount/2 + 1
}

// getSourceQuorum returns Q: the fewest replicas that intersect every majority.
func getSourceQuorum(replicaCount int) int { return max(replicaCount-replicaCount/2, 1) }

// getAbsenceQuorum returns R. It never falls below the Q of a full replica set,
// because the survivors of a shrunken set can all lack an entry.
func (r Rules) getAbsenceQuorum(replicaCount int) int {
	minQuorum := getSourceQuorum(r.ReplicaCount)
	if r.Mutation == ShrinkingAbsenceQuorum {
		minQuorum = getSourceQuorum(replicaCount)
	}
	return max(minQuorum, min(r.AbsenceQuorum, replicaCount-2))
}

// getSettledQuorum returns the acknowledgements of settled servers that intersect every
// absence quorum under an older view whose leases still run.
func (r Rules) getSettledQuorum(replicaCount int) int {
	if r.Mutation == NoSettledQuorum {
		return 0
	}
	return replicaCount - r.getAbsenceQuorum(replicaCount) + 1
}

// getMargin returns margin, or 0 under the mutation that removes it.
func (r Rules) getMargin(margin int, removal Mutation) int {
	if r.Mutation == removal {
		return 0
	}
	return margin
}

// Mutation names a deviation from the design. Each shows that a rule is needed, and that
// the checks can fail.
type Mutation string

// Mutations of intents, deadlines and coverage.
const (
	NoIntent               Mutation = "a claim needs no intent"
	SmallIntentQuorum      Mutation = "an intent needs one acknowledgement fewer"
	NoSettledQuorum        Mutation = "an intent needs no settled server"
	RefreshWithoutIntent   Mutation = "a holder extends a deadline alone"
	NoFencing              Mutation = "a copy does not fence its sources"
	SmallSourceQuorum      Mutation = "a copy needs one source fewer"
	RestoreKeepsCoverage   Mutation = "a restart keeps the coverage of the saved epoch"
	ShrinkingAbsenceQuorum Mutation = "R shrinks with the replica set"
	NoMembershipLease      Mutation = "an answer needs no membership lease"
)

// Mutations of the coverage after a restart, and of the end of a gap.
const (
	NoRestartWait         Mutation = "a restarted server copies within its view at once"
	UnboundedIntent       Mutation = "an intent counts acknowledgements of any age"
	FullPullOmitsOne      Mutation = "a pull of every replica may omit one"
	FullPullCountsNewDisk Mutation = "a pull of every replica counts a replaced disk"
	ReplicaCountsAsCopier Mutation = "a replica of the epoch stands for the others as a copier does"
	PullOmitsLostDisks    Mutation = "a pull of Q disks and of every present replica needs no copier"
	NoSuspension          Mutation = "a gap ends although a majority of its view is cut off"
	GapEndsAfterRetention Mutation = "a gap ends K after its epoch"
)

// Mutations of quotas.
const (
	FullFilterDropsEntries Mutation = "a full filter acknowledges and drops an entry"
	CopyOmitsSaturation    Mutation = "a copy omits that its source's filter is full"
	QuotaRefusesEntries    Mutation = "a record quota also refuses copied entries"
)

// NoEntryMargin is the mutation of the margin for clock skew.
const NoEntryMargin Mutation = "an entry ends at its deadline"

// Mutations of the second keyspace and of existing stores.
const (
	ConversionKeepsDeadline Mutation = "a conversion keeps the deadline of v1"
	SharedDeadlines         Mutation = "a refresh extends the deadline in both keyspaces"
	DeadlineFromOwnUpgrade  Mutation = "an existing claim lasts K from its server's upgrade"
	FilterFromLocalRecords  Mutation = "existing stores prove absence at once"
)

// Mutations that end a record before its confirmed expiry.
const (
	UncheckedAcknowledgement Mutation = "a server acknowledges a lease beyond the deadline"
	CopyOverwritesDeadline   Mutation = "a copy overwrites a later deadline"
	DormantClaimVouches      Mutation = "a read that omits a dormant claim is authoritative"
	ReusedSerial             Mutation = "an announce reuses a withdrawn serial"
)

// Mutations of withdrawals.
const (
	WithdrawalNeedsClaim  Mutation = "a server without the claim discards a withdrawal"
	CopyOmitsWithdrawals  Mutation = "a copy omits withdrawals"
	RestoredCatalogRenews Mutation = "a restored catalog renews withdrawn serials"
)
