package udp

import "testing"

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
