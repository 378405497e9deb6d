package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/wire"
)

func newHost() (*virtual.Network, *virtual.Host) {
	network := virtual.NewNetwork(1)
	return network, network.AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0))
}

func TestTimerRunsAtEarliestRequest(t *testing.T) {
	network, h := newHost()
	var runTimes []time.Duration
	timer := host.NewTimer(h, func() { runTimes = append(runTimes, h.Uptime()) })
	for _, delay := range []time.Duration{5, 3, 4} {
		timer.Schedule(delay)
	}
	network.Run(10)
	timer.Schedule(1)
	timer.Stop()
	timer.Schedule(7)
	if network.Run(10); !slices.Equal(runTimes, []time.Duration{3, 17}) {
		t.Fatalf("the callback ran at %v, expected 3ns and 17ns", runTimes)
	}
}

func TestJitterSpansAQuarterOfTheMean(t *testing.T) {
	_, h := newHost()
	var delays []time.Duration
	for range 1000 {
		delays = append(delays, host.Jitter(h, 1000))
	}
	if lowest, highest := slices.Min(delays), slices.Max(delays); lowest < 750 || lowest > 760 || highest < 1240 || highest > 1250 {
		t.Fatalf("delays range from %d to %d, expected 750 to 1250", lowest, highest)
	}
}

func TestForEachBoundsConcurrencyAndFinishesOnce(t *testing.T) {
	for _, count := range []int{0, 1, 50} {
		for asynchronousTenths := range 11 {
			network, h := newHost()
			startedCount, activeCount, doneCount := 0, 0, 0
			host.ForEach(count, 3, func(index int, finish func()) {
				if activeCount++; index != startedCount || activeCount > 3 || doneCount > 0 {
					t.Fatalf("index %d started after %d others, with %d active and done run %d times", index, startedCount, activeCount, doneCount)
				}
				startedCount++
				if end := func() { activeCount--; finish() }; h.Random().IntN(10) < asynchronousTenths {
					h.AfterFunc(host.Jitter(h, time.Second), end)
				} else {
					end()
				}
			}, func() { doneCount += 1 + activeCount })
			if network.Run(time.Hour); startedCount != count || doneCount != 1 {
				t.Fatalf("%d of %d started, and done ran early or not once (%d)", startedCount, count, doneCount)
			}
		}
	}
}

type echoHandler struct{}

func (echoHandler) HandleRequest(_ host.Caller, request wire.Message, reply func(wire.Message)) {
	reply(request)
}

func TestCallRejectsReplyOfOtherType(t *testing.T) {
	network, h := newHost()
	h.SetHandler(echoHandler{})
	successCount, errorCount := 0, 0
	for _, request := range []wire.Message{&wire.Redirect{LeaderIndex: 2}, &wire.Empty{}} {
		host.Call(h, h.Endpoint(), request, time.Second, func(reply *wire.Redirect, err error) {
			if err != nil {
				errorCount++
			} else if reply.LeaderIndex == 2 {
				successCount++
			}
		})
	}
	if network.Run(time.Second); successCount != 1 || errorCount != 1 {
		t.Fatalf("%d calls succeeded and %d failed, expected 1 and 1", successCount, errorCount)
	}
}
