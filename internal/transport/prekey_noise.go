package transport

import (
	"crypto/subtle"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"github.com/wayfern/wayfern/internal/identity"
)

// A prekey session has the keys of Noise_N_25519_AESGCM_SHA256, whose static key is a
// prekey of the server. Each of its requests repeats that one Noise message. A server that
// cannot open a request takes the ephemeral key for the first message of
// Noise_NK1_25519_AESGCM_SHA256, and sends an acceptance.

// fallbackPattern is NK1 of the Noise specification, revision 34: NK with "es" deferred
// to the second message.
var fallbackPattern = noise.HandshakePattern{
	Name:                 "NK1",
	ResponderPreMessages: []noise.MessagePattern{noise.MessagePatternS},
	Messages: [][]noise.MessagePattern{
		{noise.MessagePatternE},
		{noise.MessagePatternE, noise.MessagePatternDHEE, noise.MessagePatternDHES},
	},
}

// prekeyID is the start of a prekey's X25519 public key.
type prekeyID [8]byte

// prekeyFields follow the ephemeral key in the header of a prekey request: a prekeyID,
// and the tag of the Noise message.
type prekeyFields [len(prekeyID{}) + tagSize]byte

// ephemeralKey is a key pair that several handshakes share. As their noise.Config.Random,
// it makes x25519Function return itself.
type ephemeralKey struct {
	pair noise.DHKey

	mutex sync.Mutex
	// sessionKeys has those of the prekey sessions so far.
	sessionKeys [][32]byte
}

// errRepeatedAgreement means that another server's prekey has given the same X25519 result.
var errRepeatedAgreement = errors.New("the ephemeral key has already been used with an equivalent prekey")

// reserveSessionKey reports whether sessionKey is new. It depends on the X25519 result alone, since the
// prologue enters no key. Any server can sign another's prekey, or a different one with the same result.
func (e *ephemeralKey) reserveSessionKey(sessionKey [32]byte) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if slices.ContainsFunc(e.sessionKeys, func(used [32]byte) bool { return subtle.ConstantTimeCompare(used[:], sessionKey[:]) == 1 }) {
		return false
	}
	e.sessionKeys = append(e.sessionKeys, sessionKey)
	return true
}

// Read implements io.Reader.
func (*ephemeralKey) Read([]byte) (int, error) { return 0, io.EOF }

func newEphemeralKey(random io.Reader) *ephemeralKey {
	pair, _ := x25519Function{}.GenerateKeypair(random) // random never fails
	return &ephemeralKey{pair: pair}
}

// writePrekeyMessage sets the keys of secrets. The server must have signed prekey. It does
// one X25519 operation.
func writePrekeyMessage(secrets *sessionSecrets, network identity.NetworkID, server identity.PeerID, prekey *identity.Prekey, ephemeral *ephemeralKey) (*prekeyFields, error) {
	var agreement x25519.Key
	if !x25519.Shared(&agreement, (*x25519.Key)(ephemeral.pair.Private), (*x25519.Key)(&prekey.PublicKey)) {
		return nil, errLowOrderPoint
	}
	result := derivePrekeyResult(network, server, (*x25519.Key)(&prekey.PublicKey), (*x25519.Key)(ephemeral.pair.Public), &agreement)
	if !ephemeral.reserveSessionKey(result.firstKey) { // the tag would repeat a key and nonce too
		return nil, errRepeatedAgreement
	}
	secrets.setKeys(result.binding, result.firstKey, result.secondKey)
	fields := &prekeyFields{}
	copy(fields[copy(fields[:], prekey.PublicKey[:len(prekeyID{})]):], result.tag[:])
	return fields, nil
}

// readPrekeyMessage returns a new session, or nil if header was not made for pair. It
// does one X25519 operation.
func (s *server) readPrekeyMessage(header *packetHeader, pair *identity.PrekeyPair, random io.Reader) *inboundSession {
	var agreement x25519.Key
	if !x25519.Shared(&agreement, (*x25519.Key)(&pair.PrivateKey), &header.ephemeral) {
		return nil
	}
	result := derivePrekeyResult(s.network, s.id, (*x25519.Key)(&pair.PublicKey), &header.ephemeral, &agreement)
	if subtle.ConstantTimeCompare(result.tag[:], header.prekey[len(prekeyID{}):]) != 1 {
		return nil
	}
	session := &inboundSession{}
	session.id = sessionID(header.call[:])
	session.setKeys(result.binding, result.firstKey, result.secondKey)
	_, _ = io.ReadFull(random, session.tokenSecret[:]) // never fails
	return session
}

// newFallbackState returns the client's state after the first message of fallbackPattern.
func newFallbackState(network identity.NetworkID, server identity.PeerID, ephemeral *ephemeralKey) (*noise.HandshakeState, error) {
	state, _, err := writeFirstMessage(fallbackPattern, network, server, ephemeral, nil)
	return state, err
}
