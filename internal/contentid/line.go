package contentid

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// cellDelimiters surround a CID in a spreadsheet's export of one column, or in the output of jq.
const cellDelimiters = "\",; \t"

var pinTypes = []string{"recursive", "direct", "indirect"}

// extractCID returns the CID in text, which is line without its comment. It knows
// each format, because any other line with a CID may be the message of a failed command.
func extractCID(line, text string) (string, error) {
	fields, index := strings.Fields(text), 0
	switch {
	case len(fields) == 0:
		return line, nil
	case len(fields) > 1 && slices.Contains(pinTypes, fields[1]): // ipfs pin ls
	case len(fields) > 1 && fields[1] == "|": // ipfs-cluster-ctl pin ls
	case len(fields) > 1 && fields[0] == "added": // ipfs add
		index = 1
	case strings.HasPrefix(fields[0], "{"): // Kubo's RPC API
		var value struct{ Ref, Cid, Hash, Err string }
		if json.Unmarshal([]byte(line), &value) != nil || value.Err != "" || value.Ref+value.Cid+value.Hash == "" {
			return "", fmt.Errorf("%w %.120q: expected one JSON object with a CID in Ref, Cid or Hash, and without Err", ErrInvalid, line)
		}
		return cmp.Or(value.Ref, value.Cid, value.Hash), nil
	default:
		return cmp.Or(strings.Trim(text, cellDelimiters), line), nil
	}
	if hasSecondEntry(strings.Fields(line)) {
		return "", errJoinedLines
	}
	return fields[index], nil
}

// isComment reports whether line is blank or a comment. header is nil unless the list is a table.
// A cell may start with "#" too, so a line that may be a row with a CID is none.
func isComment(line string, header *table) bool {
	text, comment, _ := strings.Cut(line, "#")
	switch {
	case strings.TrimSpace(strings.Trim(text, cellDelimiters)) != "":
		return false
	case header == nil && strings.TrimSpace(text) == "":
		return true
	case header == nil:
		return !containsCID(comment)
	}
	cells := splitRow(line, header.delimiter)
	if header.cidIndex == 0 && strings.HasPrefix(line, "#") || len(cells) < 2 {
		return true
	}
	hasCIDCell := len(cells) == header.columnCount && strings.TrimSpace(cells[header.cidIndex]) != "" && !strings.HasPrefix(line, "# ")
	return !hasCIDCell && !slices.ContainsFunc(cells[1:], containsCID)
}

// table is the layout of a CSV or TSV list.
type table struct {
	delimiter             rune
	columnCount, cidIndex int
}

// parseHeader returns nil unless line has a column named "cid".
func parseHeader(line string) *table {
	for _, delimiter := range ",;\t" {
		cells := splitRow(line, delimiter)
		if index := slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), "cid") }); index >= 0 {
			return &table{delimiter: delimiter, columnCount: len(cells), cidIndex: index}
		}
	}
	return nil
}

func (t *table) extractCID(line, _ string) (string, error) {
	// Neither guess is safe: --replace withdraws a skipped row, and unprovide one that is read.
	if strings.HasPrefix(strings.TrimLeft(line, " "), "#") {
		return "", fmt.Errorf(`%w: the row starts with "#", so it may be a comment; quote its first cell, or delete the row`, ErrInvalid)
	}
	cells := splitRow(line, t.delimiter)
	if len(cells) != t.columnCount {
		return "", fmt.Errorf("%w: the row has %d cells, expected the %d of the header", ErrInvalid, len(cells), t.columnCount)
	}
	return cells[t.cidIndex], nil
}

func splitRow(line string, delimiter rune) []string {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes = delimiter, true
	cells, _ := reader.Read() // none after an error
	return cells
}
