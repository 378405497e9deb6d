package contentid

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"

	"github.com/ipfs/go-cid"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxLineLength bounds the memory for a file that is not a list.
	maxLineLength  = 1 << 16
	readBufferSize = 32 << 10
	// maxHeaderLineNumber leaves room for a title above a header.
	maxHeaderLineNumber = 10
)

var errZeroBytes = fmt.Errorf("%w: the line has a zero byte, as in a file that was not written completely, or in UTF-16 without a byte order mark", ErrInvalid)

// numberColumn matches a header whose first column is named "#".
var numberColumn = regexp.MustCompile(`^"?#"?[,;\t]`)

// ReadList streams the CIDs of a CAR file, a UTF-8 list, or a UTF-16 one with a byte order mark.
// A list has one CID per line, in a format of extractCID or under a header that names the
// column "cid"; "#" starts a comment. Empty inline content needs no provider, and is skipped.
// A bad line yields an error that has its number and wraps ErrInvalid. Any other error ends the sequence.
func ReadList(input io.Reader) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		buffered := bufio.NewReaderSize(input, readBufferSize)
		start, err := buffered.Peek(carPeekSize)
		if isCAR(start) {
			readCAR(input, buffered, yield)
			return
		}
		var text io.Reader = buffered
		if err != nil { // Peek has consumed the error
			text = io.MultiReader(bytes.NewReader(start), failedReader{err})
		}
		decoded := transform.NewReader(text, unicode.BOMOverride(transform.Nop))
		reader := lineReader{input: bufio.NewReader(decoded)}
		var header *table
		extract, expectsHeader := extractCID, true
		// A comment may name a CID, unless its line is the whole list.
		firstLine, lineCount := "", 0
		for lineNumber, isLast := 1, false; !isLast; lineNumber++ {
			line, err := reader.readLine()
			if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
				yield(cid.Undef, fmt.Errorf("read line %d: %w", lineNumber, err))
				return
			}
			if strings.Contains(line, "\x00") { // a name or a comment would absorb them
				if !yield(cid.Undef, fmt.Errorf("line %d: %w", lineNumber, errZeroBytes)) {
					return
				}
				continue
			}
			// Concatenated files have a byte order mark at the start of a later line.
			line = strings.TrimPrefix(line, "\ufeff")
			if strings.TrimSpace(line) != "" {
				firstLine, lineCount = cmp.Or(firstLine, line), lineCount+1
			}
			isHeader := expectsHeader && numberColumn.MatchString(line) && parseHeader(line) != nil
			if !isHeader && isComment(line, header) {
				continue
			}
			// A title above the header is a bad line, since it could be the message of a failed command.
			if expectsHeader && len(line) == len("sep=,") && strings.HasPrefix(line, "sep=") {
				continue
			}
			if expectsHeader {
				if header = parseHeader(line); header != nil {
					extract, expectsHeader = header.extractCID, false
					continue
				}
			}
			id := cid.Undef
			text, _, _ := strings.Cut(line, "#")
			if text, err = extract(line, text); err == nil {
				id, err = Parse(text)
			}
			if expectsHeader = expectsHeader && err != nil && lineNumber < maxHeaderLineNumber; errors.Is(err, errEmptyInline) {
				continue
			}
			if err != nil {
				err = fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if !yield(id, err) {
				return
			}
		}
		if lineCount == 1 && hasCIDInComment(firstLine) {
			yield(cid.Undef, errJoinedLines)
		}
	}
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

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
