package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/node"
)

const (
	provideListPath = "/api/v1/provide-list"
	// progressInterval is the least time between two lines of progress.
	progressInterval = 200 * time.Millisecond
	// maxLineErrorCount bounds ProvideProgress.LineErrors.
	maxLineErrorCount = 100
	// InvalidLinesMessage is ProvideProgress.Error of a replacement that failed only because of its list.
	InvalidLinesMessage = "the list has invalid lines, so nothing was withdrawn"
	// ShortListAdvice ends ProvideProgress.Error if Unlisted is set.
	ShortListAdvice = "; send the list with a Content-Length, or add is_complete=true"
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
	// Unlisted is the ids that a replacement has kept only because its list may be cut off.
	Unlisted int `json:"unlisted,omitempty"`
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

// checkWholeBody refuses a resumed upload of a replacement, which would withdraw the ids of the other parts.
func checkWholeBody(r *http.Request) error {
	if r.Method == http.MethodPut && r.Header.Get("Content-Range") != "" {
		return newError(http.StatusBadRequest, "the request has a Content-Range, expected the whole list without one")
	}
	return nil
}

// provideList reads a list of any length while it writes lines of progress. The
// method PUT then withdraws every other id, unless the list has an invalid line.
func (a *api) provideList(w http.ResponseWriter, r *http.Request) {
	timeout, timeoutErr := parseTimeout(r, announce.DefaultTimeout)
	// A chunked body may come from a pipe, which also ends when its command fails.
	isComplete, completeErr := parseBoolean(r, "is_complete", r.ContentLength >= 0)
	target, err := a.getProvidedSet(r)
	var list *listRequest
	if err = cmp.Or(timeoutErr, completeErr, err, checkWholeBody(r)); err == nil {
		list, err = newListRequest(w, r)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	list.hasWriteTimeout.Store(true) // a replacement that blocks here would block the next
	ids, withdrawnCount, isReplacement := iter.Seq2[cid.Cid, error](list.readIDs), 0, r.Method == http.MethodPut
	if isReplacement && !list.isStarted() { // it may have to wait, and can report that only after the body
		ids = list.readAhead(a.config.SpoolDirectory, false)
	}
	multihashes := func(yield func([]byte, error) bool) {
		for id, err := range ids {
			if !yield(id.Hash(), err) {
				return
			}
		}
		if isReplacement && list.badLines.Invalid > 0 {
			yield(nil, errors.New(InvalidLinesMessage))
		}
	}
	var writeTime time.Time
	onProgress := func(progress announce.Progress) {
		if progress.HasFailed {
			list.interruptRead()
		} else if list.isStarted() && (time.Since(writeTime) >= progressInterval || progress.ProcessedCount == progress.AcceptedCount) {
			list.writeLine(newProvideProgress(progress))
			writeTime = time.Now()
		}
	}
	var progress announce.Progress
	if isReplacement {
		options := &node.ReplaceOptions{MayBeCut: !isComplete, OnWithdraw: a.provideOrder.noteWithdrawal}
		progress, withdrawnCount, err = target.ReplaceProvided(r.Context(), multihashes, timeout, onProgress, options)
	} else {
		progress, err = target.ProvideStream(r.Context(), multihashes, timeout, onProgress)
	}
	list.stopReading()
	line := newProvideProgress(progress)
	line.Withdrawn, line.Warning = withdrawnCount, a.getAddressWarning()
	if line.IsFinal, line.Invalid, line.LineErrors = true, list.badLines.Invalid, list.badLines.LineErrors; err != nil {
		line.Error = err.Error()
	}
	if short, isShort := errors.AsType[*node.ShortListError](err); isShort {
		line.Unlisted, line.Error = short.UnlistedCount, line.Error+ShortListAdvice
	}
	for _, multihash := range progress.UnconfirmedSample {
		line.UnconfirmedCIDs = append(line.UnconfirmedCIDs, cid.NewCidV1(cid.Raw, multihash).String())
	}
	for version, holders := range progress.Holders {
		if holders.Max > 0 {
			line.Holders = append(line.Holders, HolderRange{Keyspace: keyspace.Version(version), Min: holders.Min, Max: holders.Max})
		}
	}
	list.finish(line)
}

// ProvideList announces a list with one CID per line, allowing timeout for each
// region. It returns the last line of the response, also after an error.
func (c *Client) ProvideList(ctx context.Context, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	return c.sendList(ctx, http.MethodPost, c.selectPath(provideListPath, groupPath, formatTimeout(timeout)), list, onProgress)
}

// ReplaceProvided is ProvideList, after which the peer withdraws every other id.
func (c *Client) ReplaceProvided(ctx context.Context, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	return c.sendList(ctx, http.MethodPut, c.formatReplacementPath(true, timeout), list, onProgress)
}

// ReplaceProvidedFromPipe is ReplaceProvided with node.ReplaceOptions.MayBeCut.
func (c *Client) ReplaceProvidedFromPipe(ctx context.Context, list io.Reader, timeout time.Duration, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	// A peer that ignores unknown parameters would withdraw without a limit.
	_, err := call[struct{}](ctx, c, statusPath+"?is_complete=false", nil)
	if failure, isFailure := errors.AsType[*Error](err); !isFailure || failure.StatusCode != http.StatusBadRequest {
		return ProvideProgress{}, cmp.Or(err, errors.New("the peer runs an earlier release, which cannot check a list from a pipe; restart it with this one, or use a file"))
	}
	return c.sendList(ctx, http.MethodPut, c.formatReplacementPath(false, timeout), list, onProgress)
}

func (c *Client) formatReplacementPath(isComplete bool, timeout time.Duration) string {
	return c.selectPath(providedPath, groupPath, fmt.Sprintf("?is_complete=%t%s", isComplete, strings.Replace(formatTimeout(timeout), "?", "&", 1)))
}

func (p ProvideProgress) getEnd() streamEnd { return streamEnd{IsFinal: p.IsFinal, Error: p.Error} }

func (c *Client) sendList(ctx context.Context, method, path string, list io.Reader, onProgress func(ProvideProgress)) (ProvideProgress, error) {
	last, err := callStream(ctx, c, method, path, list, func(line ProvideProgress) error {
		onProgress(line)
		return nil
	})
	if last.IsFinal {
		onProgress(last)
	}
	return last, err
}
