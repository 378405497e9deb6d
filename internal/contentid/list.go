package contentid

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/ipfs/go-cid"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadList streams the CIDs of a UTF-8 list, or a UTF-16 one with a byte order
// mark. It has one CID per line; "#" starts a comment. A bad line yields an error
// that has its number and wraps ErrInvalid. Any other error ends the sequence.
func ReadList(input io.Reader) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
		reader := bufio.NewReaderSize(decoded, 1<<16)
		for lineNumber, isLast := 1, false; !isLast; lineNumber++ {
			line, err := readLine(reader)
			if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
				yield(cid.Undef, fmt.Errorf("read line %d: %w", lineNumber, err))
				return
			}
			// Concatenated files have a byte order mark at the start of a later line.
			text, _, _ := strings.Cut(strings.TrimPrefix(line, "\ufeff"), "#")
			if strings.TrimSpace(text) == "" {
				continue
			}
			id, err := Parse(text)
			if err != nil {
				err = fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

// readLine returns the next line, cut to the size of the reader's buffer.
func readLine(reader *bufio.Reader) (string, error) {
	data, err := reader.ReadSlice('\n')
	line := string(data)
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = reader.ReadSlice('\n')
	}
	return line, err
}
