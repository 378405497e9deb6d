package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	provideListPath = "/api/v1/provide-list"
	// progressInterval is the least time between two lines of progress.
	progressInterval = 200 * time.Millisecond
	// maxLineErrorCount bounds ProvideProgress.LineErrors.
	maxLineErrorCount = 100
	// InvalidLinesMessage is ProvideProgress.Error of a replacement that failed only because of its list.
	InvalidLinesMessage = "the list has invalid lines, so nothing was withdrawn"
)

// ProvideProgress is one line of the response to a list of CIDs. The counts are
// as in announce.Progress.
type ProvideProgress struct {
	Accepted    int `json:"accepted"`
	Duplicate   int `json:"duplicate"`
	Processed   int `json:"processed"`
	Stored      int `json:"stored"`
	Unconfirmed int `json:"unconfirmed"`
	// IsFinal marks the last line. Only that has the following fields.
	IsFinal bool `json:"is_final,omitempty"`
	Invalid int  `json:"invalid,omitempty"`
	// Withdrawn is the ids that a replacement of the catalog has removed.
	Withdrawn int `json:"withdrawn,omitempty"`
	// LineErrors and UnconfirmedCIDs are samples. The CIDs are version 1, with the raw codec.
	LineErrors      []string `json:"line_errors,omitempty"`
	UnconfirmedCIDs []string `json:"unconfirmed_cids,omitempty"`
	// Holders has the keyspaces in which any record has a holder.
	Holders []HolderRange `json:"holders,omitempty"`
	Error   string        `json:"error,omitempty"`
	// Warning is as in ProvideResponse.
	Warning string `json:"warning,omitempty"`
}

// HolderRange is the fewest and the most holders of any record in one keyspace.
type HolderRange struct {
	Keyspace keyspace.Version `json:"keyspace"`
	Min      int              `json:"min"`
	Max      int              `json:"max"`
}

func newProvideProgress(p announce.Progress) ProvideProgress {
	return ProvideProgress{Accepted: p.AcceptedCount, Duplicate: p.DuplicateCount, Processed: p.ProcessedCount, Stored: p.StoredCount, Unconfirmed: p.UnconfirmedCount}
}

// getAddressWarning returns "" if the peer's records say where to fetch the content.
func (a *api) getAddressWarning() string {
	if a.peer.HasContentAddress() {
		return ""
	}
	return "no content address is known, so the records have only this peer's own UDP address, which serves no content; " +
		"set provider_addresses (--provider-address) or kubo_api (--kubo-api), and restart the peer"
}

// provideList reads a list of any length while it writes lines of progress. The
// method PUT then withdraws every other id, unless the list has an invalid line.
func (a *api) provideList(w http.ResponseWriter, r *http.Request) {
	controller := http.NewResponseController(w)
	timeout, err := parseTimeout(r, announce.DefaultTimeout)
	target, targetErr := a.getProvidedSet(r)
	if err = cmp.Or(err, targetErr); err == nil {
		err = errors.Join(controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{}))
	}
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", ndjsonType)
	w.Header().Set("Cache-Control", "no-store")
	// An error leaves the body partly read. net/http cannot reuse such a connection in full duplex.
	w.Header().Set("Connection", "close")
	var writeTime time.Time
	writeLine := func(line ProvideProgress) {
		extendWriteDeadline(w)
		// These fail only if the caller has disconnected, which cancels the request.
		_, _, writeTime = json.NewEncoder(w).Encode(line), controller.Flush(), time.Now()
	}
	var badLines listErrors
	withdrawnCount, isReplacement := 0, r.Method == http.MethodPut
	multihashes := func(yield func([]byte, error) bool) {
		for id, err := range badLines.readList(r.Body) {
			if !yield(id.Hash(), err) {
				return
			}
		}
		if isReplacement && badLines.Invalid > 0 {
			yield(nil, errors.New(InvalidLinesMessage))
		}
	}
	onProgress := func(progress announce.Progress) {
		if progress.HasFailed { // an open pipe may never deliver the line that would end the read
			_ = controller.SetReadDeadline(time.Now()) // fails only if the read has
		} else if time.Since(writeTime) >= progressInterval || progress.ProcessedCount == progress.AcceptedCount {
			writeLine(newProvideProgress(progress))
		}
	}
	var progress announce.Progress
	if isReplacement {
		// net/http sends this at the first read, but not after the progress of a replacement that waits.
		if r.ProtoAtLeast(1, 1) && r.Header.Get("Expect") != "" {
			w.WriteHeader(http.StatusContinue)
		}
		progress, withdrawnCount, err = target.ReplaceProvided(r.Context(), multihashes, timeout, onProgress, a.provideOrder.noteWithdrawal)
	} else {
		progress, err = target.ProvideStream(r.Context(), multihashes, timeout, onProgress)
	}
	line := newProvideProgress(progress)
	line.Withdrawn, line.Warning = withdrawnCount, a.getAddressWarning()
	if line.IsFinal, line.Invalid, line.LineErrors = true, badLines.Invalid, badLines.LineErrors; err != nil {
		line.Error = err.Error()
	}
	for _, multihash := range progress.UnconfirmedSample {
		line.UnconfirmedCIDs = append(line.UnconfirmedCIDs, cid.NewCidV1(cid.Raw, multihash).String())
	}
	for version, holders := range progress.Holders {
		if holders.Max > 0 {
			line.Holders = append(line.Holders, HolderRange{Keyspace: keyspace.Version(version), Min: holders.Min, Max: holders.Max})
		}
	}
	writeLine(line)
}

// ProvideList announces a list with one CID per line, allowing timeout for each
// region. It returns the last line of the response, also after an error.
func (c *Client) ProvideList(ctx context.Context, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	return c.sendList(ctx, http.MethodPost, provideListPath, list, timeout, onProgress)
}

// ReplaceProvided is ProvideList, after which the peer withdraws every other id.
func (c *Client) ReplaceProvided(ctx context.Context, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	return c.sendList(ctx, http.MethodPut, providedPath, list, timeout, onProgress)
}

func (c *Client) sendList(ctx context.Context, method, path string, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (last ProvideProgress, err error) {
	request, err := c.newRequest(ctx, c.selectPath(path, groupPath, formatTimeout(timeout)), nil)
	if err != nil {
		return last, err
	}
	request.Method, request.Body = method, io.NopCloser(list)
	request.Header.Set("Content-Type", "text/plain; charset=utf-8")
	response, err := c.send(request)
	if err != nil {
		return last, err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); !last.IsFinal; onProgress(last) {
		var line ProvideProgress
		if err := decoder.Decode(&line); err != nil {
			return last, fmt.Errorf("read the response of the API at %s: %w", c.baseURL, err)
		}
		last = line
	}
	if last.Error != "" {
		return last, &Error{StatusCode: http.StatusServiceUnavailable, Message: last.Error}
	}
	return last, nil
}
