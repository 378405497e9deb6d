package migration_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// linkRates is the bytes per second of each direction of a link.
type linkRates struct{ uplink, downlink int }

var slowLinkRates = []linkRates{{16_000, 500_000}, {64_000, 500_000}, {500_000, 16_000}, {500_000, 64_000}}

// limitLink queues the messages from and to node. It returns a counter of the ids in the Convert requests of node.
func limitLink(n *simtest.Network, node *simulation.Node, rates linkRates) (requestedCount *int) {
	var size int
	var uplinkIdleTime, downlinkIdleTime time.Duration
	requestedCount = new(int)
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		size = len(encoded)
		if request, isConvert := message.(*wire.Convert); isConvert && from == node.Endpoint {
			*requestedCount += len(request.Entries)
		}
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		idleTime, rate := &uplinkIdleTime, rates.uplink
		if to == node.Endpoint {
			idleTime, rate = &downlinkIdleTime, rates.downlink
		} else if from != node.Endpoint {
			return time.Millisecond, true
		}
		*idleTime = max(*idleTime, n.Elapsed()) + time.Duration(size)*time.Second/time.Duration(rate)
		return *idleTime - n.Elapsed() + 10*time.Millisecond, true
	}
	return requestedCount
}

// getConversionTime returns the time that the link needs for the requests and replies of idCount ids.
func (r linkRates) getConversionTime(idCount int) time.Duration {
	const requestEntrySize, replyEntrySize = 38, 50
	return time.Duration(idCount*wire.DelegateCount) * max(requestEntrySize*time.Second/time.Duration(r.uplink), replyEntrySize*time.Second/time.Duration(r.downlink))
}

func newNewOnlyNetwork(t *testing.T, setLifetime func(*config.Parameters)) *simtest.Network {
	n := simtest.NewNetwork(t, 8, 8, setLifetime, func(p *config.Parameters) { p.RequestTimeout = 3 * time.Second })
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	return n
}

func countUnconverted(n *simtest.Network, provider *simulation.Node) int {
	items, err := provider.Disk.Catalog.ListUnconverted(simtest.NewVersion, provider.Disk.Catalog.GetCount())
	if err != nil {
		n.T.Fatal(err)
	}
	return len(items)
}

func TestOldProviderConvertsAListOverASlowLink(t *testing.T) {
	const idCount = 10_000
	t.Parallel()
	for _, rates := range slowLinkRates {
		t.Run(fmt.Sprintf("%+v", rates), func(t *testing.T) {
			n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
			requestedCount, maxDuration := limitLink(n, n.OldClient, rates), rates.getConversionTime(idCount)*3/2
			n.OldClient.Peer.Provide(n.NewContents(idCount), 0, func([]announce.Result, error) {})
			n.Run(maxDuration)
			if unconvertedCount, maxCount := countUnconverted(n, n.OldClient), wire.DelegateCount*idCount*11/10; unconvertedCount > 0 || *requestedCount > maxCount {
				t.Errorf("after %v, %d ids were unconverted and %d requested, expected 0 and at most %d", maxDuration, unconvertedCount, *requestedCount, maxCount)
			}
		})
	}
}

func TestOldProviderConvertsAListAfterItsLinkSlowsDown(t *testing.T) {
	const idCount = 10_000
	t.Parallel()
	for _, rates := range slowLinkRates {
		t.Run(fmt.Sprintf("%+v", rates), func(t *testing.T) {
			n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
			n.Store(n.OldClient, idCount/2)
			limitLink(n, n.OldClient, rates)
			n.OldClient.Peer.Provide(n.NewContents(idCount), 0, func([]announce.Result, error) {})
			n.Run(time.Second)
			for deadline := n.Elapsed() + 5*rates.getConversionTime(idCount); countUnconverted(n, n.OldClient) > 0; n.Run(5 * time.Second) {
				if n.Elapsed() > deadline {
					t.Fatalf("%d ids were unconverted after 5 times their transfer time, expected 0", countUnconverted(n, n.OldClient))
				}
			}
		})
	}
}

func TestDowngradedProviderWithANewAddressKeepsItsCatalogOverASlowLink(t *testing.T) {
	n := newNewOnlyNetwork(t, simtest.UseLifetime(150*time.Second, time.Minute))
	provider := n.NewClient
	contents := n.Store(provider, 5000)
	limitLink(n, provider, linkRates{32_000, 500_000})
	provider.Crash()
	provider.Version = simtest.OldVersion
	provider.Endpoint.Address = netip.AddrPortFrom(provider.Endpoint.Address.Addr(), provider.Endpoint.Address.Port()+1)
	provider.Start()
	n.Run(n.Config.RecordLifetime + time.Second)
	if lapsedCount := n.CountLapsed(simtest.NewVersion, contents); lapsedCount > 0 {
		t.Errorf("%d of %d STORED ids have lapsed, expected 0", lapsedCount, len(contents))
	}
}

