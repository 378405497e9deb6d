package transport

import (
	"crypto/rand"
	"io"
	"net/netip"
	"slices"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"github.com/wayfern/wayfern/internal/identity"
)

// The handshake is Noise_NK_25519_AESGCM_SHA256. Its first message, the initiation,
// has the layout of a long request. The second is the acceptance.
const (
	acceptanceType       = 1
	acceptanceHeaderSize = 1 + len(sessionID{})
	// handshakePacketSize is that of both messages, so a handshake amplifies nothing.
	handshakePacketSize   = acceptanceHeaderSize + x25519.Size + len(addressToken{}) + len(resetToken{}) + len(sessionID{}) + tagSize
	initiationPaddingSize = handshakePacketSize - longRequestHeaderSize - tagSize
)

var cipherSuite = noise.NewCipherSuite(x25519Function{}, lazyCipherFunction{noise.CipherAESGCM}, noise.HashSHA256)

// lazyCipherFunction expands a key only when it is used. Most keys of a handshake never are,
// and an expansion allocates 1.3 kB.
type lazyCipherFunction struct{ noise.CipherFunc }

func (lazyCipherFunction) Cipher(key [32]byte) noise.Cipher { return lazyCipher(key) }

// lazyCipher is a key that encrypts or decrypts one message.
type lazyCipher [32]byte

func (key lazyCipher) Encrypt(out []byte, nonce uint64, associatedData, plaintext []byte) []byte {
	return noise.CipherAESGCM.Cipher(key).Encrypt(out, nonce, associatedData, plaintext)
}

func (key lazyCipher) Decrypt(out []byte, nonce uint64, associatedData, ciphertext []byte) ([]byte, error) {
	return noise.CipherAESGCM.Cipher(key).Decrypt(out, nonce, associatedData, ciphertext)
}

// x25519Function implements noise.DHFunc with one scalar multiplication for each
// key agreement. noise.DH25519 does two.
type x25519Function struct{}

func (x25519Function) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	if shared, isShared := random.(*ephemeralKey); isShared {
		return shared.pair, nil
	}
	var private, public x25519.Key
	_, err := io.ReadFull(random, private[:])
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, err
}

// DH returns random bytes if public has low order, so that the message fails
// authentication. After an error, noise would not restore its state for the next message.
func (x25519Function) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		_, _ = rand.Read(shared[:]) // never fails
	}
	return shared[:], nil
}

func (x25519Function) DHLen() int { return x25519.Size }

func (x25519Function) DHName() string { return "25519" }

func newNoiseConfig(network identity.NetworkID, server identity.PeerID, random io.Reader) noise.Config {
	prologue := appendPrologue(make([]byte, 0, maxPreimageSize), network, server)
	return noise.Config{CipherSuite: cipherSuite, Pattern: noise.HandshakeNK, Prologue: prologue, Random: random}
}

// setNoiseResult takes the handshake hash and the two keys of a finished handshake.
func (s *sessionSecrets) setNoiseResult(state *noise.HandshakeState, first, second *noise.CipherState) {
	s.setKeys([32]byte(state.ChannelBinding()), first.UnsafeKey(), second.UnsafeKey())
}

func (s *sessionSecrets) setKeys(binding, packetKey, transferKey [32]byte) {
	s.binding = binding
	copy(s.key.secret[:], packetKey[:])
	copy(s.transferKey[:], transferKey[:])
}

// initiator is the client's side of one handshake. It is safe for concurrent use.
type initiator struct {
	// id is the handshake id, which the acceptance repeats.
	id sessionID
	// initiation is nil for a prekey session, whose requests stand for it.
	initiation []byte
	network    identity.NetworkID
	server     identity.PeerID

	mutex sync.Mutex
	// state has the ephemeral private key. It is nil after an authentic acceptance.
	state *noise.HandshakeState
	// fallbackKey is that of a prekey session. It becomes a state only if an acceptance arrives.
	fallbackKey *ephemeralKey
}

