package announce

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Status is a snapshot of a provider.
type Status struct {
	// UnconfirmedCount is at least the ids that are being announced or retried.
	UnconfirmedCount int `json:"unconfirmed_count"`
	// PeakUnconfirmedCount is the highest UnconfirmedCount since the start.
	PeakUnconfirmedCount int `json:"-"`
	// PendingWithdrawalCount is the withdrawn ids whose records may still be found, since holders have yet to confirm the withdrawal.
	PendingWithdrawalCount int `json:"pending_withdrawal_count,omitempty"`
	// EarliestExpiry is at most the time until which every stored record is
	// confirmed. It is zero if nothing is provided.
	EarliestExpiry time.Time `json:"earliest_expiry,omitzero"`
	// RenewalLag is how far the renewal is behind its schedule.
	RenewalLag time.Duration `json:"renewal_lag_ns"`
	// IsAtRisk means that a renewal has failed and is being retried, or that
	// renewal is so slow that records are past their last safe time for it.
	IsAtRisk bool `json:"is_at_risk"`
	// WriteError says why a write that is being retried was not confirmed.
	WriteError string `json:"write_error,omitempty"`
}

// noteWriteEnd keeps the cause of a required write that was not confirmed. cause may be nil.
func (p *Provider) noteWriteEnd(version keyspace.Version, placements []writer.Placement, cause error) {
	if slices.ContainsFunc(placements, func(placed writer.Placement) bool { return placed.IsConfirmed }) {
		p.queue.progressTime = p.Router.Uptime()
	}
	index := slices.IndexFunc(placements, writer.Placement.NeedsRetry)
	if index >= 0 && !p.isRequired(version) {
		p.noteBestEffortFailure(version)
	}
	if index < 0 || !p.isRequired(version) {
		return
	}
	p.observeConnection()
	network := p.Router.Network
	cause = cmp.Or(cause, fmt.Errorf("it needs all but %d of its replicas, among at least %d listed servers. Check this peer's connection, the servers' load and `wayfern membership list`",
		network.FaultCount, network.GetQuorums().GetMinMemberCount()))
	p.writeError.Record(p.Router, fmt.Errorf("%d servers of keyspace v%d acknowledged a record: %w", placements[index].HolderCount, version, cause))
}

// getEarliestExpiry returns Status.EarliestExpiry in Unix milliseconds, or 0.
func (p *Provider) getEarliestExpiry() int64 {
	unconfirmed := p.backlog.Sum(backlog.Sending|backlog.Failed|backlog.Deferred, wholeCatalog)
	expiry := unconfirmed.Expiry
	if unconfirmed.FillDeadline != backlog.NoDeadlineYet {
		expiry = backlog.GetEarlier(expiry, unconfirmed.FillDeadline)
	}
	for _, r := range p.rotations {
		if r != nil && p.isRequired(r.version) {
			expiry = backlog.GetEarlier(expiry, r.getEarliestExpiry())
		}
	}
	return expiry
}

// observeBacklog returns Status.UnconfirmedCount, and keeps its peak.
func (p *Provider) observeBacklog() int {
	count := min(p.backlog.Sum(backlog.Sending|backlog.Failed, wholeCatalog).Count, p.Catalog.GetCount())
	p.peakUnconfirmedCount = max(p.peakUnconfirmedCount, count)
	return count
}

// GetStatus returns a snapshot.
func (p *Provider) GetStatus() Status {
	now, count := p.getNow(), p.Catalog.GetCount()
	status := Status{UnconfirmedCount: p.observeBacklog(), PendingWithdrawalCount: max(p.withdrawals.pendingCount, 0)}
	status.PeakUnconfirmedCount = p.peakUnconfirmedCount
	if expiry := p.getEarliestExpiry(); count > 0 && expiry != 0 {
		status.EarliestExpiry = time.UnixMilli(expiry).UTC()
		// A rotation that hurries reaches a record at the margin, so the warning comes a little later.
		status.IsAtRisk = p.backlog.Sum(backlog.Sending|backlog.Failed, wholeCatalog).Expiry != 0 || expiry-now.UnixMilli() < p.timing.getMargin(expiry)*7/8
	}
	for _, r := range p.rotations {
		status.IsAtRisk = status.IsAtRisk || r != nil && r.hasFailed && count > 0
		if r != nil && r.dueTime != 0 && count > 0 {
			status.RenewalLag = max(status.RenewalLag, now.Sub(time.UnixMilli(r.dueTime)))
		}
	}
	if p.retrier.state != retryIdle || status.IsAtRisk {
		status.WriteError = p.writeError.Describe(p.Router, 2*p.Router.Network.ReannounceInterval/retryDivisor)
	}
	if status.UnconfirmedCount > 0 || status.IsAtRisk {
		status.WriteError = cmp.Or(p.describeCatalogStall(), status.WriteError)
	}
	return status
}

func (p *Provider) warnIfAtRisk() {
	if status := p.GetStatus(); status.IsAtRisk && p.Router.Uptime() >= p.nextWarningTime {
		p.nextWarningTime = p.Router.Uptime() + p.Router.Network.ReannounceInterval/retryDivisor
		p.Logger.Warn("records lapse unless their renewal succeeds in time",
			"earliest_expiry", status.EarliestExpiry, "unconfirmed_count", status.UnconfirmedCount, "renewal_lag", status.RenewalLag)
	}
}
