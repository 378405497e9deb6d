package httpapi

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
)

const findListPath = "/api/v1/find-list"

// FindCounts is the ids of a list by their outcomes.
type FindCounts struct {
	Found          int `json:"found"`
	NotFound       int `json:"not_found"`
	Unavailable    int `json:"unavailable"`
	VersionRefused int `json:"version_refused"`
}

// AddOutcome counts one id.
func (c *FindCounts) AddOutcome(outcome lookup.Outcome) {
	switch outcome {
	case lookup.Found:
		c.Found++
	case lookup.NotFound:
		c.NotFound++
	case lookup.VersionRefused:
		c.VersionRefused++
	default:
		c.Unavailable++
	}
}

// findLine is the outcome of one id, or the last line.
type findLine struct {
	*FindResponse
	*FindCounts
	listErrors
	streamEnd
}

// listErrors is the bad lines of a list. LineErrors is a sample.
type listErrors struct {
	Invalid    int      `json:"invalid,omitempty"`
	LineErrors []string `json:"line_errors,omitempty"`
}

// readList yields the valid CIDs of list, and any error that ends it.
func (e *listErrors) readList(list io.Reader) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		for id, err := range contentid.ReadList(list) {
			if errors.Is(err, contentid.ErrInvalid) {
				if e.Invalid++; len(e.LineErrors) < maxLineErrorCount {
					e.LineErrors = append(e.LineErrors, err.Error())
				}
			} else if !yield(id, err) {
				return
			}
		}
	}
}

// findList reads a list of any length while it writes one line for each id.
func (a *api) findList(w http.ResponseWriter, r *http.Request) {
	timeout, err := parseTimeout(r, lookup.DefaultTimeout)
	var lines *lineWriter
	if err == nil {
		lines, err = newLineWriter(w)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	last := findLine{FindCounts: &FindCounts{}}
	err = a.peer.FindStream(r.Context(), last.readList(r.Body), lookup.Options{Timeout: timeout}, func(result node.StreamedResult) {
		last.AddOutcome(result.Outcome)
		lines.writeLine(newFindResponse(result.CID.String(), result.Result))
	})
	last.streamEnd = newStreamEnd(err)
	lines.finish(last)
}

// FindList looks up a list with one CID per line, and passes each outcome to onResponse, whose error ends the call.
func (c *Client) FindList(ctx context.Context, list io.Reader, timeout time.Duration, onResponse func(*FindResponse) error) error {
	_, err := callStream(ctx, c, http.MethodPost, findListPath+formatTimeout(timeout), list, func(line findLine) error {
		if line.FindResponse == nil {
			return nil
		}
		return onResponse(line.FindResponse)
	})
	return err
}
