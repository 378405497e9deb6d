package contentid

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ipfs/go-cid"
)

// "curl -d" removes the line ends of a list, and an unquoted shell variable turns them into spaces.
// The next entries then look like the name, the comment or the query string of the first.

var errJoinedLines = fmt.Errorf("%w: the line has more than one pin or CID, expected one per line; "+
	"line ends are lost by an unquoted shell variable, and by curl -d in place of --data-binary", ErrInvalid)

// The lengths of a CID that endsWithCID recognizes without a delimiter before it.
const minSuffixLength, maxSuffixLength = 32, 160

// commonCID matches the start of a CIDv0, or of a CIDv1 in base32, anywhere in a text.
var commonCID = regexp.MustCompile(`Qm[1-9A-HJ-NP-Za-km-z]{44}|(?i:ba[a-z2-7]{50})`)

// hasSecondEntry reports whether the name in a line of a command's output continues with another such line.
// A name may be a CID, so that alone does not count.
func hasSecondEntry(fields []string) bool {
	separatorCount := 0
	for i := 2; i < len(fields); i++ {
		previous, field := fields[i-1], fields[i]
		if previous == "|" {
			separatorCount++
		}
		startsEntry := slices.ContainsFunc(pinTypes, func(pinType string) bool { return strings.HasPrefix(field, pinType) })
		if (i > 2 && startsEntry || separatorCount > 1 && field == "|") && endsWithCID(previous) || strings.HasSuffix(previous, "added") && containsCID(field) {
			return true
		}
	}
	return false
}

func isCID(text string) bool {
	_, err := cid.Decode(text)
	return err == nil
}

func endsWithCID(text string) bool {
	for length := minSuffixLength; length < min(len(text), maxSuffixLength); length++ {
		if isCID(text[len(text)-length:]) {
			return true
		}
	}
	return len(text) <= MaxTextLength && isCID(text)
}

func containsCID(text string) bool {
	isDelimiter := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	return commonCID.MatchString(text) || slices.ContainsFunc(strings.FieldsFunc(text, isDelimiter), endsWithCID)
}

// hasCIDInComment reports whether line is a plain CID or URL whose comment or query string has another CID.
func hasCIDInComment(line string) bool {
	index := strings.IndexAny(line, "#?")
	if index < 0 {
		return false
	}
	id, err := Parse(strings.Trim(line[:index], cellDelimiters))
	return err == nil && containsCID(strings.ReplaceAll(line[index:], id.String(), " "))
}
