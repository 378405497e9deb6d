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

// ErrInvalid is wrapped by every error about a content id. Only the errors of
// Parse quote the content id, so they must not be logged.
var ErrInvalid = errors.New("invalid CID")

// Parse parses a CIDv0, or a CIDv1 in any multibase. It ignores surrounding
// white space, an "/ipfs/" or "ipfs://" prefix, and a trailing slash after one.
func Parse(text string) (cid.Cid, error) {
	text = strings.TrimSpace(text)
	if len(text) > MaxTextLength {
		return cid.Undef, fmt.Errorf("%w %.40q...: it is longer than %d bytes", ErrInvalid, text, MaxTextLength)
	}
	encoded := text
	for _, prefix := range []string{"/ipfs/", "ipfs://"} {
		if len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix) {
			var path string
			if encoded, path, _ = strings.Cut(text[len(prefix):], "/"); path != "" {
				return cid.Undef, fmt.Errorf("%w %.120q: a path names other content than its root CID; resolve it first", ErrInvalid, text)
			}
		}
	}
	id, err := cid.Decode(encoded)
	if err == nil {
		err = checkMultihash(id.Hash())
	}
	if err != nil {
		return cid.Undef, fmt.Errorf("%w %.120q: %s", ErrInvalid, text, strings.TrimPrefix(err.Error(), "invalid cid: "))
	}
	return id, nil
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
	if len(decoded.Digest) == 0 {
		return errors.New("the multihash has an empty digest")
	}
	return nil
}
