package httpapi

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"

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
	writeLines(w, target.ListProvided(r.Context()), func(multihash []byte) string { return cid.NewCidV1(cid.Raw, multihash).String() })
}

// writeLines responds with one line for each element of parts.
func writeLines[T any](w http.ResponseWriter, parts iter.Seq2[[]T, error], format func(T) string) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	isStarted := false
	for part, err := range parts {
		if err != nil && !isStarted {
			writeError(w, err)
			return
		}
		var lines strings.Builder
		for _, element := range part {
			lines.WriteString(format(element) + "\n")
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
	return c.download(ctx, c.selectPath(providedPath, groupPath, ""), output)
}

func (c *Client) download(ctx context.Context, path string, output io.Writer) error {
	request, err := c.newRequest(ctx, path, nil)
	if err != nil {
		return err
	}
	response, err := c.send(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("the response is incomplete: %w", err)
	}
	return nil
}
