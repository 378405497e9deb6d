package admission

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// textPrefix starts the text of a certificate, and has the version of its format.
	textPrefix = "wayfern-certificate-1:"
	// maxLineLength is over twice that of a certificate with its comment.
	maxLineLength = 1024
	// maxFileSize has room for the certificates of 100,000 servers.
	maxFileSize = 64 << 20
)

// MarshalText returns one line without a line break. Its comment is for people, and is not signed.
func (certificate *Certificate) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%s%s # %s of %s", textPrefix, base64.RawURLEncoding.EncodeToString(codec.Encode(certificate)), certificate.Server, certificate.Owner), nil
}

// UnmarshalText reverses MarshalText. It does not verify the signature.
func (certificate *Certificate) UnmarshalText(text []byte) error {
	encoded, hasPrefix := strings.CutPrefix(removeComment(string(text)), textPrefix)
	if !hasPrefix { // the text is not quoted, since it may be a private key
		return fmt.Errorf(`expected a line that starts with %q, as "certificate issue" prints`, textPrefix)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = codec.Decode(data, certificate)
	}
	if err != nil {
		return fmt.Errorf("the certificate is truncated or damaged: %w", err)
	}
	return nil
}

func removeComment(line string) string {
	line, _, _ = strings.Cut(line, "#")
	return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
}

// ReadCertificate returns the newest certificate of server in input, which has one certificate
// on each line. It returns an error if there is none, or if that one is not valid in network.
func ReadCertificate(input io.Reader, network identity.NetworkID, server identity.PeerID) (*Certificate, error) {
	limited := &io.LimitedReader{R: input, N: maxFileSize + 1}
	scanner := bufio.NewScanner(limited)
	scanner.Buffer(nil, maxLineLength)
	var newest *Certificate
	lineNumber, otherCount := 1, 0
	for ; limited.N > 0 && scanner.Scan(); lineNumber++ {
		if removeComment(scanner.Text()) == "" {
			continue
		}
		parsed := &Certificate{}
		switch err := parsed.UnmarshalText(scanner.Bytes()); {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case parsed.Server != server:
			otherCount++
		case newest == nil || parsed.IssueTime > newest.IssueTime:
			newest = parsed
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d has over %d bytes, expected a certificate", lineNumber, maxLineLength)
	case err != nil:
		return nil, err
	case limited.N == 0:
		return nil, fmt.Errorf("the input has over %d bytes", maxFileSize)
	case newest == nil:
		return nil, fmt.Errorf("found no certificate for server %s, and %d for other servers", server, otherCount)
	}
	if err := newest.Verify(network, server); err != nil {
		return nil, err
	}
	return newest, nil
}
