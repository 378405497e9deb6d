package udp

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
)

func TestUnresolvedNeighborsDoNotFillSendBuffer(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	conn := listenWithSmallBuffer(t)
	_, liveAddress := listen(t)
	for index := range 20 {
		writeToOfflineHosts(t, conn, 0)
		if err := conn.WriteSegments(make([]byte, 3000), 1000, liveAddress); err != nil {
			t.Fatalf("write %d to the live host failed: %v", index, err)
		}
	}
}

func TestUnresolvedRouterDoesNotFillSendBuffer(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	conn := listenWithSmallBuffer(t)
	_, liveAddress := listen(t)
	writeToOfflineHosts(t, conn, 1)
	knownbug.AllowFailure(t, 232, func(t testing.TB) { // the kernel discards the packets after 3 s
		if err := conn.WriteSegments(make([]byte, 1000), 1000, liveAddress); err != nil {
			t.Errorf("the write to the live host failed: %v", err)
		}
	})
}
