package identity

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

// The Ed25519 key of the test vectors in libp2p's peer id specification, and its id.
const (
	vectorPublicKey  = "1ed1e8fae2c4a144b8be8fd4b47bf3d3b34b871c3cacf6010f0e42d474fce27e"
	vectorPrivateKey = "080112407e0830617c4a7de83925dfb2694556b12936c477a0e1feb2e148ec9da60fee7d" + vectorPublicKey
	vectorPeerID     = "12D3KooWBtg3aaRMjxwedh83aGiUkwSxDwUZkzuJcfaqUmo7R3pq"
)

func TestLibp2pVector(t *testing.T) {
	encoded, _ := hex.DecodeString(vectorPrivateKey)
	key, err := DecodeKey(encoded)
	if err != nil || key.ID().String() != vectorPeerID || !bytes.Equal(key.Encode(), encoded) {
		t.Fatalf("DecodeKey returned error %v, or a key that differs from the vector", err)
	}
	multihash, _ := hex.DecodeString("002408011220" + vectorPublicKey)
	if id, err := ParsePeerID(vectorPeerID); err != nil || id != key.ID() || id.Position() != sha256.Sum256(multihash) {
		t.Fatalf("ParsePeerID returned %s at %s, error %v", id, id.Position(), err)
	}
	if text := fmt.Sprintf("%v %+v", key, &key); text != "private key private key" {
		t.Errorf("the key is formatted as %q", text)
	}
	encoded[len(encoded)-1] ^= 1
	for _, invalid := range [][]byte{nil, encoded[:36], encoded} {
		if _, err := DecodeKey(invalid); err == nil {
			t.Errorf("DecodeKey accepted %x", invalid)
		}
	}
}

func TestEndpointRoundTrips(t *testing.T) {
	for address, expected := range map[string]string{"10.0.0.1:80": "10.0.0.1:80", "[::1]:65535": "[::1]:65535", "[::ffff:10.0.0.1]:80": "10.0.0.1:80"} {
		var parsed, decoded Endpoint
		if err := parsed.UnmarshalText([]byte(vectorPeerID + "@" + address)); err != nil || parsed.String() != vectorPeerID+"@"+address {
			t.Fatalf("%s parsed as %s, error %v", address, parsed, err)
		}
		if err := codec.Decode(codec.Encode(&parsed), &decoded); err != nil || decoded != (Endpoint{parsed.ID, netip.MustParseAddrPort(expected)}) {
			t.Fatalf("%s decoded as %s, error %v", address, decoded, err)
		}
	}
	if codec.Decode(append(make([]byte, 32), 3, 1, 2, 3, 80), new(Endpoint)) == nil {
		t.Error("Decode accepted an IP address of 3 bytes")
	}
}

func TestInvalidTextIsRejected(t *testing.T) {
	const secp256k1PeerID = "16Uiu2HAmLhLvBoYaoZfaMUKuibM6ac163GwKY74c5kiSLg5KvLpY"
	for _, text := range []string{"", vectorPeerID, "@10.0.0.1:80", vectorPeerID + "@10.0.0.1", vectorPeerID[:50] + "@10.0.0.1:80", secp256k1PeerID + "@10.0.0.1:80"} {
		if _, err := ParseEndpoint(text); err == nil {
			t.Errorf("ParseEndpoint accepted %q", text)
		}
	}
	for _, text := range []string{"", "00", strings.Repeat("0", 34), strings.Repeat("g", 32)} {
		if new(NetworkID).UnmarshalText([]byte(text)) == nil {
			t.Errorf("network id %q was accepted", text)
		}
	}
}

func TestSignatureIsBoundToKeyDomainAndNetwork(t *testing.T) {
	key, network, value := GenerateKey(), NewNetworkID(), &PeerID{1}
	signature := key.Sign(network.NewPreimage("a", value))
	if !key.ID().Verify(network.NewPreimage("a", value), signature) || GenerateKey().ID().Verify(network.NewPreimage("a", value), signature) ||
		key.ID().Verify(network.NewPreimage("b", value), signature) || key.ID().Verify(NewNetworkID().NewPreimage("a", value), signature) {
		t.Fatal("the signature must verify with its own key, domain and network only")
	}
}

func TestCommitteeRequiresMajorityOfDistinctSigners(t *testing.T) {
	var committee Committee
	var e []Endorsement
	preimage := []byte("preimage")
	for i := range 5 {
		key := GenerateKey()
		committee, e = append(committee, Endpoint{ID: key.ID()}), append(e, Endorsement{i, key.Sign(preimage)})
	}
	if err := committee.Verify(preimage, Certificate{e[0], e[2], e[4]}); err != nil {
		t.Fatal(err)
	}
	for name, certificate := range map[string]Certificate{
		"minority":      {e[0], e[1]},
		"repeated":      {e[0], e[1], e[1]},
		"unordered":     {e[1], e[0], e[2]},
		"unknown index": {e[0], e[1], {5, e[2].Signature}},
		"other signer":  {e[0], e[1], {3, e[2].Signature}},
	} {
		if committee.Verify(preimage, certificate) == nil {
			t.Errorf("Verify accepted: %s", name)
		}
	}
}
