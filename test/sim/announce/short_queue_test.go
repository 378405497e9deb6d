package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// announceOverLossyLink returns the bytes per second that an uplink of 10 Mbit/s accepts from a bulk announce,
// and the share that it drops. Dropped bytes count as sent again, and their message still arrives.
func announceOverLossyLink(t *testing.T, queueSize int, randomLossShare float64) (rate, droppedShare float64) {
	const bytesPerSecond, packetSize, latency = 1_250_000, 1000, 20 * time.Millisecond
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime)
	var acceptedSize, droppedSize int
	var idleTime time.Duration
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		_, isStore := message.(*wire.Store)
		_, isIntent := message.(*wire.Intent)
		for offset := 0; (isStore || isIntent) && from == n.OldClient.Endpoint && offset < len(encoded); offset += packetSize {
			if (idleTime-n.Elapsed()).Seconds()*bytesPerSecond < float64(queueSize) && n.Random().Float64() >= randomLossShare {
				acceptedSize, idleTime = acceptedSize+packetSize, max(idleTime, n.Elapsed())+packetSize*time.Second/bytesPerSecond
			} else if droppedSize += packetSize; wire.GetResentSize(message) != nil {
				wire.GetResentSize(message).Add(packetSize)
			}
		}
	}
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from == n.OldClient.Endpoint {
			return latency + max(idleTime-n.Elapsed(), 0), true
		}
		return latency, true
	}
	n.OldClient.Crash() // so that it has no round trips of the earlier link
	n.OldClient.Start()
	n.WaitUntilReady()
	startTime := n.Elapsed()
	n.Store(n.OldClient, 8000)
	return float64(acceptedSize) / (n.Elapsed() - startTime).Seconds(), float64(droppedSize) / float64(acceptedSize+droppedSize)
}

func TestBulkAnnounceSlowsDownForTheLossesOfAShortQueue(t *testing.T) {
	if rate, droppedShare := announceOverLossyLink(t, 12_500, 0); rate < 300_000 || droppedShare > 0.3 {
		t.Errorf("the link accepted %.0f B/s and dropped a share of %.2f, expected at least 300000 and at most 0.3", rate, droppedShare)
	}
}

func TestRandomLossIsNotTakenForAShortQueue(t *testing.T) {
	if rate, _ := announceOverLossyLink(t, 1_000_000, 0.25); rate < 625_000 {
		t.Errorf("the link accepted %.0f B/s, expected at least 625000", rate)
	}
}
