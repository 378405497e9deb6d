package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
)

const (
	gzipSuffix = ".gz"
	bufferSize = 1 << 16
)

// Writer is a Recorder that streams events to a file. It keeps the first
// error, drops later events, and reports the error from Flush and Close.
type Writer struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer // nil for an uncompressed file
	buffer     *bufio.Writer
	encoder    *json.Encoder
	err        error
}

// CreateFile creates or truncates the history file at path, compressed if path
// ends in ".gz". The caller records the Header first, and must call Close.
func CreateFile(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	w := &Writer{file: file}
	var output io.Writer = file
	if strings.HasSuffix(path, gzipSuffix) {
		// NewWriterLevel fails only for an invalid level.
		w.compressor, _ = gzip.NewWriterLevel(file, gzip.BestSpeed)
		output = w.compressor
	}
	w.buffer = bufio.NewWriterSize(output, bufferSize)
	w.encoder = json.NewEncoder(w.buffer)
	return w, nil
}

// Record appends event to the file.
func (w *Writer) Record(event Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(&event)
	}
}

// Flush passes all recorded events to the operating system, so that they
// survive a kill of the recording process.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.flushLocked()
}

func (w *Writer) flushLocked() error {
	if w.err == nil {
		w.err = w.buffer.Flush()
	}
	if w.err == nil && w.compressor != nil {
		w.err = w.compressor.Flush()
	}
	return w.err
}

// Close completes and closes the file. Events recorded afterwards are dropped.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.flushLocked()
	if err == nil && w.compressor != nil {
		err = w.compressor.Close()
	}
	w.err = os.ErrClosed
	if err = errors.Join(err, w.file.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", w.file.Name(), err)
	}
	return nil
}
