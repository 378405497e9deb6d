package contentid

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// ParsePeerID returns the multihash of a libp2p peer id or an IPNS name, of any key type. Its error quotes text.
func ParsePeerID(text string) (key multihash.Multihash, err error) {
	switch {
	case len(text) > MaxTextLength:
	case strings.HasPrefix(text, "1") || strings.HasPrefix(text, "Qm"):
		key, err = multihash.FromB58String(text)
	default:
		var id cid.Cid
		if id, err = cid.Decode(text); err == nil && id.Type() == cid.Libp2pKey {
			key = id.Hash()
		}
	}
	if cmp.Or(err, ValidateMultihash(key)) != nil {
		return nil, fmt.Errorf("invalid peer id %.120q, expected a base58 multihash or a CIDv1 with the libp2p-key codec", text)
	}
	return key, nil
}