// newInitiator does two X25519 operations.
func newInitiator(network identity.NetworkID, server identity.PeerID, random io.Reader) (*initiator, error) {
	state, message, err := writeFirstMessage(noise.HandshakeNK, network, server, random, make([]byte, initiationPaddingSize))
	if err != nil {
		return nil, err
	}
	header := newInitiationHeader(network, server, x25519.Key(message))
	return &initiator{id: sessionID(header.call[:]), initiation: append(header.appendTo(nil), message[x25519.Size:]...), state: state}, nil
}

// writeFirstMessage starts a handshake whose static key is the server's identity key.
func writeFirstMessage(pattern noise.HandshakePattern, network identity.NetworkID, server identity.PeerID, random io.Reader, payload []byte) (state *noise.HandshakeState, message []byte, err error) {
	static, err := convertPublicKey(server)
	if err != nil {
		return nil, nil, err
	}
	config := newNoiseConfig(network, server, random)
	config.Pattern, config.Initiator, config.PeerStatic = pattern, true, static[:]
	if state, err = noise.NewHandshakeState(config); err == nil {
		message, _, _, err = state.WriteMessage(nil, payload)
	}
	return state, message, err
}

func newInitiationHeader(network identity.NetworkID, server identity.PeerID, ephemeral x25519.Key) packetHeader {
	return packetHeader{packetType: longRequestType, call: newCallID((&sessionContext{network, server, ephemeral}).computeID(), 0), ephemeral: ephemeral}
}

func isAcceptance(packet []byte) bool {
	return len(packet) == handshakePacketSize && packet[0] == acceptanceType
}

// readAcceptance returns the session and the token for the initiation's source address.
// session is nil unless packet is the first authentic acceptance.
func (i *initiator) readAcceptance(packet []byte) (session *outboundSession, token addressToken) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.fallbackKey != nil {
		i.state, _ = newFallbackState(i.network, i.server, i.fallbackKey) // the prekey has shown that the id is valid
		i.fallbackKey = nil
	}
	if i.state == nil || !isAcceptance(packet) || sessionID(packet[1:]) != i.id {
		return nil, token
	}
	payload, first, second, err := i.state.ReadMessage(nil, packet[acceptanceHeaderSize:])
	if err != nil {
		return nil, token
	}
	session = &outboundSession{resetToken: resetToken(payload[len(token):])}
	session.setNoiseResult(i.state, first, second)
	session.id = sessionID(payload[len(token)+len(resetToken{}):])
	i.state = nil
	return session, addressToken(payload)
}

// readInitiation returns a new session and the acceptance for the address from, or nil
// if initiation is not authentic. It does three X25519 operations, or one for a forgery.
// initiation may also be a prekey request.
func (s *server) readInitiation(initiation []byte, from netip.AddrPort, random io.Reader) (session *inboundSession, acceptance []byte) {
	config := newNoiseConfig(s.network, s.id, random)
	config.StaticKeypair = noise.DHKey{Private: s.privateKey[:], Public: s.publicKey[:]}
	if len(initiation) != handshakePacketSize {
		config.Pattern, initiation = fallbackPattern, initiation[:longRequestHeaderSize]
	}
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, nil
	}
	if _, _, _, err := state.ReadMessage(nil, initiation[shortRequestHeaderSize:]); err != nil {
		return nil, nil
	}
	// The id is secret until the session exists, so nobody has obtained its reset token.
	session = &inboundSession{}
	_, _ = io.ReadFull(random, session.id[:])          // never fails
	_, _ = io.ReadFull(random, session.tokenSecret[:]) // never fails
	token, reset := session.computeToken(from), s.computeResetToken(session.id)
	message, first, second, err := state.WriteMessage(nil, slices.Concat(token[:], reset[:], session.id[:]))
	if err != nil {
		return nil, nil
	}
	session.setNoiseResult(state, first, second)
	return session, slices.Concat([]byte{acceptanceType}, initiation[1:acceptanceHeaderSize], message)
}
