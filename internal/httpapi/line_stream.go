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
	"sync/atomic"
	"time"
)

const (
	// flushDelay lets the lines of a fast stream share a write.
	flushDelay = 20 * time.Millisecond
	// keepAliveInterval is a quarter of the time after which nginx gives up a silent response.
	keepAliveInterval = 15 * time.Second
)

// lineWriter sends a response of JSON lines while its request is still being read. It is safe for concurrent use.
type lineWriter struct {
	controller *http.ResponseController
	// started is closed once the response may start.
	started       chan struct{}
	startResponse func()
	// hasWriteTimeout applies writeTimeout.
	hasWriteTimeout atomic.Bool

	mutex  sync.Mutex
	buffer *bufio.Writer
	// flushTimer is nil unless a flush is due.
	flushTimer, keepAliveTimer *time.Timer
	isClosed                   bool
}

// newLineWriter lifts the deadlines of the request, since its caller may be a slow pipe or a pager.
// If isDeferred is set, the response starts only with startResponse or finish.
func newLineWriter(w http.ResponseWriter, isDeferred bool) (*lineWriter, error) {
	controller := http.NewResponseController(w)
	if err := errors.Join(controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})); err != nil {
		return nil, err
	}
	w.Header().Set("Content-Type", ndjsonType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // nginx then passes each line on at once
	// An error leaves the body partly read. net/http cannot reuse such a connection in full duplex.
	w.Header().Set("Connection", "close")
	lines := &lineWriter{controller: controller, buffer: bufio.NewWriterSize(w, 64<<10), started: make(chan struct{})}
	lines.startResponse = sync.OnceFunc(func() {
		lines.mutex.Lock()
		defer lines.mutex.Unlock()
		lines.keepAliveTimer = time.AfterFunc(keepAliveInterval, lines.sendKeepAlive)
		close(lines.started)
	})
	if !isDeferred {
		lines.startResponse()
	}
	return lines, nil
}

// isStarted reports whether writeLine would write at once.
func (lines *lineWriter) isStarted() bool {
	select {
	case <-lines.started:
		return true
	default:
		return false
	}
}

// writeLine waits until the response may start. It ignores errors: a write fails only
// if the caller has disconnected, which cancels the request.
func (lines *lineWriter) writeLine(line any) {
	encoded, _ := json.Marshal(line) // every type of line can be encoded
	lines.writeEncodedLine(append(encoded, '\n'))
}

// writeEncodedLine is writeLine for JSON text that ends with a line feed.
func (lines *lineWriter) writeEncodedLine(encoded []byte) {
	<-lines.started
	lines.mutex.Lock()
	defer lines.mutex.Unlock()
	lines.extendDeadline()
	if _, _ = lines.buffer.Write(encoded); lines.flushTimer == nil {
		lines.flushTimer = time.AfterFunc(flushDelay, func() { lines.flush("", false) })
	}
}

func (lines *lineWriter) extendDeadline() {
	if lines.hasWriteTimeout.Load() {
		_ = lines.controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the write will
	}
}

// sendKeepAlive sends a space, which JSON allows before the next line's value.
func (lines *lineWriter) sendKeepAlive() { lines.flush(" ", false) }

func (lines *lineWriter) flush(suffix string, isLast bool) {
	lines.mutex.Lock()
	defer lines.mutex.Unlock()
	if lines.isClosed {
		return
	}
	lines.extendDeadline()
	_, _ = lines.buffer.WriteString(suffix)
	_, _ = lines.buffer.Flush(), lines.controller.Flush()
	if lines.flushTimer, lines.isClosed = nil, isLast; isLast {
		lines.keepAliveTimer.Stop()
	} else {
		lines.keepAliveTimer.Reset(keepAliveInterval)
	}
}

// finish sends the last line. It must precede the end of the handler.
func (lines *lineWriter) finish(line any) {
	lines.startResponse()
	encoded, _ := json.Marshal(line) // every type of line can be encoded
	lines.flush(string(encoded)+"\n", true)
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
	response, err := c.openStream(ctx, method, path, body)
	if err != nil {
		return last, err
	}
	defer response.Body.Close()
	return readStream(c, response.Body, onLine)
}

func (c *Client) openStream(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := c.newRequest(ctx, path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", ndjsonType)
	if request.Method = method; body != nil {
		request.Body = io.NopCloser(body)
		request.Header.Set("Content-Type", "text/plain; charset=utf-8")
	}
	return c.send(request)
}

func readStream[Line interface{ getEnd() streamEnd }](c *Client, body io.Reader, onLine func(Line) error) (last Line, err error) {
	for decoder := json.NewDecoder(body); ; {
		var line Line
		if err := decoder.Decode(&line); err != nil {
			return last, fmt.Errorf("the response of the API at %s is incomplete: %w", c.baseURL, err)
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
