package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"

	"github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
)

// newTLSConfig binds a connection to the network by ALPN.
func newTLSConfig(network identity.NetworkID) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{fmt.Sprintf("wayfern/1/%s", network)},
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}
}

// newServerTLSConfig presents key in a self-signed certificate. It requests no
// client certificate, which would identify an anonymous caller: the ticket on
// each stream authenticates the client.
func newServerTLSConfig(network identity.NetworkID, key identity.Key) *tls.Config {
	getCertificate := sync.OnceValues(func() (*tls.Certificate, error) {
		template := &x509.Certificate{}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Private().Public(), key.Private())
		return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key.Private()}, err
	})
	config := newTLSConfig(network)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate() }
	return config
}

// newClientTLSConfig accepts only a server that holds the private key of id.
func newClientTLSConfig(network identity.NetworkID, id identity.PeerID) *tls.Config {
	config := newTLSConfig(network)
	config.InsecureSkipVerify = true // VerifyConnection pins the key instead of a chain
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 || !ed25519.PublicKey(id[:]).Equal(state.PeerCertificates[0].PublicKey) {
			return fmt.Errorf("server certificate does not hold the key of peer %s", id)
		}
		return nil
	}
	return config
}

// computeTicketBinding returns the MAC that follows t on a stream of conn. Whoever poses as
// the server with its stolen key learns t, but cannot use it on a connection of their own.
func (s *sessionSecrets) computeTicketBinding(conn *quic.Conn, t ticket) ([]byte, error) {
	state := conn.ConnectionState().TLS
	exported, err := state.ExportKeyingMaterial("EXPORTER-wayfern-ticket", t[:], len(t))
	return computeMAC(s.transferKey[:], exported), err
}
