package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"strconv"
)

// The JSON of a listingLine with a CID, which needs no escapes. Through encoding/json, a listing takes twice the time.
const cidLinePrefix, cidLineSuffix = `{"cid":"`, "\"}\n"

// listingLine is one line of a listing as JSON lines: an id, a group, or the last.
type listingLine struct {
	CID     string `json:"cid,omitempty"`
	Name    string `json:"name,omitempty"`
	IDCount int    `json:"id_count,omitempty"`
	streamEnd
}

func (line listingLine) formatText() string {
	if line.CID != "" {
		return line.CID + "\n"
	}
	return fmt.Sprintf("%d %s\n", line.IDCount, line.Name)
}

// writeListing responds with one line for each element of parts, so that a cut shows: JSON lines lack
// their last, and text its last chunk or, since HTTP/1.0 has no chunks, part of its Content-Length.
func writeListing[T any](a *api, w http.ResponseWriter, r *http.Request, parts iter.Seq2[[]T, error], newLine func(T) listingLine) {
	lines := func(yield func(listingLine, error) bool) {
		for part, err := range parts {
			if err != nil {
				yield(listingLine{}, err)
				return
			}
			for _, element := range part {
				if !yield(newLine(element), nil) {
					return
				}
			}
		}
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	var err error
	switch {
	case acceptsNDJSON(r):
		err = writeJSONListing(w, lines)
	case r.ProtoAtLeast(1, 1):
		err = writeChunkedListing(w, lines)
	default:
		err = writeSizedListing(w, lines, a.config.SpoolDirectory)
	}
	if err != nil {
		writeError(w, err)
	}
}

func writeJSONListing(w http.ResponseWriter, lines iter.Seq2[listingLine, error]) error {
	output, err := newLineWriter(w, false)
	if err != nil {
		return err
	}
	var encoded []byte
	for line, lineErr := range lines {
		if err = lineErr; line.CID != "" {
			encoded = append(append(append(encoded[:0], cidLinePrefix...), line.CID...), cidLineSuffix...)
			output.writeEncodedLine(encoded)
		} else if err == nil {
			output.writeLine(line)
		}
	}
	output.finish(newStreamEnd(err))
	return nil
}

// writeText has no deadline, since the caller may be a pager or a slow loop.
func writeText(output io.Writer, lines iter.Seq2[listingLine, error]) (size int, err error) {
	buffer := bufio.NewWriterSize(output, 64<<10)
	for line, err := range lines {
		count := 0
		if err == nil {
			count, err = buffer.WriteString(line.formatText())
		}
		if size += count; err != nil {
			return size, cmp.Or(buffer.Flush(), err)
		}
	}
	return size, buffer.Flush()
}

// writeChunkedListing returns only an error that precedes the first line.
func writeChunkedListing(w http.ResponseWriter, lines iter.Seq2[listingLine, error]) error {
	size, err := writeText(w, lines)
	if err != nil && size > 0 {
		fmt.Fprintln(w, "error: the listing is incomplete:", err)
		_ = http.NewResponseController(w).Flush() // fails only if the caller has disconnected
		panic(http.ErrAbortHandler)
	}
	return err
}

// writeSizedListing returns only an error that precedes the response.
func writeSizedListing(w http.ResponseWriter, lines iter.Seq2[listingLine, error], spoolDirectory string) error {
	file, err := createUnnamedFile(spoolDirectory)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := writeText(file, lines)
	if err == nil {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_, _ = io.Copy(w, io.NewSectionReader(file, 0, int64(size))) // the caller sees a short body
	}
	return err
}

// createUnnamedFile returns a temporary file whose space is freed by Close, or by the end of the process.
func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "list-*.tmp")
	if err == nil {
		if err = os.Remove(file.Name()); err != nil {
			_ = file.Close() // it is empty
		}
	}
	if err != nil {
		return nil, fmt.Errorf("create a temporary file: %w", err)
	}
	return file, nil
}

// downloadListing writes a listing to output as text.
func (c *Client) downloadListing(ctx context.Context, path string, output io.Writer) error {
	response, err := c.openStream(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") != ndjsonType { // a peer that has not been upgraded yet
		_, err = io.Copy(output, response.Body)
		return err
	}
	buffer := bufio.NewWriterSize(output, 64<<10)
	_, err = readStream(c, copyCIDLines(buffer, response.Body), func(line listingLine) error {
		_, err := buffer.WriteString(line.formatText())
		return err
	})
	return cmp.Or(buffer.Flush(), err)
}

// copyCIDLines writes the leading CIDs of a stream to output as text, and returns the rest, with any error of body.
func copyCIDLines(output *bufio.Writer, body io.Reader) (rest io.Reader) {
	for input := bufio.NewReaderSize(body, 64<<10); ; {
		line, _ := input.ReadSlice('\n') // the next read repeats an error
		id, hasPrefix := bytes.CutPrefix(line, []byte(cidLinePrefix))
		id, hasSuffix := bytes.CutSuffix(id, []byte(cidLineSuffix))
		if hasPrefix && hasSuffix && bytes.IndexByte(id, '"') < 0 {
			if _, _ = output.Write(id); output.WriteByte('\n') == nil { // output keeps its first error
				continue
			}
		}
		return io.MultiReader(bytes.NewReader(bytes.Clone(line)), input)
	}
}
