package eventloop

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// Both subnets send equally many reads, which have waited 150 ms. The loop has no handler,
// so the test takes the admitted ones from its queue. No packet is sent.
func TestPriorityGivesNoSubnetMoreThanItsShare(t *testing.T) {
	for _, chosenPriority := range []flow.Priority{0, 255} {
		loop, _ := openLoop(t, nil)
		reads := &loop.lanes[laneRead]
		offerRead := func(address string, priority flow.Priority, now time.Duration) (admittedCount int) {
			request := transport.NewLocalRequest(identity.Endpoint{Address: netip.MustParseAddrPort(address)}, nil, testTimeout, func([]byte) {})
			request.IsLocal, request.QueueDelay = false, 150*time.Millisecond
			loop.enqueueRequest(&inboundRequest{Request: request, loop: loop, lane: reads, message: &wire.Query{Priority: priority}, arrivalTime: now})
			loop.mutex.Lock()
			defer loop.mutex.Unlock()
			for ; reads.requests.Len() > 0; admittedCount++ {
				reads.requests.Pop()
			}
			return admittedCount
		}
		chosenCount, randomCount := 0, 0
		for index := range 8000 {
			now := time.Duration(index) * 250 * time.Microsecond
			chosenCount += offerRead("192.0.2.1:1", chosenPriority, now)
			randomCount += offerRead("198.51.100.1:1", flow.Priority(2+index*101%254), now)
		}
		if randomCount < 1000 || chosenCount > randomCount*11/10 {
			t.Errorf("priority %d had %d reads admitted and random priorities %d, expected equal shares", chosenPriority, chosenCount, randomCount)
		}
	}
}

func TestSubnetBelowItsShareKeepsItsPriority(t *testing.T) {
	var shares readShares
	light, heavy := shareKey{subnet: netip.MustParsePrefix("192.0.2.0/24")}, shareKey{subnet: netip.MustParsePrefix("198.51.100.0/24")}
	for index := range 10_000 {
		shares.chargeRead(heavy, &wire.Query{Priority: flow.Priority(2 + index*101%254)}, 128, 0)
		if index%10 == 0 && !shares.chargeRead(light, &wire.Query{}, 128, 0) {
			t.Fatalf("read %d of the subnet with the smaller share was refused", index/10)
		}
	}
}
