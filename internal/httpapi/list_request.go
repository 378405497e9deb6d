package httpapi

import (
	"errors"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/contentid"
)

// listErrors is the bad lines of a list. LineErrors is a sample.
type listErrors struct {
	Invalid    int      `json:"invalid,omitempty"`
	LineErrors []string `json:"line_errors,omitempty"`
}

// listRequest is a request with a list as its body, and a response of JSON lines.
//
// If the body has a Content-Length, the response starts only after it, because nginx stops sending a
// body when it has the response's headers. A chunked body may be an open pipe, and is answered meanwhile.
type listRequest struct {
	*lineWriter
	request *http.Request
	// badLines is complete after stopReading.
	badLines listErrors
	// spool is nil unless readAhead has started reader.
	spool  *idSpool
	reader sync.WaitGroup
}

func newListRequest(w http.ResponseWriter, r *http.Request) (*listRequest, error) {
	// net/http sends this at the first read, but not after a line, as of a replacement that waits.
	if r.ProtoAtLeast(1, 1) && r.Header.Get("Expect") != "" {
		w.WriteHeader(http.StatusContinue)
	}
	lines, err := newLineWriter(w, r.ContentLength > 0)
	return &listRequest{lineWriter: lines, request: r}, err
}

// readIDs yields the valid CIDs of the list, and any error that ends it.
func (l *listRequest) readIDs(yield func(cid.Cid, error) bool) {
	defer l.startResponse()
	for id, err := range contentid.ReadList(l.request.Body) {
		if errors.Is(err, contentid.ErrInvalid) {
			if l.badLines.Invalid++; len(l.badLines.LineErrors) < maxLineErrorCount {
				l.badLines.LineErrors = append(l.badLines.LineErrors, err.Error())
			}
		} else if !yield(id, err) {
			return
		}
	}
}

// readAhead is readIDs that receives the whole body however slowly the ids are consumed.
// writesResults means that the consumer calls writeLine, which waits for the start of the response.
func (l *listRequest) readAhead(spoolDirectory string, writesResults bool) iter.Seq2[cid.Cid, error] {
	l.spool = newIDSpool(spoolDirectory)
	l.spool.consumerAwaitsEnd = writesResults && !l.isStarted()
	l.reader.Go(func() {
		l.spool.addIDs(l.readIDs)
		_, _ = io.Copy(io.Discard, l.request.Body) // the index of a CARv2 file, or what follows an error
	})
	return l.spool.readIDs
}

// interruptRead ends a read of an open pipe, which may never deliver another line.
func (l *listRequest) interruptRead() {
	_ = l.controller.SetReadDeadline(time.Now()) // fails only if the read has
}

// stopReading must follow the last use of the ids.
func (l *listRequest) stopReading() {
	if l.spool != nil {
		l.interruptRead()
		l.spool.abandon()
		l.reader.Wait()
		l.spool.closeFile()
	}
}
