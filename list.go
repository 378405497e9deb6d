package wayfern

import (
	"io"
	"iter"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/contentid"
)

// ReadCIDs streams the ids of input, for [Peer.ProvideStream] and [Peer.FindStream]. input is a CARv1 or
// CARv2 file, or a text with one CID per line in any format that the command line takes. Large
// blocks are skipped without a read if input is an [io.Seeker].
//
// A bad line yields an error that wraps [ErrInvalidCID], and the sequence goes on. Any other error ends it.
func ReadCIDs(input io.Reader) iter.Seq2[cid.Cid, error] { return contentid.ReadList(input) }
