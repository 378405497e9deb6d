// Package admission defines the certificates with which operators admit servers,
// their revocations, and the addresses that need one.
package admission

import (
	"fmt"
	"regexp"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxOwnerLength bounds the name of an owner, in bytes.
const MaxOwnerLength = 64

// ownerPattern has no upper case, so that two spellings cannot double an owner's limit.
var ownerPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]*$`)

// CheckOwner returns an error unless name can name an owner.
func CheckOwner(name string) error {
	if len(name) > MaxOwnerLength || !ownerPattern.MatchString(name) {
		return fmt.Errorf(`owner is %.80q, expected 1 to %d characters of a-z, 0-9 and ".-_@" that start with a letter or digit`, name, MaxOwnerLength)
	}
	return nil
}

// CodeOwner codes the name of an owner, which may be empty.
func CodeOwner(c *codec.Codec, name *string) {
	if c.String(name, MaxOwnerLength); c.IsDecoding() && *name != "" {
		if err := CheckOwner(*name); err != nil {
			c.Fail("%v", err)
		}
	}
}

// Terms is what a certificate states.
type Terms struct {
	Server identity.PeerID
	// Owner names the party that controls the server.
	Owner string
	// IsUnlimited exempts the server from max_servers_per_owner.
	IsUnlimited bool
	// IssueTime is in Unix milliseconds. It orders a server's certificates and revocations.
	IssueTime int64
}

// Code implements codec.Value.
func (t *Terms) Code(c *codec.Codec) {
	t.Server.Code(c)
	CodeOwner(c, &t.Owner)
	c.Flags(&t.IsUnlimited)
	if codec.Uint(c, &t.IssueTime); c.IsDecoding() && (t.Owner == "" || t.IssueTime <= 0) {
		c.Fail("the certificate of %s has no owner or no issue time", t.Server)
	}
}

// Certificate is an operator's permission for one server to join one network. It is no
// secret, since only the server's key can use it, and it does not expire.
type Certificate struct {
	Terms
	Operator  identity.PeerID
	Signature identity.Signature
}

// Issue signs terms with the key of an operator.
func Issue(network identity.NetworkID, operator identity.Key, terms Terms) *Certificate {
	certificate := &Certificate{Terms: terms, Operator: operator.ID()}
	certificate.Signature = operator.Sign(certificate.newPreimage(network))
	return certificate
}

func (certificate *Certificate) newPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("server-certificate", &certificate.Terms)
}

// Verify returns an error unless Operator has signed the certificate for server and network.
func (certificate *Certificate) Verify(network identity.NetworkID, server identity.PeerID) error {
	if certificate.Server != server {
		return fmt.Errorf("the certificate is for server %s, not for %s", certificate.Server, server)
	}
	if !certificate.Operator.Verify(certificate.newPreimage(network), certificate.Signature) {
		return fmt.Errorf("the certificate has no valid signature for network %s; it is damaged, or for another network", network)
	}
	return nil
}

// Code implements codec.Value.
func (certificate *Certificate) Code(c *codec.Codec) {
	certificate.Terms.Code(c)
	certificate.Operator.Code(c)
	c.Fixed(certificate.Signature[:])
}
