package udp

import (
	"net/netip"
	"testing"
)

// expectWritesBesideOfflineHosts expects every write to a live host to succeed among writes to 10.9.subnet.0/24.
func expectWritesBesideOfflineHosts(t *testing.T, subnet byte) {
	t.Helper()
	if !enterNamespace(t) {
		return
	}
	conn := listenWithSmallBuffer(t)
	_, liveAddress := listen(t)
	for index := range 20 {
		writeToOfflineHosts(t, conn, subnet)
		if err := conn.WriteSegments(make([]byte, 3000), 1000, liveAddress); err != nil {
			t.Fatalf("write %d to the live host failed: %v", index, err)
		}
	}
}

func TestUnresolvedNeighborsDoNotFillSendBuffer(t *testing.T) { expectWritesBesideOfflineHosts(t, 0) }

func TestUnresolvedRouterDoesNotFillSendBuffer(t *testing.T) { expectWritesBesideOfflineHosts(t, 1) }

func TestNextHopIsTheRouterOrTheHost(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	for host, expected := range map[string]string{"10.9.1.7": "10.9.0.254", "10.9.0.7": "10.9.0.7", "10.8.0.1": "10.8.0.1", "fd00:1::7": "fe80::254"} {
		if nextHop := findNextHop(netip.MustParseAddr(host)); nextHop.String() != expected {
			t.Errorf("the next hop of %s is %s, expected %s", host, nextHop, expected)
		}
	}
}
