package flow

import "time"

const (
	// batchArrivalTime is how long the calls that a program starts together take to arrive.
	batchArrivalTime = 100 * time.Millisecond
	// A peak is forgotten after peakMemory below minPeakShare of it.
	peakMemory   = 5 * time.Second
	minPeakShare = 0.5
)

// demand tells a rate that cannot be served, under which the pending operations keep
// growing, from a pool of workers, which slows down by itself.
type demand struct {
	peakCount int
	// startTime is that of the last arrival that found nothing pending, and growthTime
	// that of the last new peak after batchArrivalTime, or 0.
	startTime, growthTime, peakEnd time.Duration
}

func (d *demand) addArrival(pendingCount int, now time.Duration) {
	switch {
	case pendingCount == 0:
		*d = demand{startTime: now}
	case pendingCount > d.peakCount && now >= d.startTime+batchArrivalTime:
		d.peakCount, d.growthTime = pendingCount, now
	case pendingCount > d.peakCount || now >= d.peakEnd:
		d.peakCount = pendingCount
	}
	if float64(pendingCount) >= minPeakShare*float64(d.peakCount) {
		d.peakEnd = now + peakMemory
	}
}

func (d *demand) hasGrownSince(start time.Duration) bool { return d.growthTime > max(start, 0) }
