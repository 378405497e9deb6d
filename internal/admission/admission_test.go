package admission

import (
	"bytes"
	"io"
	"net/netip"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
)

var (
	testNetwork            = identity.NetworkID{1}
	operatorKey, serverKey = identity.NewKey([32]byte{1}), identity.NewKey([32]byte{2})
)

func newTestCertificate(server identity.PeerID, issueTime int64) *Certificate {
	return Issue(testNetwork, operatorKey, Terms{Server: server, Owner: "example.org", IssueTime: issueTime})
}

func formatCertificate(certificate *Certificate) string {
	text, _ := certificate.MarshalText()
	return string(text)
}

func TestSignatureCoversEveryByte(t *testing.T) {
	certificate := newTestCertificate(serverKey.ID(), 1000)
	if err := certificate.Verify(testNetwork, serverKey.ID()); err != nil {
		t.Fatal(err)
	}
	if certificate.Verify(identity.NetworkID{2}, serverKey.ID()) == nil || certificate.Verify(testNetwork, operatorKey.ID()) == nil {
		t.Error("the certificate is valid in another network, or for another server")
	}
	encoded := codec.Encode(certificate)
	for index := range encoded {
		var changed Certificate
		data := bytes.Clone(encoded)
		if data[index] ^= 1; codec.Decode(data, &changed) == nil && changed.Verify(testNetwork, changed.Server) == nil {
			t.Errorf("the certificate is valid after a change of byte %d", index)
		}
	}
}

func TestReadCertificateSelectsTheServersNewest(t *testing.T) {
	expected := newTestCertificate(serverKey.ID(), 2)
	lines := []string{"\ufeff# comment", formatCertificate(newTestCertificate(operatorKey.ID(), 3)), "", "  " + formatCertificate(expected), formatCertificate(newTestCertificate(serverKey.ID(), 1))}
	if got, err := ReadCertificate(strings.NewReader(strings.Join(lines, "\r\n")), testNetwork, serverKey.ID()); err != nil || *got != *expected {
		t.Errorf("got %+v and error %v, expected %+v", got, err, expected)
	}
}

// commentReader is an endless input of comment lines.
type commentReader struct{}

func (commentReader) Read(buffer []byte) (int, error) {
	return copy(buffer, strings.Repeat("#", 511)+"\n"), nil
}

func TestReadCertificateNamesTheDefect(t *testing.T) {
	valid := formatCertificate(newTestCertificate(serverKey.ID(), 1))
	for expected, input := range map[string]io.Reader{
		"and 0 for other servers":    strings.NewReader(""),
		"and 1 for other servers":    strings.NewReader(formatCertificate(newTestCertificate(operatorKey.ID(), 1))),
		"line 1: the certificate is": strings.NewReader(valid[:100]),
		"line 2: expected a line":    strings.NewReader(valid + "\nformat_version = 1"),
		"line 1 has over":            strings.NewReader(strings.Repeat("x", 2*maxLineLength)),
		"the input has over":         commentReader{},
		"for another network":        strings.NewReader(formatCertificate(Issue(identity.NetworkID{2}, operatorKey, Terms{Server: serverKey.ID(), Owner: "a", IssueTime: 1}))),
	} {
		if _, err := ReadCertificate(input, testNetwork, serverKey.ID()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestCheckOwner(t *testing.T) {
	for name, isValid := range map[string]bool{"a": true, "ops@example.org": true, "": false, "Acme": false, "a b": false, "a\n": false, "-a": false, strings.Repeat("a", MaxOwnerLength+1): false} {
		if err := CheckOwner(name); (err == nil) != isValid {
			t.Errorf("owner %q has error %v", name, err)
		}
	}
}

func TestIsRoutable(t *testing.T) {
	for isRoutable, addresses := range map[bool][]string{
		false: {"127.0.0.2", "10.1.2.3", "172.31.0.1", "192.168.1.1", "169.254.0.1", "100.64.0.1", "198.19.0.1", "::1", "fd00::1", "fe80::1%eth0", "::ffff:10.0.0.1", "::ffff:100.64.0.1"},
		true:  {"192.0.2.1", "172.32.0.1", "100.128.0.1", "240.0.0.1", "2001:db8::1", "::ffff:192.0.2.1", "64:ff9b::a00:1", "2002:a00:1::1"},
	} {
		for _, address := range addresses {
			if IsRoutable(netip.AddrPortFrom(netip.MustParseAddr(address), 4100)) != isRoutable {
				t.Errorf("IsRoutable(%s) is not %t", address, isRoutable)
			}
		}
	}
}

func FuzzCertificate(f *testing.F) {
	codectest.FuzzRoundTrip(f, newTestCertificate(serverKey.ID(), 1))
}

func FuzzRevocation(f *testing.F) {
	codectest.FuzzRoundTrip(f, &Revocation{Servers: []identity.PeerID{serverKey.ID()}, Owner: "a", Time: 1})
}

func FuzzReadCertificate(f *testing.F) {
	codectest.FuzzFormat(f, func(data []byte) (*Certificate, error) {
		return ReadCertificate(bytes.NewReader(data), testNetwork, serverKey.ID())
	}, (*Certificate).MarshalText, []byte("# comment\n"+formatCertificate(newTestCertificate(serverKey.ID(), 1))+"\n"))
}
