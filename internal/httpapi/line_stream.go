package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// flushDelay lets the lines of a fast stream share a write.
const flushDelay = 20 * time.Millisecond

// lineWriter sends a response of JSON lines while its request is still being read. It is safe for concurrent use.
type lineWriter struct {
	controller *http.ResponseController
	mutex      sync.Mutex
	buffer     *bufio.Writer
	// flushTimer is nil unless a flush is due.
	flushTimer *time.Timer
	isClosed   bool
}

// newLineWriter lifts the deadlines of the request, since its caller may be a slow pipe or a pager.
func newLineWriter(w http.ResponseWriter) (*lineWriter, error) {
	controller := http.NewResponseController(w)
	if err := errors.Join(controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})); err != nil {
		return nil, err
	}
	w.Header().Set("Content-Type", ndjsonType)
	w.Header().Set("Cache-Control", "no-store")
	// An error leaves the body partly read. net/http cannot reuse such a connection in full duplex.
	w.Header().Set("Connection", "close")
	return &lineWriter{controller: controller, buffer: bufio.NewWriterSize(w, 64<<10)}, nil
}

// writeLine ignores errors: a write fails only if the caller has disconnected, which cancels the request.
func (lines *lineWriter) writeLine(line any) {
	lines.mutex.Lock()
	defer lines.mutex.Unlock()
	if _ = json.NewEncoder(lines.buffer).Encode(line); lines.flushTimer == nil {
		lines.flushTimer = time.AfterFunc(flushDelay, func() { lines.flush(false) })
	}
}

func (lines *lineWriter) flush(isLast bool) {
	lines.mutex.Lock()
	defer lines.mutex.Unlock()
	if !lines.isClosed {
		_, _ = lines.buffer.Flush(), lines.controller.Flush()
	}
	lines.flushTimer, lines.isClosed = nil, lines.isClosed || isLast
}

// finish sends the last line. It must precede the end of the handler.
func (lines *lineWriter) finish(line any) {
	lines.writeLine(line)
	lines.flush(true)
}

// streamEnd is the common fields of the last line of a stream.
type streamEnd struct {
	IsFinal bool   `json:"is_final,omitempty"`
	Error   string `json:"error,omitempty"`
}

func newStreamEnd(err error) streamEnd {
	if err != nil {
		return streamEnd{IsFinal: true, Error: err.Error()}
	}
	return streamEnd{IsFinal: true}
}

func (end streamEnd) getEnd() streamEnd { return end }

// callStream sends body, which may be nil, and passes each line but the last to onLine. It returns the last line.
func callStream[Line interface{ getEnd() streamEnd }](ctx context.Context, c *Client, method, path string, body io.Reader, onLine func(Line) error) (last Line, err error) {
	request, err := c.newRequest(ctx, path, nil)
	if err != nil {
		return last, err
	}
	if request.Method = method; body != nil {
		request.Body = io.NopCloser(body)
		request.Header.Set("Content-Type", "text/plain; charset=utf-8")
	}
	response, err := c.send(request)
	if err != nil {
		return last, err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var line Line
		if err := decoder.Decode(&line); err != nil {
			return last, fmt.Errorf("read the response of the API at %s: %w", c.baseURL, err)
		}
		switch end := line.getEnd(); {
		case end.Error != "":
			return line, &Error{StatusCode: http.StatusServiceUnavailable, Message: end.Error}
		case end.IsFinal:
			return line, nil
		}
		if last, err = line, onLine(line); err != nil {
			return last, err
		}
	}
}
