package lookup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestLookupWithoutAuthorityPollsFewServers(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 40)
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	// One round in each keyspace, one walk, and 3 polls in each of about 14 retries.
	if count := n.ExpectOutcome(n.NewClient, n.NewContents(1)[0], lookup.Unavailable).RequestCount; count > 150 {
		t.Errorf("the lookup sent %d requests, expected at most 150", count)
	}
}

func TestUnconfirmedRecordIsRetriedWithoutTheCatalog(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour })
	n.Store(n.OldClient, 100)
	n.Partition(n.GetServers()[:20])
	contents := n.NewContents(1)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v, %v", results, err)
	}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isExtend := message.(*wire.Extend); isExtend && from == n.OldClient.Endpoint {
			t.Fatal("the provider renewed its catalog")
		}
		if request, isStore := message.(*wire.Store); isStore && from == n.OldClient.Endpoint && len(request.Batch.Entries) > 1 {
			t.Fatalf("the provider sent %d records", len(request.Batch.Entries))
		}
	}
	n.Heal()
	n.Run(30 * time.Second)
	n.ExpectHolders(simtest.OldVersion, contents)
}

func TestWaitingAnnouncesAreSentTogether(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	const callCount = 1000
	requestCount, storedCount := 0, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == n.OldClient.Endpoint {
			requestCount++
		}
	}
	for _, content := range n.NewContents(callCount) {
		n.OldClient.Peer.Provide([][]byte{content}, 0, func(results []announce.Result, err error) {
			if err == nil && results[0].IsStored {
				storedCount++
			}
		})
	}
	if n.Run(5 * time.Second); storedCount != callCount || requestCount > 2*callCount {
		t.Errorf("%d of %d calls were stored with %d requests, expected all with at most %d", storedCount, callCount, requestCount, 2*callCount)
	}
}

func TestAnnounceBeyondTheQueueLimitIsRefused(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	contents, refusedCount := n.NewContents(announce.MaxCallSize), 0
	provider := n.OldClient
	provider.Host.AfterFunc(0, func() {
		for range 22 { // 4 calls run and 16 wait
			provider.Peer.Provide(contents, 0, func(_ []announce.Result, err error) {
				if errors.Is(err, announce.ErrQueueFull) {
					refusedCount++
				}
			})
		}
	})
	if n.Run(time.Microsecond); refusedCount != 2 {
		t.Errorf("%d calls were refused, expected 2", refusedCount)
	}
}

func TestMaxAnnounceRateBoundsABulkAnnounce(t *testing.T) {
	const maxRate = 1 << 20
	n := simtest.NewNetwork(t, 20, 0)
	provider := n.OldClient
	provider.Crash()
	provider.MaxAnnounceRate = maxRate
	provider.Start()
	n.WaitUntilReady()
	byteCount, startTime := 0, n.Elapsed()
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, data []byte) {
		if _, isStore := message.(*wire.Store); isStore && from.ID == provider.Key.ID() {
			byteCount += len(data)
		}
	}
	n.Store(provider, 3000)
	if rate := float64(byteCount) / (n.Elapsed() - startTime).Seconds(); rate < 0.7*maxRate || rate > 1.1*maxRate {
		t.Errorf("the provider sent %d bytes at %.0f B/s, expected about %d B/s", byteCount, rate, maxRate)
	}
}

// The servers are idle, but most of their replies take 100 ms more than their fastest one.
func TestSlowerLinkStopsCountingAsCongestion(t *testing.T) {
	for name, link := range map[string]struct{ delay, jitter time.Duration }{"delay": {delay: 80 * time.Millisecond}, "jitter": {jitter: 150 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 100, 0, simtest.UseProductionLeases)
			countFailures := func(lookupCount int) (failureCount int) {
				for _, content := range n.NewContents(lookupCount) {
					failureCount++
					n.OldClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
						if result.Outcome == lookup.NotFound {
							failureCount--
						}
					})
					n.Run(50 * time.Millisecond)
				}
				n.Run(time.Second)
				return failureCount
			}
			countFailures(40)
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				if from != n.OldClient.Endpoint && to != n.OldClient.Endpoint {
					return time.Millisecond, true
				}
				return link.delay + time.Duration(n.Random().Int64N(int64(link.jitter)+1)), true
			}
			countFailures(160)
			if count := countFailures(100); count > 0 {
				t.Errorf("%d of 100 lookups failed from 9 s after the change on, expected none", count)
			}
		})
	}
}
