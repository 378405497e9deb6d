package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// lookupStream makes 50 lookups of stored records a second.
type lookupStream struct {
	network  *simtest.Network
	contents [][]byte
	// failureCounts is by reason.
	failureCounts map[string]int
	// maxLatency is the longest time to a first provider.
	maxLatency time.Duration
}

func newLookupStream(n *simtest.Network) *lookupStream {
	return &lookupStream{network: n, contents: n.Store(n.OldClient, 200), failureCounts: map[string]int{}}
}

// run adds absentCount lookups of absent content, whose outcomes it ignores, to each of its own.
func (s *lookupStream) run(duration time.Duration, absentCount int) {
	n := s.network
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(20 * time.Millisecond) {
		for _, content := range n.NewContents(absentCount) {
			n.OldClient.Peer.Find(content, lookup.Options{}, func(lookup.Result) {})
		}
		startTime := n.Elapsed()
		options := lookup.Options{OnProvider: func(lookup.Provider) { s.maxLatency = max(s.maxLatency, n.Elapsed()-startTime) }}
		n.OldClient.Peer.Find(s.contents[n.Random().IntN(len(s.contents))], options, func(result lookup.Result) {
			if result.Outcome != lookup.Found {
				s.failureCounts[result.Reason]++
			}
		})
	}
}

// delayReplies makes all servers late and saturated for duration, whatever their load.
func (s *lookupStream) delayReplies(delay, duration time.Duration, absentCount int) {
	saturateServers(s.network, delay)
	s.run(duration, absentCount)
	for _, server := range s.network.GetServers() {
		server.Host.SetHandler(server.Peer)
	}
}

func (s *lookupStream) expectNoFailure() {
	s.network.T.Helper()
	if s.network.Run(lookup.DefaultTimeout); len(s.failureCounts) > 0 {
		s.network.T.Errorf("the failures are %v, expected none", s.failureCounts)
	}
}

func TestBrieflySaturatedServersCostNoLookup(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newLookupStream(simtest.NewNetwork(t, 22, 0, simtest.UseProductionLeases))
			for range 3 {
				s.run(3*time.Second, 0)
				s.delayReplies(delay, 1500*time.Millisecond, 0)
			}
			s.expectNoFailure()
		})
	}
}

func TestStalledServersCostNoLookup(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 4 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 22, 0, simtest.UseProductionLeases)
			s := newLookupStream(n)
			s.run(2*time.Second, 0)
			stallQueries(n, n.OldClient, duration, nil)
			s.run(duration+5*time.Second, 0)
			s.expectNoFailure()
		})
	}
}

// With 3 of 20 replicas down and still listed, each absent lookup lasts for its whole timeout.
func TestSlowAbsenceProofsDelayNoFirstProvider(t *testing.T) {
	for _, saturationTime := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("saturated for ", saturationTime), func(t *testing.T) {
			const absentCount, maxLatency = 4, 250 * time.Millisecond
			n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
			s := newLookupStream(n)
			s.run(time.Second, absentCount)
			simtest.Crash(n.GetServers()[:3]...)
			s.delayReplies(200*time.Millisecond, saturationTime, absentCount)
			s.run(time.Second, absentCount)
			s.maxLatency = 0
			if s.run(5*time.Second, absentCount); s.maxLatency > maxLatency {
				t.Errorf("a first provider took %v, expected at most %v", s.maxLatency, maxLatency)
			}
			s.expectNoFailure()
		})
	}
}

// The servers are 80 ms late, so the limit falls below what the absent lookups need.
func TestWaitingLookupGetsItsFirstProvider(t *testing.T) {
	const delay = 80 * time.Millisecond
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	s := newLookupStream(n)
	s.run(time.Second, 0)
	content, limiter := s.contents[0], &n.OldClient.Peer.Router.Limiter
	saturateServers(n, delay)
	for _, absent := range n.NewContents(600) {
		n.OldClient.Peer.Find(absent, lookup.Options{}, func(lookup.Result) {})
	}
	n.Run(4 * delay)
	startTime := n.Elapsed()
	if result := findWithOptions(n, n.OldClient, content, lookup.Options{Limit: 1}); result.Outcome != lookup.Found || n.Elapsed()-startTime > 3*delay || !limiter.HasWaiters() {
		t.Errorf("got %s after %v, and HasWaiters is %t, expected found within %v while others wait", result.Outcome, n.Elapsed()-startTime, limiter.HasWaiters(), 3*delay)
	}
}
