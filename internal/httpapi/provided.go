package httpapi

import (
	"context"
	"io"
	"net/http"

	"github.com/ipfs/go-cid"
)

const providedPath = "/api/v1/provided"

// listProvided writes one CID per line. The catalog keeps only multihashes, so
// each is version 1 with the raw codec.
func (a *api) listProvided(w http.ResponseWriter, r *http.Request) {
	target, err := a.getProvidedSet(r)
	if err != nil {
		writeError(w, err)
		return
	}
	writeListing(a, w, r, target.ListProvided(r.Context()), func(multihash []byte) listingLine {
		return listingLine{CID: cid.NewCidV1(cid.Raw, multihash).String()}
	})
}

// ListProvided writes the provided CIDs to output, one per line.
func (c *Client) ListProvided(ctx context.Context, output io.Writer) error {
	return c.downloadListing(ctx, c.selectPath(providedPath, groupPath, ""), output)
}
