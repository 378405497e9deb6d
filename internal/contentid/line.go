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

// extractCID returns the CID in text, which is line without its comment. It knows
// each format, because any other line with a CID may be the message of a failed command.
func extractCID(line, text string) (string, error) {
	switch fields := strings.Fields(text); {
	case len(fields) > 1 && isPinType(fields[1]): // ipfs pin ls
		if hasSecondPin(strings.Fields(line)) {
			return "", fmt.Errorf("%w: the line has more than one pin, expected one per line", ErrInvalid)
		}
		return fields[0], nil
	case len(fields) > 1 && fields[1] == "|": // ipfs-cluster-ctl pin ls
		return fields[0], nil
	case len(fields) > 1 && fields[0] == "added": // ipfs add
		return fields[1], nil
	case strings.HasPrefix(fields[0], "{"): // Kubo's RPC API
		var value struct{ Ref, Cid, Hash, Err string }
		if json.Unmarshal([]byte(line), &value) != nil || value.Err != "" || value.Ref+value.Cid+value.Hash == "" {
			return "", fmt.Errorf("%w %.120q: expected one JSON object with a CID in Ref, Cid or Hash, and without Err", ErrInvalid, line)
		}
		return cmp.Or(value.Ref, value.Cid, value.Hash), nil
	}
	return strings.Trim(text, cellDelimiters), nil
}

func isPinType(field string) bool {
	return slices.Contains([]string{"recursive", "direct", "indirect"}, field)
}

func hasSecondPin(fields []string) bool {
	for i := 3; i < len(fields); i++ {
		if !isPinType(fields[i]) {
			continue
		}
		if _, err := Parse(fields[i-1]); err == nil {
			return true
		}
	}
	return false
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
