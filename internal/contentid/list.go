package contentid

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLineLength bounds the memory for a file that is not a list.
const maxLineLength = 1 << 16

// cellDelimiters surround a CID in a spreadsheet's export of one column, or in the output of jq.
const cellDelimiters = "\",; \t"

// ReadList streams the CIDs of a UTF-8 list, or a UTF-16 one with a byte order
// mark. It has one CID per line; "#" starts a comment, and so does the pin type
// in the output of "ipfs pin ls". A bad line yields an error
// that has its number and wraps ErrInvalid. Any other error ends the sequence.
func ReadList(input io.Reader) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
		reader := lineReader{input: bufio.NewReader(decoded)}
		for lineNumber, isLast := 1, false; !isLast; lineNumber++ {
			line, err := reader.readLine()
			if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
				yield(cid.Undef, fmt.Errorf("read line %d: %w", lineNumber, err))
				return
			}
			// Concatenated files have a byte order mark at the start of a later line.
			text, _, _ := strings.Cut(strings.TrimPrefix(line, "\ufeff"), "#")
			if strings.TrimSpace(strings.Trim(text, cellDelimiters)) == "" {
				continue
			}
			id, err := Parse(strings.Trim(trimPinType(text), cellDelimiters))
			if err != nil {
				err = fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

// trimPinType returns the CID of a line such as "CID recursive NAME", or else line.
func trimPinType(line string) string {
	if fields := strings.Fields(line); len(fields) > 1 && slices.Contains([]string{"recursive", "direct", "indirect"}, fields[1]) {
		return fields[0]
	}
	return line
}

// lineReader splits text at LF, CRLF or CR.
type lineReader struct {
	input        *bufio.Reader
	line         []byte
	previousByte byte
}

// readLine returns the next line, cut to maxLineLength.
func (r *lineReader) readLine() (string, error) {
	r.line = r.line[:0]
	for {
		next, err := r.input.ReadByte()
		endsCRLF := r.previousByte == '\r' && next == '\n'
		r.previousByte = next
		switch {
		case endsCRLF:
		case err != nil || next == '\n' || next == '\r':
			return string(r.line), err
		case len(r.line) < maxLineLength:
			r.line = append(r.line, next)
		}
	}
}
