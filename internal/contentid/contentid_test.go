package contentid

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"
)

const (
	cidV0 = "QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR"
	// cidV1 has the multihash of cidV0.
	cidV1    = "bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi"
	otherCID = "bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku"
)

func newIdentityCID(digestLength int) cid.Cid {
	encoded, _ := multihash.Encode(make([]byte, digestLength), multihash.IDENTITY)
	return cid.NewCidV1(cid.Raw, encoded)
}

func TestEverySpellingHasTheSameMultihash(t *testing.T) {
	id := cid.MustParse(cidV1)
	spellings := []string{cidV0, strings.ToUpper(cidV1), " \t" + cidV0 + "\u00a0\r", "/ipfs/" + cidV0, "ipfs://" + cidV1 + "/", "IPFS://" + strings.ToUpper(cidV1)}
	for encoding := range multibase.EncodingToStr {
		if encoding != multibase.Identity {
			text, _ := id.StringOfBase(encoding)
			spellings = append(spellings, text)
		}
	}
	for _, text := range spellings {
		if parsed, err := Parse(text); err != nil || !bytes.Equal(parsed.Hash(), id.Hash()) {
			t.Errorf("Parse(%q) = %v, %v, expected the multihash of %s", text, parsed, err, id)
		}
	}
}

func TestParseNamesTheDefect(t *testing.T) {
	for text, expected := range map[string]string{
		"":                           "too short",
		cidV1[:50]:                   `"` + cidV1[:50] + `"`,
		"/ipfs/" + cidV0 + "/a.txt":  "a path names other content",
		newIdentityCID(0).String():   "empty digest",
		newIdentityCID(158).String(): "has 161 bytes",
		strings.Repeat("z", 3000):    "longer than 2048 bytes",
	} {
		if _, err := Parse(text); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.80q) = %v, expected ErrInvalid with %q", text, err, expected)
		}
	}
	longest, _ := newIdentityCID(157).StringOfBase(multibase.Base2)
	if _, err := Parse(longest); err != nil {
		t.Errorf("the longest valid CID is refused: %v", err)
	}
}

func readAll(input io.Reader) (ids []string, errs []error) {
	for id, err := range ReadList(input) {
		if err != nil {
			errs = append(errs, err)
		} else {
			ids = append(ids, id.String())
		}
	}
	return ids, errs
}

func TestListVariantsEqualTheCleanList(t *testing.T) {
	windows := cidV1 + "\r\n" + otherCID + "\r\n"
	littleEndian, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	bigEndian, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(windows)
	for name, list := range map[string]string{
		"no final newline":  cidV1 + "\n" + otherCID,
		"CR":                "# list\r" + cidV1 + "\r" + otherCID + "\r",
		"BOM and CRLF":      "\ufeff" + windows,
		"concatenated":      "\ufeff" + cidV1 + "\n\ufeff" + otherCID,
		"one CSV column":    `"` + cidV1 + "\",\n,\n" + otherCID + ";\n",
		"empty inline file": cidV1 + " recursive\nbafkqaaa recursive\n" + otherCID,
		"ipfs-cluster-ctl":  cidV1 + " | photos | PIN | Repl. Factor: -1\n" + otherCID + " |  | PIN",
		"ipfs add":          "added " + cidV1 + " my photo.jpg\nadded " + otherCID,
		"RPC API":           `{"Ref":"` + cidV1 + `","Err":""}` + "\n" + `{"Name": "#1", "Hash": "` + otherCID + `"}`,
		"CSV with a header": "name,CID\n\"a, #1\"," + cidV1 + "\n" + cidV0 + "," + otherCID,
		"Excel's separator": "sep=;\r\nname;cid\r\na;" + cidV1 + "\r\nb;" + otherCID,
		"TSV with a header": "cid\tsize\n" + cidV1 + "\t1\n" + otherCID + "\t",
		"gateway URLs":      "https://gateway.ipfs.example/ipfs/" + cidV1 + "/?download=true\nhttp://" + otherCID + ".ipfs.localhost:8080/",
		"file names":        "ipfs://" + cidV1 + "?filename=a/b.txt\n/ipfs/" + otherCID + "?filename=c",
		"UTF-16LE":          littleEndian,
		"UTF-16BE":          bigEndian,
		"comments":          "# caf\xe9\n\n  " + cidV1 + " # first\n \n#" + strings.Repeat("x", 1<<18) + "\n\t" + otherCID + "\n\n",
	} {
		if ids, errs := readAll(strings.NewReader(list)); len(errs) > 0 || !slices.Equal(ids, []string{cidV1, otherCID}) {
			t.Errorf("%s: got %v and errors %v", name, ids, errs)
		}
	}
}

func TestListContinuesAfterBadLines(t *testing.T) {
	ids, errs := readAll(strings.NewReader("# list\r\nnonsense\r" + cidV1 + "\n" + strings.Repeat("b", 1<<18) + "\n" + otherCID))
	if !slices.Equal(ids, []string{cidV1, otherCID}) || len(errs) != 2 {
		t.Fatalf("got %v and errors %v, expected two of each", ids, errs)
	}
	for i, expected := range []string{"line 2: ", "line 4: "} {
		if !errors.Is(errs[i], ErrInvalid) || !strings.HasPrefix(errs[i].Error(), expected) {
			t.Errorf("error = %v, expected ErrInvalid with prefix %q", errs[i], expected)
		}
	}
}

func TestTitleAboveAHeaderIsOneBadLine(t *testing.T) {
	if ids, errs := readAll(strings.NewReader("My pins\n\nname,cid\na," + cidV1)); !slices.Equal(ids, []string{cidV1}) || len(errs) != 1 {
		t.Errorf("got %v and errors %v, expected the row and one bad line", ids, errs)
	}
}

func TestLinesThatOnlyMentionACIDAreBad(t *testing.T) {
	for _, list := range []string{
		"Error: cannot fetch " + cidV1, "removed " + cidV1, `{"Ref":"` + cidV1 + `","Err":"timeout"}`, `{"Ref":"` + cidV1 + `"}{"Ref":"` + otherCID + `"}`,
		"https://example.com/ipfs/" + cidV1 + "/a.txt", "https://" + cidV1 + ".ipfs.example.com/ipfs/" + otherCID, "name,cid\n" + cidV1,
	} {
		if ids, errs := readAll(strings.NewReader(list)); len(ids) > 0 || len(errs) != 1 || !errors.Is(errs[0], ErrInvalid) {
			t.Errorf("%q: got %v and errors %v, expected one bad line", list, ids, errs)
		}
	}
}

func TestListEndsAtAReadError(t *testing.T) {
	ids, errs := readAll(io.MultiReader(strings.NewReader(cidV1+"\n"+otherCID), iotest.ErrReader(io.ErrClosedPipe)))
	if len(ids) != 1 || len(errs) != 1 || !errors.Is(errs[0], io.ErrClosedPipe) {
		t.Errorf("got %v and errors %v, expected only the complete line and the read error", ids, errs)
	}
}
