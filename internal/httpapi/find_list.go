package httpapi

import (
	"context"
	"io"
	"net/http"
	"time"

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

// findList reads a list of any length while it writes one line for each id.
func (a *api) findList(w http.ResponseWriter, r *http.Request) {
	timeout, err := parseTimeout(r, lookup.DefaultTimeout)
	var list *listRequest
	if err == nil {
		list, err = newListRequest(w, r)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	last := findLine{FindCounts: &FindCounts{}}
	// A caller may send its whole list before it reads a result.
	err = a.peer.FindStream(r.Context(), list.readAhead(a.config.SpoolDirectory, true), lookup.Options{Timeout: timeout}, func(result node.StreamedResult) {
		last.AddOutcome(result.Outcome)
		list.writeLine(newFindResponse(result.CID.String(), result.Result))
	})
	list.stopReading()
	last.listErrors, last.streamEnd = list.badLines, newStreamEnd(err)
	list.finish(last)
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
