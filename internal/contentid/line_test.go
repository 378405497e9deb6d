package contentid

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
)

func TestRowThatStartsWithANumberSignIsNeverSkippedSilently(t *testing.T) {
	for list, expected := range map[string]struct{ idCount, errorCount int }{
		"name,cid\n\"#1\"," + cidV1:                     {1, 0},
		"size,name,cid\n,#1," + cidV1:                   {1, 0},
		"size\tname\tcid\n\t#1\t" + cidV1:               {1, 0},
		"#,name,cid\n1,a," + cidV1:                      {1, 0},
		"name,cid\n#1," + cidV1:                         {0, 1},
		"name,cid\n#1,nonsense":                         {0, 1},
		"name,cid\n\"#1\",nonsense":                     {0, 1},
		"name,cid\n# old," + cidV1:                      {0, 1},
		"\"#1\"," + cidV1:                               {0, 1},
		"name,cid\n# a comment, with a comma\n,\n":      {0, 0},
		"cid,name\n#" + cidV1 + ",old":                  {0, 0},
		"\"# a comment, exported\"\n# " + cidV1 + "\n#": {0, 0},
	} {
		if ids, errs := readAll(strings.NewReader(list)); len(ids) != expected.idCount || len(errs) != expected.errorCount {
			t.Errorf("%q: got %v and errors %v, expected %+v", list, ids, errs, expected)
		}
	}
}

func TestListWithoutItsLineEndsHasABadLine(t *testing.T) {
	base36, _ := cid.MustParse(otherCID).StringOfBase(multibase.Base36)
	for _, format := range []string{
		"%s", "%s recursive", "%s recursive photo", "%s direct #1", "%s indirect through " + cidV0, "added %s", "added %s photos/1.jpg", "added %s #1.jpg",
		"%s | photo | PIN | Repl. Factor: -1 | Exp: inf", "%s |  | PIN", "%s # photo", "https://ipfs.example/ipfs/%s?filename=a.jpg", `{"Ref":"%s"}`,
	} {
		for _, second := range []string{otherCID, base36} {
			lines := []string{fmt.Sprintf(format, cidV1), fmt.Sprintf(format, second)}
			if ids, errs := readAll(strings.NewReader(strings.Join(lines, "\n"))); len(ids) != 2 || len(errs) > 0 {
				t.Errorf("%q: got %v and errors %v, expected 2 ids", lines, ids, errs)
			}
			for _, list := range []string{strings.Join(lines, ""), strings.Join(lines, " ") + "\n"} {
				if _, errs := readAll(strings.NewReader(list)); len(errs) == 0 || !errors.Is(errs[0], ErrInvalid) {
					t.Errorf("%q: got errors %v, expected a bad line", list, errs)
				}
			}
		}
	}
}

func TestNameOrCommentMayBeACID(t *testing.T) {
	for _, list := range []string{
		"added " + cidV1 + " " + otherCID + ".car", cidV1 + " recursive " + otherCID, cidV1 + " indirect through " + otherCID,
		cidV1 + " | " + otherCID + " | PIN | Allocations: [" + cidV0 + "] | Recursive", "ipfs://" + cidV1 + "?filename=" + cidV1, "# pins\n" + cidV1 + " # replaces " + otherCID,
	} {
		if ids, errs := readAll(strings.NewReader(list)); !slices.Equal(ids, []string{cidV1}) || len(errs) > 0 {
			t.Errorf("%q: got %v and errors %v, expected only %s", list, ids, errs, cidV1)
		}
	}
}

func TestListWithAZeroFilledHoleHasABadLine(t *testing.T) {
	for _, start := range []string{"added " + otherCID + " pho", "# comm"} {
		_, errs := readAll(strings.NewReader(start + strings.Repeat("\x00", 4096) + "to.jpg\n" + cidV0 + "\n"))
		if len(errs) != 1 || !errors.Is(errs[0], errZeroBytes) {
			t.Errorf("zeros after %q: got errors %v, expected one that names them", start, errs)
		}
	}
}

func TestListWithAZeroFilledTailHasABadLine(t *testing.T) {
	for _, lastLine := range []string{"added " + otherCID + " pho", otherCID + " recursive si", "# comm", ""} {
		_, errs := readAll(strings.NewReader(cidV0 + "\n" + lastLine + strings.Repeat("\x00", 100)))
		if len(errs) != 1 || !errors.Is(errs[0], errZeroBytes) {
			t.Errorf("zeros after %q: got errors %v, expected one that names them", lastLine, errs)
		}
	}
}
