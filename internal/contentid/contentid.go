// Package contentid parses the content ids that users type, one at a time or as
// a list. Only the multihash of a CID identifies content.
package contentid

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/record"
)

// MaxTextLength admits the longest valid CID in base 2, the least dense multibase.
const MaxTextLength = 2048

// maxHostLabelLength separates a host such as gateway.ipfs.io from a CID's subdomain.
const maxHostLabelLength = 16

// ErrInvalid is wrapped by every error about a content id. Only the errors of
// Parse quote the content id, so they must not be logged.
var ErrInvalid = errors.New("invalid CID")

var errEmptyInline = errors.New("the multihash has an empty digest, as for an empty inline file, which needs no provider")

// Parse parses a CIDv0, or a CIDv1 in any multibase. It ignores surrounding white
// space, and takes the CID from an "/ipfs/" path, an "ipfs://" URL or a gateway's URL.
func Parse(text string) (cid.Cid, error) {
	text = strings.TrimSpace(text)
	if len(text) > MaxTextLength {
		return cid.Undef, fmt.Errorf("%w %.40q...: it is longer than %d bytes", ErrInvalid, text, MaxTextLength)
	}
	encoded, path := splitURL(text)
	if path != "" {
		return cid.Undef, fmt.Errorf("%w %.120q: a path names other content than its root CID; resolve it first", ErrInvalid, text)
	}
	id, err := cid.Decode(encoded)
	if err == nil {
		err = checkMultihash(id.Hash())
	}
	if errors.Is(err, errEmptyInline) {
		return cid.Undef, fmt.Errorf("%w %.120q: %w", ErrInvalid, text, err)
	}
	if err != nil {
		return cid.Undef, fmt.Errorf("%w %.120q: %s", ErrInvalid, text, strings.TrimPrefix(err.Error(), "invalid cid: "))
	}
	return id, nil
}

// splitURL returns the root CID of text and the path below it, or text itself if that is no path or URL.
func splitURL(text string) (root, path string) {
	location, _, _ := strings.Cut(text, "?")
	switch scheme, rest, isURL := strings.Cut(location, "://"); {
	case isURL && strings.EqualFold(scheme, "ipfs"):
		location = "/ipfs/" + rest
	case isURL && (strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https")):
		host, path, _ := strings.Cut(rest, "/")
		if label, domain, _ := strings.Cut(host, "."); strings.HasPrefix(domain, "ipfs.") && len(label) > maxHostLabelLength {
			return label, path
		}
		location = "/" + path
	}
	const prefix = "/ipfs/"
	if len(location) < len(prefix) || !strings.EqualFold(location[:len(prefix)], prefix) {
		return text, ""
	}
	root, path, _ = strings.Cut(location[len(prefix):], "/")
	return root, path
}

// ValidateMultihash checks that a record can be stored under encoded.
func ValidateMultihash(encoded []byte) error {
	if err := checkMultihash(encoded); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func checkMultihash(encoded []byte) error {
	if len(encoded) > record.MaxMultihashLength {
		return fmt.Errorf("the multihash has %d bytes, expected at most %d", len(encoded), record.MaxMultihashLength)
	}
	decoded, err := multihash.Decode(encoded)
	if err != nil {
		return errors.New("the multihash is malformed") // the library's message can contain the digest
	}
	if len(decoded.Digest) == 0 && decoded.Code == multihash.IDENTITY {
		return errEmptyInline
	}
	if len(decoded.Digest) == 0 {
		return errors.New("the multihash has an empty digest")
	}
	return nil
}
