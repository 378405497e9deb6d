package transport

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// FuzzHandlePacket delivers two inputs as raw packets and, because the fuzzer
// cannot forge a tag, as the plaintext of authentic requests and responses.
// Outgoing packets are discarded.
func FuzzHandlePacket(f *testing.F) {
	half := fragment{count: 2, data: []byte("data")}
	f.Add(codec.Encode(&requestBody{payloadSize: 8, fragment: half}), codec.Encode(&requestBody{isPoll: true, timestamp: 1, payloadSize: 8, fragment: fragment{1, 2, half.data}}))
	f.Add(codec.Encode(&requestBody{isPoll: true, payloadSize: MaxPayloadSize, fragment: half}), []byte{0xc0, 0, 0, 0, 1})
	f.Add(codec.Encode(&requestBody{isAuthenticated: true, isReplayable: true, isPoll: true, proof: &identityProof{}, fragment: fragment{count: 1}}), []byte{longRequestType})
	f.Add(codec.Encode(&responseBody{fragment: half}), codec.Encode(&responseBody{kind: kindRetry, receivedFragments: 5}))
	f.Add(codec.Encode(&responseBody{kind: kindDownload, offer: transferOffer{ticket: ticket{1}}}), codec.Encode(&responseBody{kind: kindEvicted}))
	key, remoteID := identity.GenerateKey(), identity.GenerateKey().ID()
	f.Fuzz(func(t *testing.T, first, second []byte) {
		conn := &filteredConn{PacketConn: listenUDP(t, loopbackIPv4), filter: dropPacket}
		transport, local := openTransport(t, Config{Key: key, Network: testNetwork, Conn: conn})
		transport.SetHandler(func(request Request) {
			if request.Authenticated {
				t.Error("handler got an authenticated request without a valid proof")
			}
			_ = request.Reply(make([]byte, 100*len(request.Payload)))
		})
		session, _ := installSession(transport)
		receivedBytes := 0
		for _, input := range [][]byte{first, second} {
			packet := sealRaw(&session.key, packetHeader{packetType: shortRequestType}, input)
			receivedBytes += len(packet)
			injectPackets(transport, local.Address, packet)
		}
		if sent := transport.GetStatistics().SentBytes; sent > uint64(amplificationFactor*receivedBytes) {
			t.Errorf("server sent %d bytes for %d", sent, receivedBytes)
		}

		remote := identity.Endpoint{ID: remoteID, Address: local.Address}
		transport.client.sessions.addSession(remote, session, time.Now())
		results := startCall(transport, remote, make([]byte, 3000), CallOptions{})
		header := packetHeader{packetType: longResponseType, token: addressToken{1}}
		for _, input := range [][]byte{first, second} {
			injectPackets(transport, local.Address, sealRaw(&session.key, header, input), input)
		}
		_ = transport.Close()
		<-results
	})
}

func sealRaw(key *sessionKey, header packetHeader, plaintext []byte) []byte {
	return sealPacket(key, header, codec.Func(func(c *codec.Codec) { c.Fixed(plaintext) }))
}
