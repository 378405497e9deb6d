// Package writer sends a provider's records to their replicas in one keyspace. It batches, paces and
// retries the requests, and leaves the verdict on the replies to package confirm.
package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// MaxBlindRepeatCount is the number of records up to which a retry resends them
	// instead of comparing digests.
	MaxBlindRepeatCount = 16
	// MaxUrgentCount is the number of records up to which latency matters more than bytes.
	MaxUrgentCount = 16
	// maxLongAttemptCount is the attempts whose transfers do not count towards Timeout.
	maxLongAttemptCount = 2
	// MaxInlineCount is the number of records whose hashes are cheaper than an Offload.
	MaxInlineCount = 256
)

// RunForRecords runs work, whose cost follows recordCount, and then done.
func RunForRecords(h host.Host, recordCount int, work, done func()) {
	if recordCount > MaxInlineCount {
		h.Offload(work, done)
		return
	}
	work()
	done()
}

// Placement is the result of writing one record in one keyspace.
type Placement struct {
	// HolderCount is the number of servers that made the record durable.
	HolderCount int
	IsConfirmed bool
	// IsWithdrawn means that a server has shown the provider's withdrawal of the record. The other fields are then zero.
	IsWithdrawn bool
	// IsExtended means that a write that sends only leases was acknowledged by a quorum that has 3 holders of any confirmed record.
	IsExtended bool
	// HasReachedAll means that such a write was acknowledged by every server of a keyspace that is too small for a quorum.
	HasReachedAll bool
}

// NeedsRetry reports whether the write has failed for a record that is still provided.
func (p Placement) NeedsRetry() bool { return !p.IsConfirmed && !p.IsWithdrawn }

// Write stores records in one keyspace, region by region.
type Write struct {
	Router   *routing.Router
	Keyspace keyspace.Version
	// Records must have distinct IDs and, without a Credential, this peer as their provider.
	Records []record.Record
	// Credential, if not nil, lists this server in Keyspace, so that it may write converted records of any provider.
	Credential *view.View
	// Timeout ends the retries when no record has been confirmed for this long.
	Timeout time.Duration
	// Leases is those of Records. It lets a retry compare digests first.
	Leases []*record.Lease
	Mode   Mode
	// TransferDeadline, if not 0, is the uptime at which a running transfer is stopped. Each gets at least a request timeout.
	TransferDeadline time.Duration
	// HasFullKey marks the indexes of the records that holders have under the serial of a stored claim.
	HasFullKey map[int]bool
	// IsBestEffort allows retries only until the peer has reached the network, and lets the write yield to required ones.
	IsBestEffort bool
	// IsBackground marks the retry of records that were never stored, for which no caller and no expiry waits.
	IsBackground bool
	// IsEnabled ends the write as soon as it returns false.
	IsEnabled func() bool
	// IsExpired ends the retries, which servers would not acknowledge. A running transfer goes
	// on, since the rotation's leases keep its records alive.
	IsExpired func() bool
	// Sign completes the entries at indexes, which a renewal seldom needs.
	Sign     func(indexes []int, done func())
	Throttle *Throttle
	// OnServer, if not nil, runs before each attempt's first request to a server.
	OnServer func(identity.Endpoint)
	// OnMostlySent, if not nil, may run before the write ends, once only the slower half of each region's servers is left.
	OnMostlySent func()
	// BeforeSend, if not nil, precedes each attempt that has servers, which sends nothing unless done gets nil.
	BeforeSend func(hasEntries bool, done func(error))
	// Search is nil unless Leases are withdrawals.
	Search *ClaimSearch
	// CallTime, if not 0, is the uptime at which the write's call began. It is the rank at busy servers, where a
	// write that a new policy has added to an old call would otherwise wait behind all younger calls.
	CallTime time.Duration
	// Spread is the time over which a region's first requests are sent.
	Spread time.Duration

	// Placements has one result per record, and is updated until the write ends.
	Placements []Placement
	deadline   time.Duration
	// order is the indexes of Records by ascending position.
	order []int
	// hasQueuedRegions means that some region has yet to start. Until then, the attempts in lingering go on after their quorums.
	hasQueuedRegions bool
	lingering        []*regionAttempt
	// HasPushed means that some server was sent a record.
	HasPushed bool
	// MayLackRecords means that no server has shown the digest of some replica set.
	MayLackRecords bool
	// withdrawals has those that addWithdrawals has applied.
	withdrawals map[record.LeaseID]*record.Lease
	// Refusal is the latest one of any server.
	Refusal error
	// SuspectsError is that of the latest attempt that left a record unconfirmed.
	SuspectsError error
	// StoredClaims, if not nil, collects the claims that servers name for the records whose keys are full.
	StoredClaims map[int][]NamedClaim
}

