package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
)

func TestPostingsBetweenShardsKeepTheirDeadlines(t *testing.T) {
	s := newScheduler(virtual.NewNetwork(1), 4)
	const hopCount, delay = 50, minWindow + 137*time.Microsecond
	arrivals := make([][]time.Duration, len(s.shards))
	var forward func(index, hop int)
	forward = func(index, hop int) {
		next := (index + 1) % len(s.shards)
		s.shards[index].post(s.shards[next], delay, func() {
			if arrivals[next] = append(arrivals[next], s.shards[next].Elapsed()); hop < hopCount {
				forward(next, hop+1)
			}
		})
	}
	var expected []time.Duration
	for hop := range time.Duration(hopCount) {
		expected = append(expected, (hop+1)*delay)
	}
	for index := range s.shards {
		forward(index, 1)
	}
	s.engine.Run(time.Second)
	for index, times := range arrivals {
		if !slices.Equal(times, expected) {
			t.Errorf("shard %d got postings at %v, expected %v", index, times, expected)
		}
	}
}

func TestPanicOnAShardReachesTheEngine(t *testing.T) {
	s := newScheduler(virtual.NewNetwork(1), 4)
	s.shards[2].AfterFunc(time.Millisecond, func() { panic("injected") })
	if err := runRecovering(func() { s.engine.Run(time.Second) }); err == nil || !strings.Contains(err.Error(), "injected") {
		t.Errorf("got error %v, expected the panic", err)
	}
}
