package announce

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// A fill sends the records that were stored in another keyspace alone. Absence in the lowest required keyspace can
// prove NOT_FOUND or end the renewals of another, so MaxRate must not delay its rows beyond their FillDeadline.

const (
	// overdueFillDivisor gives a late fill this part of the time until half of its margin is left. It has no limit from then on.
	overdueFillDivisor = 4
	// typicalConversionSize is the requests that convert one id. It counts them twice, so that half of the time is left for the lap.
	typicalConversionSize = 2 * wire.DelegateCount * (convertedEntryOverhead + 34)
	// fillStates is the rows that make a lap a fill.
	fillStates = backlog.Unfilled | backlog.Unconverted
)

// isFilling reports whether the rotation has ids to send whose expiries are those of another keyspace.
func (r *rotation) isFilling() bool {
	return r.provider.backlog.Has(fillStates, backlog.NewKeyspaceArea(r.version))
}

// addFill leaves the whole catalog to the next lap. state is one of backlog.Paced.
func (r *rotation) addFill(state backlog.State) {
	p := r.provider
	row := backlog.Row{Area: backlog.NewKeyspaceArea(r.version), State: state, FillDeadline: backlog.NoDeadlineYet}
	if p.backlog.Add(row); state != backlog.Unverified {
		r.freshUntil = 0
		p.scheduleSave()
	}
}

// startFill is addFill that ends any pause of the rotation.
func (r *rotation) startFill(state backlog.State) {
	r.addFill(state)
	r.hasFailed, r.cursorTime = false, min(r.cursorTime, r.provider.getNow().UnixMilli())
}

// noteBestEffortFailure leaves the ids of a write that has no retry to the next lap.
func (p *Provider) noteBestEffortFailure(version keyspace.Version) {
	if r := p.rotations[version]; r != nil {
		r.addFill(backlog.Unfilled)
	}
}

// updateRows follows a new policy. While a keyspace is best effort, a write can be interrupted or fail late,
// and its holders can leave. So the first lap after it becomes required verifies every earlier id.
func (r *rotation) updateRows() {
	p := r.provider
	if !p.isRequired(r.version) {
		if r.version != keyspace.BaseVersion {
			r.addFill(backlog.Unverified)
		}
		return
	}
	if p.Router.Directory.GetPolicy().Complete.Contains(r.version) {
		p.backlog.Remove(backlog.Unverified, r.version)
	}
	for row := range p.backlog.Select(backlog.Paced, backlog.NewKeyspaceArea(r.version)) {
		row.Serials.Last = max(min(row.Serials.Last, p.lastSerial), row.Serials.First) // later ids need this keyspace to be stored
	}
	r.capFillExpiries(p.getInheritedExpiry(r.version))
}

// capFillExpiries makes the rotation pass the ids of its fill before maxExpiry.
func (r *rotation) capFillExpiries(maxExpiry int64) {
	for row := range r.provider.backlog.Select(fillStates, backlog.NewKeyspaceArea(r.version)) {
		r.capExpiriesWithin(row.Offsets, maxExpiry)
	}
}

// getInheritedExpiry returns the time by which version must have the records that it lacks:
// their earliest expiry in the other keyspaces. Readers may rely on version alone after that.
func (p *Provider) getInheritedExpiry(version keyspace.Version) int64 {
	expiry := int64(math.MaxInt64)
	for _, r := range p.rotations {
		if r != nil && r.version != version {
			expiry = min(expiry, r.getLiveExpiry())
		}
	}
	return expiry
}

// getLiveExpiry returns the earliest expiry in the schedule, or in a row whose records may not have lapsed.
func (r *rotation) getLiveExpiry() int64 {
	expiry := r.getEarliestExpiry()
	for row := range r.provider.backlog.Select(backlog.AllStates, backlog.NewKeyspaceArea(r.version)) {
		if row.Expiry != 0 && !r.provider.hasLapExpired(row.Expiry) {
			expiry = min(expiry, row.Expiry)
		}
	}
	return expiry
}

// getLowestRequiredRotation returns nil if no required keyspace has a rotation.
func (p *Provider) getLowestRequiredRotation() *rotation {
	for _, r := range p.rotations {
		if r != nil && p.isRequired(r.version) {
			return r
		}
	}
	return nil
}

