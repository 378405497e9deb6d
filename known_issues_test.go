package wayfern_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestReadmeHasAtMostTenLimitsAndLinksTheKnownIssues(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	_, limits, _ := strings.Cut(string(readme), "\n## Limits\n")
	limits, _, _ = strings.Cut(limits, "\n## ")
	if count := strings.Count(limits, "\n- "); err != nil || count == 0 || count > 10 || !strings.Contains(limits, "(docs/known-issues.md)") {
		t.Errorf("the README has %d limits, with error %v; expected 1 to 10, and a link to docs/known-issues.md", count, err)
	}
}

func TestKnownIssuesListEveryBugWhoseTestIsExpectedToFail(t *testing.T) {
	marker, root := regexp.MustCompile(`knownbug\.\w+Failure\(\w+, (\d+),`), os.DirFS(".")
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	err = fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range marker.FindAllStringSubmatch(string(source), -1) {
			if !strings.Contains(string(page), "(../journal/bug-"+match[1]+"-") {
				t.Errorf("%s expects bug %s to fail, which docs/known-issues.md does not link", path, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
