package transport

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

func TestSendBatchSendsEachPacketOnceAndSkipsFailedWrites(t *testing.T) {
	client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: loopbackIPv4})
	receiver := listenUDP(t, loopbackIPv4)
	address := udp.ConvertAddress(receiver.LocalAddr())
	// The kernel rejects the first, and the standard library the second.
	invalidAddresses := map[int]netip.AddrPort{3: loopbackIPv4, 7: netip.AddrPortFrom(netip.IPv6Loopback(), address.Port())}
	var batch SendBatch
	calls := make([]outboundCall, udp.BatchLength+10)
	for index := range calls {
		if calls[index].to.Address = invalidAddresses[index]; !invalidAddresses[index].IsValid() {
			calls[index].to.Address = address
		}
		batch.addPacket(client.client, &calls[index], []byte(strings.Repeat("x", index+1)))
	}
	if count, expected := client.GetStatistics().SentPackets, udp.BatchLength-len(invalidAddresses); count != uint64(expected) {
		t.Errorf("%d packets were sent before Flush, expected %d", count, expected)
	}
	batch.Flush()
	batch.Flush()
	if count, expected := client.GetStatistics().SentPackets, len(calls)-len(invalidAddresses); count != uint64(expected) {
		t.Errorf("%d packets were sent, expected %d", count, expected)
	}
	_ = receiver.SetReadDeadline(time.Now().Add(testTimeout))
	for index := range calls {
		if isInvalid := invalidAddresses[index].IsValid(); isInvalid != (calls[index].lastErr != nil) {
			t.Errorf("call %d has the write error %v, expected one only for an invalid address", index, calls[index].lastErr)
		} else if !isInvalid {
			if size, _, err := receiver.ReadFrom(make([]byte, maxPacketSize)); err != nil || size != index+1 {
				t.Fatalf("read %d bytes with error %v, expected %d", size, err, index+1)
			}
		}
	}
}