// setFillDeadlines follows a new policy, and must precede the removal of the rotations that it drops.
func (p *Provider) setFillDeadlines() {
	r, base := p.getLowestRequiredRotation(), p.rotations[keyspace.BaseVersion]
	if r == nil {
		return
	}
	// If base was renewed until now, r has inherited outdated expiries. An older policy at a restart also starts a fill of base.
	isBaseDropped := base != nil && base != r
	deadline, isCurrent := r.getEarliestExpiry(), isBaseDropped && !base.isFilling()
	if isBaseDropped {
		deadline = base.getLiveExpiry()
	}
	for row := range p.backlog.Select(backlog.AllStates&^backlog.Unleased, backlog.NewKeyspaceArea(r.version)) {
		if row.FillDeadline == backlog.NoDeadlineYet || isCurrent && (row.FillDeadline != 0 || row.Expiry != 0) {
			row.FillDeadline = deadline
		}
	}
}

// hasLapExpired reports whether all records of a lap with earliestExpiry have expired.
func (p *Provider) hasLapExpired(earliestExpiry int64) bool {
	return p.getNow().UnixMilli()-p.timing.interval-p.timing.interval/uncertaintyDivisor > earliestExpiry
}

// isBaseFillAwaited reports whether the base keyspace is on its way to complete while a later one
// has unexpired records of this provider that it may lack. The coordinators then wait for its fill.
func (p *Provider) isBaseFillAwaited() bool {
	if !p.isRequired(keyspace.BaseVersion) || p.Router.Directory.GetPolicy().Complete.Contains(keyspace.BaseVersion) || !p.mayLackStoredIDs(keyspace.BaseVersion) {
		return false
	}
	return slices.ContainsFunc(p.rotations[keyspace.BaseVersion+1:], func(r *rotation) bool { return r != nil && !p.hasLapExpired(r.getEarliestExpiry()) })
}

// mayLackStoredIDs reports whether a fill of version, or the retry of one of its pages, is unfinished.
func (p *Provider) mayLackStoredIDs(version keyspace.Version) bool {
	return p.backlog.Sum(backlog.AllStates, backlog.NewKeyspaceArea(version)).FillDeadline != 0
}

// estimateFill returns the bytes that the lowest required keyspace has yet to get by deadline, or 0.
// The rate is computed again for each request, which corrects the estimate.
func (p *Provider) estimateFill() (size float64, deadline int64) {
	r := p.getLowestRequiredRotation()
	if r == nil {
		return 0, 0
	}
	catalogCount, entryCount, conversionCount := float64(p.Catalog.GetCount()), 0.0, 0.0
	for row := range p.backlog.Select(backlog.AllStates, backlog.NewKeyspaceArea(r.version)) {
		if row.FillDeadline == 0 || row.FillDeadline == backlog.NoDeadlineYet || p.hasLapExpired(row.FillDeadline) {
			continue
		}
		if deadline = backlog.GetEarlier(deadline, row.FillDeadline); row.Expiry != 0 && !p.hasLapExpired(row.Expiry) {
			deadline = min(deadline, row.Expiry)
		}
		switch count := catalogCount*row.Offsets.GetShare() + 1; {
		case row.State == backlog.Unconverted:
			conversionCount += count
		case row.Count > 0:
			entryCount += float64(row.Count)
		default:
			entryCount += count
		}
	}
	replicaCount := keyspace.ReplicaCount
	if v := p.Router.Directory.FindView(r.version, record.GetFirstPosition(r.cursor)); v != nil {
		replicaCount = v.GetReplicaCount()
	}
	return min(entryCount, catalogCount)*float64(replicaCount)*writer.TypicalEntrySize + conversionCount*typicalConversionSize, deadline
}

// getRateLimit returns MaxRate, or the higher rate in bytes per second at which a fill meets its deadline.
func (p *Provider) getRateLimit() int {
	if p.MaxRate == 0 {
		return 0
	}
	size, expiry := p.estimateFill()
	if size == 0 {
		return p.MaxRate
	}
	remaining, margin := expiry-p.getNow().UnixMilli(), p.timing.getMargin(expiry)
	duration := time.Duration(max(remaining-margin, (remaining-margin/2)/overdueFillDivisor, 1)) * time.Millisecond
	rate := int(min(size/duration.Seconds(), math.MaxInt32))
	if rate > p.MaxRate && p.Router.Uptime() >= p.nextRateWarningTime {
		p.nextRateWarningTime = p.Router.Uptime() + p.Router.Network.ReannounceInterval/retryDivisor
		p.Logger.Warn("exceeding max_announce_rate so that stored records reach a newly required keyspace before they expire",
			"max_announce_rate", p.MaxRate, "rate", rate, "earliest_expiry", time.UnixMilli(expiry).UTC())
	}
	return max(rate, p.MaxRate)
}
