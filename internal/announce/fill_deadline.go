package announce

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// overdueFillDivisor gives a late fill this part of the time until half of its margin is left. It has no limit from then on.
	overdueFillDivisor = 4
)

// fillDeadline describes an unfinished fill of the lowest required keyspace. Absence there can prove
// NOT_FOUND or end the renewals of another, so MaxRate must not delay it beyond expiry.
type fillDeadline struct {
	// expiry is the earliest that was confirmed for a record that the keyspace may lack, in Unix milliseconds.
	expiry int64
	// lastSerial is at least the serial of every such record.
	lastSerial uint64
}

func (d *fillDeadline) Code(c *codec.Codec) {
	codec.Uint(c, &d.expiry)
	codec.Uint(c, &d.lastSerial)
}

// mayOverlap reports whether set may have records of the fill.
func (d *fillDeadline) mayOverlap(set pendingSet) bool {
	return set.expiry != 0 && set.firstSerial <= d.lastSerial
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

// updateFillDeadline follows a new policy, and must precede the removal of the rotations that it drops.
func (p *Provider) updateFillDeadline() {
	switch r, base := p.getLowestRequiredRotation(), p.rotations[keyspace.BaseVersion]; {
	case r == nil:
		p.fillDeadline = nil
	case base != nil && base != r: // base was renewed until now, so r has inherited outdated expiries
		if base.resendCount == 0 || p.fillDeadline == nil { // an older policy at a restart also starts a fill of base
			// A first announce counts too, since some of its ids may be in base alone.
			p.fillDeadline = &fillDeadline{base.getEarliestExpiry(), p.lastSerial}
		}
	case r.getUnfilledCount() > 0 && p.getFillDeadline() == nil:
		p.fillDeadline = &fillDeadline{r.getEarliestExpiry(), p.lastSerial}
	}
}

// getFillDeadline returns nil from when the fill has ended, or all its confirmed leases have expired.
func (p *Provider) getFillDeadline() *fillDeadline {
	if d := p.getUnfinishedFill(); d != nil && !p.hasLapExpired(d.expiry) {
		return d
	}
	return nil
}

// isBaseFillAwaited reports whether the base keyspace is on its way to complete while a later one has
// unexpired records of this provider. The coordinators then wait for its fill.
func (p *Provider) isBaseFillAwaited() bool {
	if !p.isRequired(keyspace.BaseVersion) || p.Router.Directory.GetPolicy().Complete.Contains(keyspace.BaseVersion) {
		return false
	}
	return slices.ContainsFunc(p.rotations[keyspace.BaseVersion+1:], func(r *rotation) bool { return r != nil && !p.hasLapExpired(r.getEarliestExpiry()) })
}

// getUnfinishedFill returns nil from when the fill and the retries of its pages have ended, or all its records have expired.
func (p *Provider) getUnfinishedFill() *fillDeadline {
	d, r := p.fillDeadline, p.getLowestRequiredRotation()
	if d == nil || r == nil {
		return nil
	}
	isFinished := r.getUnfilledCount() == 0 && !d.mayOverlap(p.getPending()) && !d.mayOverlap(p.getDeferred())
	if isFinished || p.hasLapExpired(d.expiry) && !p.isBaseFillAwaited() {
		p.fillDeadline = nil
	}
	return p.fillDeadline
}

// hasLapExpired reports whether all records of a lap with earliestExpiry have expired.
func (p *Provider) hasLapExpired(earliestExpiry int64) bool {
	return p.getNow().UnixMilli() > earliestExpiry+p.timing.interval+p.timing.interval/uncertaintyDivisor
}

// getFillExpiry returns d.expiry, or the earlier expiry of records whose renewal has failed. A schedule
// omits those while they await a retry. That of the base keyspace has them if the retry has left them to its fill.
func (p *Provider) getFillExpiry(d *fillDeadline) int64 {
	expiry := d.expiry
	if r := p.getLowestRequiredRotation(); r.version == keyspace.BaseVersion && r.resendCount > 0 && !p.hasLapExpired(r.getEarliestExpiry()) {
		expiry = min(expiry, r.getEarliestExpiry())
	}
	for _, set := range []pendingSet{p.getPending(), p.getDeferred()} {
		if d.mayOverlap(set) && !p.hasLapExpired(set.expiry) {
			expiry = min(expiry, set.expiry)
		}
	}
	return expiry
}

// estimateUnfilledSize returns the bytes that the fill of d has yet to send.
func (p *Provider) estimateUnfilledSize(d *fillDeadline) float64 {
	r, catalogCount, replicaCount := p.getLowestRequiredRotation(), p.Catalog.GetCount(), keyspace.ReplicaCount
	count := catalogCount * r.getUnfilledCount() / bucketCount
	if pending := p.getPending(); d.mayOverlap(p.getDeferred()) { // a deferral has no count
		count = catalogCount
	} else if d.mayOverlap(pending) {
		count += pending.count
	}
	if v := p.Router.Directory.FindView(r.version, record.GetFirstPosition(r.cursor)); v != nil {
		replicaCount = v.GetReplicaCount()
	}
	return float64(min(count+1, catalogCount)) * float64(replicaCount) * writer.TypicalEntrySize // the rate is computed again for each request, which corrects the estimate
}

// getRateLimit returns MaxRate, or the higher rate in bytes per second at which a fill meets its deadline.
func (p *Provider) getRateLimit() int {
	d := p.getFillDeadline()
	if d == nil || p.MaxRate == 0 {
		return p.MaxRate
	}
	expiry := p.getFillExpiry(d)
	remaining, margin := expiry-p.getNow().UnixMilli(), p.timing.getMargin(expiry)
	duration := time.Duration(max(remaining-margin, (remaining-margin/2)/overdueFillDivisor, 1)) * time.Millisecond
	rate := int(min(p.estimateUnfilledSize(d)/duration.Seconds(), math.MaxInt32))
	if rate > p.MaxRate && p.Router.Uptime() >= p.nextRateWarningTime {
		p.nextRateWarningTime = p.Router.Uptime() + p.Router.Network.ReannounceInterval/retryDivisor
		p.Logger.Warn("exceeding max_announce_rate so that stored records reach a newly required keyspace before they expire",
			"max_announce_rate", p.MaxRate, "rate", rate, "earliest_expiry", time.UnixMilli(expiry).UTC())
	}
	return max(rate, p.MaxRate)
}