func (w *Write) getPurpose() wire.Purpose {
	if w.Credential != nil {
		return wire.PurposeSample
	}
	if w.Mode.IsRenewal() {
		return wire.PurposeRenewal
	}
	return wire.PurposeAnnounce
}

// GetRemainingTime returns the part of Timeout that the retries have not used.
func (w *Write) GetRemainingTime() time.Duration { return max(w.deadline-w.Router.Uptime(), 0) }

// Start begins the write. done runs in a later callback.
func (w *Write) Start(done func()) {
	w.CallTime, w.withdrawals = cmp.Or(w.CallTime, w.Router.Uptime()), map[record.LeaseID]*record.Lease{}
	w.deadline = w.Router.Uptime() + w.Spread + w.Timeout
	RunForRecords(w.Router, len(w.Records), func() {
		w.order = newIndexes(len(w.Records))
		slices.SortFunc(w.order, func(a, b int) int { return w.Records[a].Position.Compare(w.Records[b].Position) })
	}, func() {
		w.Router.AfterFunc(0, func() { w.sweep(w.order, nil, done) })
	})
}

func newIndexes(count int) []int {
	indexes := make([]int, count)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

func (w *Write) endLingering() {
	lingering := w.lingering
	w.hasQueuedRegions, w.lingering = false, nil
	for _, a := range lingering {
		a.scheduleEnd()
	}
}

// shouldYield reports whether the write leaves its remaining regions to the provider's next lap, which
// is paced. It omits whole regions, since repair would complete a partial write at a higher cost.
func (w *Write) shouldYield() bool {
	return w.IsBestEffort && (w.IsBackground || !w.Mode.IsRenewal() && len(w.Records) > MaxUrgentCount) && w.Throttle.busy.isOverloaded(w.Router.Uptime())
}

// resolve finds the servers of position. A write to the base keyspace checks the
// policy first, because a newer one may forbid it to reveal multihashes there. A
// renewal goes on without the check, since its leases reveal none. The check walks to
// the peer's own position, since its queries would reveal a prefix of position.
func (w *Write) resolve(position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	if w.Keyspace != keyspace.BaseVersion || w.Router.Policy.IsChecked() {
		w.findServers(position, done)
		return
	}
	w.Router.Policy.Check(func(isChecked bool) {
		if isChecked || w.Mode.IsRenewal() {
			w.findServers(position, done)
		} else {
			w.Refusal = errPolicyUnchecked
			done(nil, nil)
		}
	})
}

func (w *Write) findServers(position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	switch {
	case !w.Router.IsConnected():
		w.Router.Revalidate(w.Keyspace, position, func(v *view.View, closest []identity.Endpoint) {
			if !w.Router.IsConnected() {
				v = nil
			}
			done(v, closest)
		})
	case len(w.Records) > MaxUrgentCount:
		w.Router.ResolveSerially(w.Keyspace, position, done)
	default:
		w.Router.Resolve(w.Keyspace, position, done)
	}
}

// GetSharedPrefix returns the keys around position that can be written together:
// its region or, without a view, the range that the closest servers span.
func GetSharedPrefix(position keyspace.Position, v *view.View, closest []identity.Endpoint) keyspace.Prefix {
	switch {
	case v != nil:
		return v.Prefix
	case len(closest) < keyspace.ReplicaCount:
		return keyspace.Prefix{}
	}
	farthest := closest[len(closest)-1].ID.Position()
	return keyspace.NewPrefix(position, min(position.CountCommonBits(&farthest)+1, keyspace.BitCount))
}

// writeRegion makes one attempt, and sweeps again over what is not confirmed.
// onHalfFinished is as in regionAttempt. done runs in a later callback.
func (w *Write) writeRegion(indexes []int, v *view.View, servers []identity.Endpoint, previous *regionAttempt, onHalfFinished, done func()) {
	a := &regionAttempt{write: w, indexes: indexes, number: previous.number + 1, intentHistory: previous.intentHistory, settled: map[identity.PeerID]bool{}, canPush: true, hasSentRecords: previous.hasSentRecords}
	a.round = round{position: w.Records[indexes[0]].Position, view: v}
	a.sender = sender{router: w.Router, throttle: w.Throttle, keyspace: w.Keyspace, operationTime: w.CallTime, busyTimeout: w.Timeout, isEnabled: w.IsEnabled, hasManyRecords: len(w.Records) > MaxUrgentCount}
	if a.createTime = w.Router.Uptime(); previous.view != nil && v != previous.view {
		a.supersededCount = previous.supersededCount + 1
	}
	if previous.hasBusyTimedOut { // the next wait ends at the deadline, instead of doubling the timeout
		a.progressTime = w.deadline - w.Timeout
	}
	a.onWithdrawals, a.onRemainingClaims = w.addWithdrawals, w.addRemainingClaims
	a.onHalfFinished = onHalfFinished
	a.onRefusal = func(err error) { w.Refusal = err }
	isKnownEmpty := previous.hasDifference && !previous.canPush && !previous.hasHolder && w.Mode != ModeExtend
	if (w.Mode.IsRenewal() || previous.hasSentRecords && len(indexes) > MaxBlindRepeatCount) && len(w.Leases) <= wire.MaxExtendLeaseCount && !isKnownEmpty {
		a.leases, a.canPush = w.Leases, !w.Mode.IsRenewal() || previous.hasDifference
	}
	if w.Mode == ModeExtend && a.canPush { // no request has room for the leases
		w.Router.AfterFunc(0, done)
		return
	}
	if v != nil {
		if servers = v.GetEndpoints(); v == previous.view {
			a.settled = previous.settled
		}
	}
	a.done = func() { w.retryRegion(a, done) }
	if w.BeforeSend == nil || len(servers) == 0 {
		w.startAttempt(a, servers)
		return
	}
	w.BeforeSend(a.canPush, func(err error) {
		if err != nil {
			w.Refusal = err
			w.Router.AfterFunc(0, done)
		} else {
			w.startAttempt(a, servers)
		}
	})
}

func (w *Write) startAttempt(a *regionAttempt, servers []identity.Endpoint) {
	indexes := a.indexes
	start := func() {
		switch {
		case a.hasTransferTimedOut || a.failedIntent != nil && a.isSuperseded():
			a.done()
		case a.number == 1:
			a.start(servers, w.Spread)
		default:
			a.start(servers, 0)
		}
	}
	divide := func(done func()) { RunForRecords(w.Router, len(indexes), func() { a.divide(len(servers)) }, done) }
	if !a.canPush || len(servers) == 0 {
		divide(start)
		return
	}
	// The claims are signed while the intent is on its way.
	host.ForEach(2, 2, func(task int, finish func()) {
		if task == 0 {
			a.requestDeadlines(finish)
		} else {
			w.Sign(indexes, func() { divide(finish) })
		}
	}, start)
}

func (w *Write) retryRegion(a *regionAttempt, done func()) {
	isFinished := func(index int) bool {
		return w.Placements[index].IsConfirmed || w.Placements[index].IsWithdrawn || a.needsStoredClaim(index)
	}
	remaining := slices.DeleteFunc(slices.Clone(a.indexes), isFinished)
	if len(remaining) < len(a.indexes) || a.isLong && a.number <= maxLongAttemptCount {
		w.deadline = w.Router.Uptime() + w.Timeout
	}
	w.MayLackRecords = w.MayLackRecords || slices.ContainsFunc(a.cells, func(c *cell) bool { return !c.isHeld })
	if len(remaining) > 0 {
		w.SuspectsError = a.newSuspectsError()
	}
	retry := func() { w.sweep(remaining, a, done) }
	if hasConfirmed := len(remaining) < len(a.indexes); hasConfirmed || a.canPush || !a.hasDifference {
		w.Throttle.retries.recordAttempt(hasConfirmed)
	}
	retryInTurn := retry
	if w.IsBackground || len(w.Records) > MaxUrgentCount {
		retryInTurn = func() { w.Throttle.retries.waitForTurn(w.deadline, retry, done) }
	}
	isTooSmall := a.view != nil && len(a.view.Members) < w.Router.Network.GetQuorums().GetMinMemberCount() && a.isAcknowledged
	// While two keyspaces are required, the coordinators step back if the later one is too small.
	awaitsStepBack := w.Keyspace != keyspace.BaseVersion && w.Router.Directory.GetPolicy().Required.ContainsAll(keyspace.NewVersions(keyspace.BaseVersion, w.Keyspace))
	a.revalidate(a.isAcknowledged)
	switch {
	case len(remaining) == 0 || a.hasDifference && w.Mode.SendsOnlyLeases() || a.hasTransferTimedOut:
		done()
	case a.hasDifference && !a.canPush && w.shouldCompareRanges(min(a.maxStoredCount, len(remaining))):
		w.compareRanges(remaining, func() { w.sweep(slices.DeleteFunc(remaining, isFinished), a, done) })
	case a.hasDifference && !a.canPush:
		retry()
	case w.Router.Uptime() >= w.deadline || w.IsExpired():
		done()
	case (a.view != nil || a.serverCount > 0) && a.isSuperseded():
		// Views can change faster than attempts end, and each attempt asks every server of its region.
		if delay := a.createTime + getRetryDelay(w.Router, a.supersededCount) - w.Router.Uptime(); a.supersededCount > 0 && delay > 0 {
			w.Router.AfterFunc(delay, retryInTurn)
		} else {
			retryInTurn()
		}
	case isTooSmall && !awaitsStepBack || w.IsBestEffort && w.Router.IsConnected():
		done()
	default:
		w.Router.AfterFunc(getRetryDelay(w.Router, a.number-1), retryInTurn)
	}
}
