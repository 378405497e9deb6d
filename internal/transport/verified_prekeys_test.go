package transport

import (
	"crypto/rand"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestOnlyAVerifiedPrekeySkipsItsCheck(t *testing.T) {
	server, other := openPeer(t), openPeer(t)
	valid := server.GetPrekey()
	unsigned, extended, replaced := valid, valid, valid
	unsigned.Signature = identity.Signature{}
	extended.Expiry++
	replaced.PublicKey = identity.GenerateKey().GeneratePrekey(testNetwork, valid.Expiry, rand.Reader).PublicKey
	for name, test := range map[string]struct {
		to         *testPeer
		prekey     identity.Prekey
		isAccepted bool
	}{
		"no signature":   {server, unsigned, true},
		"another expiry": {server, extended, false},
		"another key":    {server, replaced, false},
		"another owner":  {other, valid, false},
	} {
		client := openPeer(t)
		checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(valid))
		for range 2 { // a reply after a handshake must not make a prekey count as verified
			purgeSessions(client.Transport)
			purgePrekeySessions(client.Transport)
			checkCall(t, client.Transport, test.to.endpoint, 100, 100, newPrekeyOptions(test.prekey))
		}
		sessionIDs := map[sessionID]bool{}
		for _, packet := range client.conn.getPackets() {
			if header, _ := parseHeader(packet); header.prekey != nil {
				sessionIDs[sessionID(header.call[:])] = true
			}
		}
		if isAccepted := len(sessionIDs) > 1; isAccepted != test.isAccepted {
			t.Errorf("%s: the client has had %d prekey sessions, expected several: %t", name, len(sessionIDs), test.isAccepted)
		}
	}
}