func TestFailedConversionSavesItsConvertedBatches(t *testing.T) {
	const idCount, lastAnsweredIndex = 4000, 3000
	n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
	contents, isUnanswered := n.NewContents(idCount), map[string]bool{}
	for _, content := range contents[lastAnsweredIndex+1:] {
		isUnanswered[string(content)] = true
	}
	isAnswered := map[uint64]bool{}
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, message wire.Message, _ func(wire.Message)) bool {
		request, isConvert := message.(*wire.Convert)
		if !isConvert || slices.ContainsFunc(request.Entries, func(entry wire.ConvertedEntry) bool { return isUnanswered[string(entry.Multihash)] }) {
			return isConvert
		}
		for _, entry := range request.Entries {
			isAnswered[entry.Serial] = true
		}
		return false
	})
	if results, err := n.OldClient.Provide(contents...); err != nil || results[idCount-1].IsStored {
		t.Fatalf("expected UNCONFIRMED for the last id, got STORED or the error %v", err)
	}
	if savedCount := idCount - countUnconverted(n, n.OldClient); savedCount == 0 || savedCount != len(isAnswered) {
		t.Errorf("%d conversions were saved, expected the %d that bridges returned", savedCount, len(isAnswered))
	}
}

func TestConversionBehindStalledBatchesKeepsItsTimeout(t *testing.T) {
	n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
	dropConversions(n)
	startTime, durations := n.Elapsed(), map[time.Duration]time.Duration{}
	timeouts := []time.Duration{40 * time.Second, 15 * time.Second, 2 * time.Second}
	for _, timeout := range timeouts {
		n.OldClient.Peer.Provide(n.NewContents(1000), timeout, func([]announce.Result, error) { durations[timeout] = n.Elapsed() - startTime })
		n.Run(100 * time.Millisecond)
	}
	n.Run(time.Minute)
	for _, timeout := range timeouts {
		if duration := durations[timeout]; duration < timeout || duration > timeout+time.Second {
			t.Errorf("the call with a timeout of %v ended after %v", timeout, duration)
		}
	}
}

// newThrottledNewOnlyNetwork returns a network whose old client announces at most bytesPerSecond.
func newThrottledNewOnlyNetwork(t *testing.T, bytesPerSecond int) *simtest.Network {
	n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
	n.OldClient.Crash()
	n.OldClient.MaxAnnounceRate = bytesPerSecond
	n.OldClient.Start()
	n.WaitUntilReady()
	return n
}

func TestShortThrottleWaitsOfFailedBatchesExtendNoCall(t *testing.T) {
	const callCount, timeout = 12, 15 * time.Second
	n := newThrottledNewOnlyNetwork(t, 200_000)
	dropConversions(n)
	finishedCount := 0
	for range callCount {
		n.OldClient.Peer.Provide(n.NewContents(100), timeout, func([]announce.Result, error) { finishedCount++ })
	}
	if n.Run(timeout + 2*n.Config.RequestTimeout); finishedCount < callCount {
		t.Errorf("%d of %d calls have ended", finishedCount, callCount)
	}
}

func TestConversionWindowGrowsAgainAfterTheRoundTripRises(t *testing.T) {
	n := newNewOnlyNetwork(t, simtest.UseProductionLifetime)
	n.Store(n.OldClient, 1000)
	roundTrip := n.Config.RequestTimeout * 2 / 5
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from == n.OldClient.Endpoint {
			return roundTrip, true
		}
		return time.Millisecond, true
	}
	startTime, endTime := n.Elapsed(), n.Elapsed()
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isConvert := message.(*wire.Convert); isConvert {
			endTime = n.Elapsed()
		}
	}
	n.Store(n.OldClient, 8000)
	if roundTripCount := (endTime - startTime) / roundTrip; roundTripCount > 30 {
		t.Errorf("the conversions took %d round trips, expected at most 30", int(roundTripCount))
	}
}

func TestRestartKeepsTheConversionsOfAnUnfinishedList(t *testing.T) {
	const idCount = 6000
	n, rates := newNewOnlyNetwork(t, simtest.UseProductionLifetime), linkRates{32_000, 500_000}
	limitLink(n, n.OldClient, rates)
	n.OldClient.Peer.Provide(n.NewContents(idCount), 0, func([]announce.Result, error) {})
	n.Run(rates.getConversionTime(idCount) * 3 / 4)
	n.OldClient.Crash()
	if savedCount := idCount - countUnconverted(n, n.OldClient); savedCount < idCount/4 || savedCount == idCount {
		t.Errorf("%d of %d conversions were saved, expected at least a quarter and not all", savedCount, idCount)
	}
}

func TestThrottledCallsEndSoonAfterBridgesFallSilent(t *testing.T) {
	const callCount, timeout = 12, 15 * time.Second
	n := newThrottledNewOnlyNetwork(t, 100_000)
	finishedCount := 0
	for range callCount {
		n.OldClient.Peer.Provide(n.NewContents(3000), timeout, func([]announce.Result, error) { finishedCount++ })
	}
	n.Run(8 * time.Second)
	dropConversions(n)
	n.Run(4 * timeout)
	if finishedCount < callCount {
		t.Errorf("%d of %d calls have ended after 4 timeouts", finishedCount, callCount)
	}
}
