package transport

import (
	"crypto/rand"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestBatchEncryptsToEachPrekeyExceptAPlantedOne(t *testing.T) {
	const serverCount = 5
	for _, plantedIndex := range []int{-1, 0, serverCount - 1} {
		client, results := openPeer(t), make(chan error, serverCount)
		var batch SendBatch
		var servers [serverCount]*testPeer
		for index := range servers {
			servers[index] = openPeer(t)
			options := newPrekeyOptions(servers[index].GetPrekey())
			if options.Batch = &batch; index == plantedIndex {
				options.Prekey = identity.GenerateKey().GeneratePrekey(testNetwork, options.Prekey.Expiry, rand.Reader).Prekey
			}
			if _, err := client.Call(servers[index].endpoint, newPayload(100, 100), options, func(_ []byte, err error) { results <- err }); err != nil {
				t.Fatal(err)
			}
		}
		batch.Flush()
		for range servers {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
		for index, server := range servers {
			if hasHandshake := countHandshakeSessions(server) > 0; hasHandshake != (index == plantedIndex) {
				t.Errorf("with prekey %d planted, server %d has had a handshake: %t", plantedIndex, index, hasHandshake)
			}
		}
		prekeyIDs := map[prekeyID]bool{}
		for _, packet := range client.conn.getPackets() {
			if header, _ := parseHeader(packet); header.prekey != nil {
				prekeyIDs[prekeyID(header.prekey[:])] = true
			}
		}
		if expected := serverCount - min(plantedIndex+1, 1); len(prekeyIDs) != expected {
			t.Errorf("with prekey %d planted, the client has encrypted to %d prekeys, expected %d", plantedIndex, len(prekeyIDs), expected)
		}
	}
}
