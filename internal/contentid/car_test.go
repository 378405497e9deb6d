package contentid

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multihash"
)

// writeCAR returns a file from go-car's writer, with an inline block and one block of each size.
func writeCAR(t testing.TB, isVersion1 bool, sizes ...int) (content []byte, ids []string) {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "blocks.car"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	writer, err := storage.NewWritable(file, []cid.Cid{cid.MustParse(cidV0)}, car.WriteAsCarV1(isVersion1), car.UseDataPadding(100), car.StoreIdentityCIDs(true))
	if err != nil {
		t.Fatal(err)
	}
	err = writer.Put(t.Context(), newIdentityCID(200).KeyString(), make([]byte, 200))
	for _, size := range sizes {
		// A reader of text would find a CID in the data.
		data := append([]byte("\n"+otherCID+"\n"), make([]byte, size)...)
		hash, _ := multihash.Sum(data, multihash.SHA2_256, -1)
		ids, err = append(ids, cid.NewCidV0(hash).String()), errors.Join(err, writer.Put(t.Context(), cid.NewCidV0(hash).KeyString(), data))
	}
	err = errors.Join(err, writer.Finalize())
	content, readErr := os.ReadFile(file.Name())
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	return content, ids
}

func TestCARFileListsItsBlocks(t *testing.T) {
	for _, isVersion1 := range []bool{true, false} {
		content, expected := writeCAR(t, isVersion1, 0, 300_000, 5, 70_000)
		for name, input := range map[string]io.Reader{"file": bytes.NewReader(content), "slow pipe": iotest.OneByteReader(bytes.NewReader(content))} {
			if ids, errs := readAll(input); len(errs) > 0 || !slices.Equal(ids, expected) {
				t.Errorf("%s with isVersion1=%t: got %v and errors %v, expected %v", name, isVersion1, ids, errs, expected)
			}
		}
	}
}

func TestCutCARFileEndsWithAnErrorThatIsNoBadLine(t *testing.T) {
	for _, isVersion1 := range []bool{true, false} {
		content, expected := writeCAR(t, isVersion1, 1, 90_000)
		silentCount := 0
		for length := carPeekSize; length < len(content); length++ {
			ids, errs := readAll(bytes.NewReader(content[:length]))
			switch {
			case len(ids) == len(expected) && !isVersion1: // only the index is cut
			case len(errs) == 0 && len(ids) < len(expected):
				silentCount++
			case len(errs) != 1 || errors.Is(errs[0], ErrInvalid) || !strings.Contains(errs[0].Error(), "cut off") || len(ids) == len(expected):
				t.Fatalf("%d of %d bytes: got %v and errors %v", length, len(content), ids, errs)
			}
			if length > 2000 && length < len(content)-2000 {
				length += 997
			}
		}
		// CARv1 has no end marker, so a cut before one of its 3 blocks gives a valid file.
		if expectedCount := map[bool]int{true: 3}[isVersion1]; silentCount != expectedCount {
			t.Errorf("%d cuts with isVersion1=%t gave no error, expected %d", silentCount, isVersion1, expectedCount)
		}
	}
}

func FuzzReadCAR(f *testing.F) {
	for _, isVersion1 := range []bool{true, false} {
		content, _ := writeCAR(f, isVersion1, 0, 3)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		ids, errs := readAll(bytes.NewReader(content))
		streamedIDs, streamedErrs := readAll(iotest.HalfReader(bytes.NewReader(content)))
		if !slices.Equal(ids, streamedIDs) || len(errs) != len(streamedErrs) {
			t.Fatalf("a file has %v and errors %v, but a pipe %v and errors %v", ids, errs, streamedIDs, streamedErrs)
		}
		for _, id := range ids {
			if _, err := Parse(id); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestCARFileMayEndWithZeroPadding(t *testing.T) {
	content, expected := writeCAR(t, true, 0, 1, 2)
	for _, size := range []int{1, 36, 100_000} {
		padded := slices.Concat(content, make([]byte, size))
		if ids, errs := readAll(bytes.NewReader(padded)); len(errs) > 0 || !slices.Equal(ids, expected) {
			t.Errorf("with %d zero bytes: got %v and errors %v, expected %v", size, ids, errs, expected)
		}
		if _, errs := readAll(bytes.NewReader(append(padded, 1))); len(errs) != 1 || errors.Is(errs[0], ErrInvalid) {
			t.Errorf("with data after %d zero bytes: got errors %v, expected one that ends the list", size, errs)
		}
	}
}

func TestCARFileWithAZeroFilledTailEndsWithAnError(t *testing.T) {
	for _, isVersion1 := range []bool{true, false} {
		content, expected := writeCAR(t, isVersion1, 1, 90_000, 2, 3)
		// Each cut is within the data of a block: one that is read, and one that a file skips with a seek.
		for offset, cutCount := 0, 0; cutCount < 2; cutCount++ {
			offset += bytes.Index(content[offset:], []byte(otherCID)) + 1
			filled := slices.Concat(content[:offset], make([]byte, len(content)-offset))
			for name, input := range map[string]io.Reader{"file": bytes.NewReader(filled), "pipe": iotest.HalfReader(bytes.NewReader(filled))} {
				if ids, errs := readAll(input); len(errs) != 1 || !strings.Contains(errs[0].Error(), "not written completely") {
					t.Errorf("%s with isVersion1=%t and zeros from byte %d: got %d of %d ids and errors %v, expected one error", name, isVersion1, offset, len(ids), len(expected), errs)
				}
			}
		}
	}
}

func TestPaddingMayFollowALargeBlock(t *testing.T) {
	content, expected := writeCAR(t, true, 1, 300_000)
	padded := slices.Concat(content, make([]byte, 50_000))
	for name, input := range map[string]io.Reader{"file": bytes.NewReader(padded), "pipe": iotest.HalfReader(bytes.NewReader(padded))} {
		if ids, errs := readAll(input); len(errs) > 0 || !slices.Equal(ids, expected) {
			t.Errorf("%s: got %v and errors %v, expected %v", name, ids, errs, expected)
		}
	}
}
