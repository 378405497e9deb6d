package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/ipfs/go-cid"
)

const providedPath = "/api/v1/provided"

// listProvided writes one CID per line. The catalog keeps only multihashes, so
// each is version 1 with the raw codec.
func (a *api) listProvided(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	isStarted := false
	for part, err := range a.peer.ListProvided(r.Context()) {
		if err != nil && !isStarted {
			writeError(w, err)
			return
		}
		var lines strings.Builder
		for _, multihash := range part {
			lines.WriteString(cid.NewCidV1(cid.Raw, multihash).String() + "\n")
		}
		if err == nil { // without a deadline, since the caller may be a pager or a slow loop
			_, err = io.WriteString(w, lines.String())
		}
		if isStarted = true; err != nil {
			panic(http.ErrAbortHandler) // the caller must not take the list for complete
		}
	}
}

// ListProvided writes the provided CIDs to output, one per line.
func (c *Client) ListProvided(ctx context.Context, output io.Writer) error {
	request, err := c.newRequest(ctx, providedPath, nil)
	if err != nil {
		return err
	}
	response, err := c.send(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("the list is incomplete: %w", err)
	}
	return nil
}
