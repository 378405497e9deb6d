package cli

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is the longest wait for the output, well below a lease.
	logWriteTimeout = 100 * time.Millisecond
	// maxPendingLineCount bounds the memory of a stalled log.
	maxPendingLineCount = 1024
)

// logWriter keeps a stalled disk or a full pipe from blocking the event loop. It writes
// in order, and waits for the output unless that is behind, so that an exit loses no line.
type logWriter struct {
	output       io.Writer
	pendingCount atomic.Int64
	// lastWritten is closed once the latest line is written, or nil before the first.
	lastWritten chan struct{}
}

// Write must not be called concurrently, which a slog handler ensures.
func (w *logWriter) Write(line []byte) (int, error) {
	earlierCount := w.pendingCount.Load()
	if earlierCount >= maxPendingLineCount {
		return 0, errors.New("the log's output is stalled")
	}
	line, previous, written := bytes.Clone(line), w.lastWritten, make(chan struct{})
	w.lastWritten = written
	w.pendingCount.Add(1)
	go func() {
		if previous != nil {
			<-previous
		}
		_, _ = w.output.Write(line) // there is no other output for the error
		w.pendingCount.Add(-1)
		close(written)
	}()
	if earlierCount == 0 {
		select {
		case <-written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(line), nil
}
