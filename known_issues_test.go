package wayfern_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestReadmeListsEveryBugWhoseTestIsExpectedToFail(t *testing.T) {
	marker, root := regexp.MustCompile(`knownbug\.\w+Failure\(\w+, (\d+),`), os.DirFS(".")
	readme, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	err = fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range marker.FindAllStringSubmatch(string(source), -1) {
			if !strings.Contains(string(readme), "(journal/bug-"+match[1]+"-") {
				t.Errorf("%s expects bug %s to fail, which the README's known issues do not link", path, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
