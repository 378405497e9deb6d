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
			id, err := parseLine(line, text)
			if err != nil {
				err = fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

func isPinType(field string) bool {
	return slices.Contains([]string{"recursive", "direct", "indirect"}, field)
}

// parseLine parses text, which is line without its comment: a CID, or "CID recursive NAME".
func parseLine(line, text string) (cid.Cid, error) {
	if fields := strings.Fields(text); len(fields) > 1 && isPinType(fields[1]) {
		text, fields = fields[0], strings.Fields(line)
		for i := 3; i < len(fields); i++ {
			if !isPinType(fields[i]) {
				continue
			}
			if _, err := Parse(fields[i-1]); err == nil {
				return cid.Undef, fmt.Errorf("%w: the line has more than one pin, expected one per line", ErrInvalid)
			}
		}
	}
	return Parse(strings.Trim(text, cellDelimiters))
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
