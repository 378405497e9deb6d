package transport

import (
	"crypto/rand"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// addOrderTwoPoint maps the coordinate u to 1/u. X25519 clears the cofactor, so its result stays the same.
func addOrderTwoPoint(publicKey [32]byte) (sum [32]byte) {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	slices.Reverse(publicKey[:])
	new(big.Int).ModInverse(new(big.Int).SetBytes(publicKey[:]), prime).FillBytes(sum[:])
	slices.Reverse(sum[:])
	return sum
}

func signPrekey(t *testing.T, server *testPeer, prekey identity.Prekey) identity.Prekey {
	t.Helper()
	prekey.Signature = server.server.key.Sign(testNetwork.NewPreimage("prekey", codec.Func(func(c *codec.Codec) {
		codec.Uint(c, &prekey.Expiry)
		c.Fixed(prekey.PublicKey[:])
	})))
	if !prekey.Verify(testNetwork, server.endpoint.ID) {
		t.Fatal("the signature of the copied prekey is invalid")
	}
	return prekey
}

func TestEquivalentPrekeysNeverShareAnEphemeralKey(t *testing.T) {
	for name, convertKey := range map[string]func([32]byte) [32]byte{
		"equal":              func(key [32]byte) [32]byte { return key },
		"unused bit set":     func(key [32]byte) [32]byte { key[31] |= 0x80; return key },
		"point of order two": addOrderTwoPoint,
	} {
		for _, copierIndex := range []int{0, 1} {
			client, servers := openPeer(t), []*testPeer{openPeer(t), openPeer(t)}
			original := servers[1-copierIndex].GetPrekey()
			prekeys := []identity.Prekey{original, original}
			prekeys[copierIndex] = signPrekey(t, servers[copierIndex], identity.Prekey{Expiry: original.Expiry, PublicKey: convertKey(original.PublicKey)})
			client.client.ephemerals = ephemeralSource{key: newEphemeralKey(rand.Reader), expiry: time.Now().Add(time.Hour)}
			shared := x25519.Key(client.client.ephemerals.key.pair.Public)
			for index, server := range servers {
				checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(prekeys[index]))
			}
			sessionIDs := map[sessionID]bool{}
			for _, packet := range client.conn.getPackets() {
				if header, _ := parseHeader(packet); header.ephemeral == shared {
					sessionIDs[sessionID(header.call[:])] = true
				}
			}
			if len(sessionIDs) != 1 {
				t.Errorf("%s, copied by server %d: %d sessions have used the ephemeral key, expected 1", name, copierIndex, len(sessionIDs))
			}
		}
	}
}
