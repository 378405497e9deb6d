package announce

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// conversionDivisor gives the conversions before a fill this part of the time for both.
// They are about 7% of its bytes, so their rate stays below that of the fill.
const conversionDivisor = 6

// conversionPacing spreads the conversions that precede a rotation's fill of its keyspace.
type conversionPacing struct {
	// duration is that for the whole catalog, and endTime an uptime. It is 0 before the first chunk.
	duration, endTime time.Duration
	// delaySum is the time by which the pacing has postponed the fill.
	delaySum time.Duration
}

// getLapTiming returns that of the present lap. A fill shares one interval with its conversions.
func (r *rotation) getLapTiming() lapTiming {
	t := lapTiming{timing: &r.provider.timing, isFill: r.isFilling(), maxDuration: r.provider.timing.interval}
	if t.isFill {
		t.maxDuration -= min(r.conversionPacing.delaySum.Milliseconds(), t.interval/conversionDivisor)
	}
	return t
}

// paceMissingConversions follows resumeRotations. Software of a later version saves no conversions, so
// after a downgrade its rotation starts over as a fill. Otherwise a retry converts the pending ids.
func (p *Provider) paceMissingConversions(saved *savedState) error {
	for _, r := range p.rotations[p.getVersion()+1:] {
		if r == nil || r.isFilling() {
			continue
		}
		unconverted, err := p.Catalog.ListUnconverted(r.version, minResendPageSize)
		if err != nil {
			return fmt.Errorf("load the unconverted ids: %w", err)
		}
		isDowngrade, failed := saved.orderedVersion < keyspace.MaxVersion, p.backlog.Sum(backlog.Failed|backlog.Deferred, backlog.NewKeyspaceArea(r.version))
		if len(unconverted) == minResendPageSize && (isDowngrade || failed.State == 0 || unconverted[0].Serial < failed.Serials.First) {
			r.startFill(backlog.Unconverted)
			p.inheritExpiries()
		}
	}
	return nil
}

// convertChunk converts some ids. It runs done after the last ones or an error, and
// otherwise continues the rotation when the next ones are due.
func (r *rotation) convertChunk(c *converter, done func(error)) {
	p, pacing, startTime := r.provider, &r.conversionPacing, r.provider.Router.Uptime()
	remaining := time.UnixMilli(r.getLapTiming().getDeadline(r.getEarliestExpiry())).Sub(p.getNow())
	if pacing.endTime == 0 && r.isFilling() {
		pacing.duration = max(min(remaining, p.Router.Network.ReannounceInterval), 0) / conversionDivisor
		pacing.endTime = startTime + pacing.duration
	}
	chunkSize, delay := conversionChunkSize, time.Duration(0)
	if startTime < pacing.endTime && remaining > pacing.duration {
		catalogCount := max(p.Catalog.GetCount(), 1)
		chunkSize = min(max(catalogCount/bucketCount, minResendPageSize), conversionChunkSize)
		delay = min(time.Duration(float64(pacing.duration)*float64(chunkSize)/float64(catalogCount)), p.Router.Network.ReannounceInterval/bucketCount)
	}
	// A fill that is not overdue has no records yet that a conversion could delay. A retained rotation has.
	canOmit := !p.isRequired(r.version) || !r.isFilling() || remaining <= 0
	r.updateIndex(c, chunkSize, canOmit, func(isCurrent bool, err error) {
		switch {
		case isCurrent || err != nil:
			done(err)
		case delay == 0:
			r.awaitConversions(c, done)
		default:
			r.cursorTime = max(r.cursorTime, p.getNow().Add(delay).UnixMilli()) // or the fill would begin late, with a burst
			r.hasFailed, r.dueTime, pacing.delaySum = false, 0, pacing.delaySum+max(delay, p.Router.Uptime()-startTime)
			r.timer.Schedule(max(startTime+delay-p.Router.Uptime(), 0))
		}
	})
}
