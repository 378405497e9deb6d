package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// sessionID is the HPKE encapsulated key. Every request packet carries it, so
// a server that has lost the session derives the keys again.
type sessionID [32]byte

// sessionChecksum lets a server reject a packet for another server or network
// without public-key work. It is not secret.
type sessionChecksum [4]byte

// packetKey is an AES-128 key.
type packetKey [16]byte

// newAEAD expands the key. Sessions do not cache the result, which is 50 times
// larger. Nonces are random because a counter would repeat when a server
// derives the keys of an evicted session again.
func (k *packetKey) newAEAD() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the key size is valid
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // block is AES
	}
	return aead
}

type sessionKeys struct {
	request, response packetKey
}

func exportSessionKeys(export func(context string, length int) ([]byte, error)) (keys sessionKeys, err error) {
	secret, err := export("packet keys", len(keys.request)+len(keys.response))
	if err == nil {
		keys = sessionKeys{packetKey(secret), packetKey(secret[len(keys.request):])}
	}
	return keys, err
}

// newSessionPreimage binds fields to domain, the network, the format version and the server.
func newSessionPreimage(domain string, network identity.NetworkID, server identity.PeerID, fields ...[]byte) []byte {
	return network.NewPreimage("transport/"+domain, codec.Func(func(c *codec.Codec) {
		c.FormatVersion("transport", formatVersion)
		server.Code(c)
		for _, field := range fields {
			c.Fixed(field)
		}
	}))
}

func computeChecksum(network identity.NetworkID, server identity.PeerID, id sessionID) sessionChecksum {
	digest := sha256.Sum256(newSessionPreimage("checksum", network, server, id[:]))
	return sessionChecksum(digest[:])
}

func newProofPreimage(network identity.NetworkID, server identity.PeerID, id sessionID, token addressToken) []byte {
	return newSessionPreimage("proof", network, server, id[:], token[:])
}

// encapsulateKeys starts a session whose keys only server can derive.
func encapsulateKeys(network identity.NetworkID, server identity.PeerID) (sessionID, sessionKeys, error) {
	point, err := new(edwards25519.Point).SetBytes(server[:])
	if err != nil {
		return sessionID{}, sessionKeys{}, err
	}
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return sessionID{}, sessionKeys{}, err
	}
	id, sender, err := hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ExportOnly(), newSessionPreimage("session", network, server))
	if err != nil {
		return sessionID{}, sessionKeys{}, err
	}
	keys, err := exportSessionKeys(sender.Export)
	return sessionID(id), keys, err
}

// keyAcceptor is the server's side of the key agreement.
type keyAcceptor struct {
	network    identity.NetworkID
	id         identity.PeerID
	privateKey hpke.PrivateKey
}

func newKeyAcceptor(key identity.Key, network identity.NetworkID) (*keyAcceptor, error) {
	scalar := sha512.Sum512(key.Private().Seed()) // RFC 8032, section 5.1.5
	privateKey, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(scalar[:32])
	if err != nil {
		return nil, fmt.Errorf("convert Ed25519 key to X25519: %w", err)
	}
	return &keyAcceptor{network, key.ID(), privateKey}, nil
}

func (a *keyAcceptor) decapsulateKeys(id sessionID) (sessionKeys, error) {
	recipient, err := hpke.NewRecipient(id[:], a.privateKey, hpke.HKDFSHA256(), hpke.ExportOnly(), newSessionPreimage("session", a.network, a.id))
	if err != nil {
		return sessionKeys{}, err
	}
	return exportSessionKeys(recipient.Export)
}
