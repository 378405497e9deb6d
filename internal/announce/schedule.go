package announce

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
)

const (
	// bucketBitCount is the leading bits of an offset that share a known expiry.
	bucketBitCount = 6
	bucketCount    = 1 << bucketBitCount
)

// schedule is the durable position of a cursor that passes all offsets of a
// keyspace once per re-announce interval. Times are in Unix milliseconds.
type schedule struct {
	cursor uint64
	// cursorTime is when an item at cursor is due.
	cursorTime int64
	// expiries has, for each bucket, at most the expiry of any of its items that
	// is not in the backlog. openExpiry is the same for the passed part of the
	// cursor's bucket, or 0.
	expiries   [bucketCount]int64
	openExpiry int64
	// freshUntil is the start of a lap whose items were all announced just before.
	// It is 0 once the cursor has passed a page.
	freshUntil int64
}

func (s *schedule) Code(c *codec.Codec) {
	codec.Uint(c, &s.cursor)
	codec.Uint(c, &s.cursorTime)
	for i := range s.expiries {
		codec.Uint(c, &s.expiries[i])
	}
	codec.Uint(c, &s.openExpiry)
	codec.Uint(c, &s.freshUntil)
}

func getBucket(offset uint64) int { return int(offset >> (64 - bucketBitCount)) }

// getFraction returns the share of the keyspace from one offset up to another, with wraparound.
func getFraction(from, to uint64) float64 { return math.Ldexp(float64(to-from), -64) }

// lapTiming is the timing of a lap.
type lapTiming struct {
	*timing
	isFill bool
	// maxDuration is in milliseconds.
	maxDuration int64
}

// getDeadline returns when items that last until expiry are overdue. Until then,
// they outlast an outage of the lifetime minus the re-announce interval. A lap that
// fills a keyspace has inherited one early expiry for all items, and stays paced.
func (t lapTiming) getDeadline(expiry int64) int64 {
	if t.isFill {
		return expiry - t.getMargin(expiry)
	}
	return expiry - t.getSafeOutage(expiry)
}

// postponeLap starts a lap after the time in which items that were announced at announceTime need no renewal.
func (s *schedule) postponeLap(network *config.Network, announceTime time.Time) {
	s.freshUntil = announceTime.Add(network.ReannounceInterval / freshDivisor).UnixMilli()
	s.cursorTime = s.freshUntil
}

func (s *schedule) setExpiries(expiry int64) {
	for i := range s.expiries {
		s.expiries[i] = expiry
	}
	s.openExpiry = expiry
}

func (s *schedule) capExpiries(maxExpiry int64) {
	for i := range s.expiries {
		s.expiries[i] = min(s.expiries[i], maxExpiry)
	}
	s.openExpiry = min(s.openExpiry, maxExpiry)
}

// capExpiriesWithin is capExpiries for the buckets of offsets.
func (s *schedule) capExpiriesWithin(offsets backlog.OffsetRange, maxExpiry int64) {
	for bucket := getBucket(offsets.First); bucket <= getBucket(offsets.Last); bucket++ {
		s.expiries[bucket] = min(s.expiries[bucket], maxExpiry)
	}
	if offsets.First < s.cursor && getBucket(offsets.Last) >= getBucket(s.cursor) {
		s.openExpiry = min(s.openExpiry, maxExpiry)
	}
}

func (s *schedule) getEarliestExpiry() (earliest int64) {
	for _, expiry := range s.expiries {
		earliest = backlog.GetEarlier(earliest, expiry)
	}
	return earliest
}

// getLapDuration returns the milliseconds for a lap at the lowest speed that,
// from the cursor at startTime, passes every bucket by its deadline. It is 0 while
// one is overdue, and at most t.maxDuration.
func (s *schedule) getLapDuration(t lapTiming, startTime int64) float64 {
	duration := float64(t.maxDuration)
	passedShare := getFraction(0, s.cursor<<bucketBitCount) // of the cursor's bucket
	for step := range bucketCount {
		deadline := t.getDeadline(s.expiries[(getBucket(s.cursor)+step)%bucketCount])
		duration = min(duration, float64(deadline-startTime)*bucketCount/max(float64(step+1)-passedShare, 0x1p-53))
	}
	return max(duration, 0)
}

// getDueTime returns when the next item, which is at offset, is due.
func (s *schedule) getDueTime(t lapTiming, offset uint64) int64 {
	lapDuration := float64(t.maxDuration)
	if s.freshUntil != 0 { // all buckets have one deadline, at which no cursors must pile up
		lapDuration = s.getLapDuration(t, s.cursorTime)
	}
	dueTime := s.cursorTime + int64(getFraction(s.cursor, offset)*lapDuration)
	return min(dueTime, t.getDeadline(s.expiries[getBucket(offset)]))
}

// raiseEmptyExpiries follows a seek that found no item from the cursor up to offset. Those buckets
// get the expiry of that item, at most maxExpiry, so that their own raises no false alarm.
func (s *schedule) raiseEmptyExpiries(offset uint64, maxExpiry int64) {
	next := min(s.expiries[getBucket(offset)], maxExpiry)
	expiry := backlog.GetEarlier(s.openExpiry, next) // the cursor's bucket also has a passed part
	for bucket := getBucket(s.cursor); bucket != getBucket(offset); bucket = (bucket + 1) % bucketCount {
		s.expiries[bucket], expiry = max(s.expiries[bucket], expiry), next
	}
}

// advance moves the cursor past last, with wraparound. The items that it passes
// now last until expiry; 0 leaves their expiries as they are.
func (s *schedule) advance(last uint64, expiry int64) {
	if last < s.cursor {
		s.advance(math.MaxUint64, expiry)
	}
	for bucket := getBucket(s.cursor); bucket <= getBucket(last); bucket++ {
		if expiry == 0 {
			s.openExpiry = backlog.GetEarlier(s.openExpiry, s.expiries[bucket])
		} else {
			s.openExpiry = backlog.GetEarlier(s.openExpiry, expiry)
		}
		if bucket < getBucket(last) || getBucket(last+1) != bucket {
			s.expiries[bucket], s.openExpiry = s.openExpiry, 0
		}
	}
	s.cursor = last + 1
}
