package echo

import (
	"maps"
	"slices"
	"time"
)

// IntervalLength is the time that one Interval covers.
const IntervalLength = 10 * time.Second

// Result is what one machine measured.
type Result struct {
	Index     int        `json:"index"`
	Intervals []Interval `json:"intervals"`
	// SentCounts and LostCounts have the requests to each machine.
	SentCounts     []int `json:"sent"`
	LostCounts     []int `json:"lost"`
	SendErrorCount int   `json:"send_errors"`
}

// Interval separates the requests after Config.IdleTime from the others, since an
// overlay network may have to open a link for them.
type Interval struct {
	First Sample `json:"first"`
	Later Sample `json:"later"`
}

// Sample is the outcome of some requests.
type Sample struct {
	LostCount int `json:"lost"`
	// RoundTrips counts the replies by microseconds, rounded down to two digits.
	RoundTrips map[int64]int `json:"round_trips_us,omitempty"`
}

func (s *Sample) addRoundTrip(roundTrip time.Duration) {
	microseconds, unit := roundTrip.Microseconds(), int64(1)
	for microseconds/unit >= 100 {
		unit *= 10
	}
	s.add(Sample{RoundTrips: map[int64]int{microseconds / unit * unit: 1}})
}

func (s *Sample) add(other Sample) {
	if s.RoundTrips == nil {
		s.RoundTrips = map[int64]int{}
	}
	s.LostCount += other.LostCount
	for microseconds, count := range other.RoundTrips {
		s.RoundTrips[microseconds] += count
	}
}

func (s *Sample) countReplies() (replyCount int) {
	for _, count := range s.RoundTrips {
		replyCount += count
	}
	return replyCount
}

// getPercentile returns milliseconds over the replies, or 0 without any.
func (s *Sample) getPercentile(percent int) float64 {
	rank := (s.countReplies()*percent + 99) / 100
	for _, microseconds := range slices.Sorted(maps.Keys(s.RoundTrips)) {
		if rank -= s.RoundTrips[microseconds]; rank <= 0 {
			return float64(microseconds) / 1000
		}
	}
	return 0
}
