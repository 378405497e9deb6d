package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
)

// StreamFile yields the events of the history file at path, in file order. A
// failure is yielded once, last. The error of a truncated file wraps
// io.ErrUnexpectedEOF.
func StreamFile(path string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := decodeFile(path, func(event Event) bool { return yield(event, nil) }); err != nil {
			yield(Event{}, fmt.Errorf("read history %s: %w", path, err))
		}
	}
}

// ReadFile returns the events of the history file at path, in file order. With
// an error, it returns the events that precede the failure.
func ReadFile(path string) ([]Event, error) {
	var events []Event
	for event, err := range StreamFile(path) {
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

func decodeFile(path string, accept func(Event) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var input io.Reader = bufio.NewReaderSize(file, bufferSize)
	if strings.HasSuffix(path, gzipSuffix) {
		if input, err = gzip.NewReader(input); err != nil {
			return err
		}
	}
	return decodeEvents(input, accept)
}

// decodeEvents passes each event of input to accept until accept returns false.
func decodeEvents(input io.Reader, accept func(Event) bool) error {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for line := 1; ; line++ {
		var event Event
		err := decoder.Decode(&event)
		if errors.Is(err, io.EOF) && line > 1 {
			return nil
		}
		if err == nil && line == 1 {
			err = validateHeader(event.Header)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if !accept(event) {
			return nil
		}
	}
}

func validateHeader(header *Header) error {
	if header == nil {
		return errors.New("the first event is not a header")
	}
	if header.FormatVersion != FormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", header.FormatVersion, FormatVersion)
	}
	return nil
}
