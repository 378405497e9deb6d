package wayfern_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readReadmeSection(t *testing.T, heading string) string {
	t.Helper()
	_, section, isFound := strings.Cut(readPage(t, "README.md"), "\n## "+heading+"\n")
	if !isFound {
		t.Fatalf("README.md has no section %q", heading)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

// listKnownIssues returns the paths of the bug entries that the README's known issues link.
func listKnownIssues(t *testing.T) []string {
	t.Helper()
	return regexp.MustCompile(`journal/bug-\d+-[^)#]*`).FindAllString(readReadmeSection(t, "Known issues"), -1)
}

func TestReadmeHasAtMostTenLimits(t *testing.T) {
	if count := strings.Count(readReadmeSection(t, "Limits"), "\n- "); count == 0 || count > 10 {
		t.Errorf("the README has %d limits; expected 1 to 10", count)
	}
}

func TestKnownIssuesAreTheBugsThatAreNotFixed(t *testing.T) {
	paths, err := filepath.Glob("journal/bug-*.md")
	if err != nil || len(paths) == 0 {
		t.Fatalf("the journal has %d bugs, with error %v", len(paths), err)
	}
	closedState, knownIssues := regexp.MustCompile(`(?m)^State: (fixed|closed.*)$`), listKnownIssues(t)
	for _, path := range paths {
		isOpen, isListed := !closedState.MatchString(readPage(t, path)), slices.Contains(knownIssues, path)
		if isOpen != isListed {
			t.Errorf("%s: open by its State line: %t, but linked from the README's known issues: %t", path, isOpen, isListed)
		}
	}
}

func TestKnownIssuesListEveryBugWhoseTestIsExpectedToFail(t *testing.T) {
	marker, root := regexp.MustCompile(`knownbug\.\w+Failure\([\w.]+, (\d+),`), os.DirFS(".")
	section := readReadmeSection(t, "Known issues")
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range marker.FindAllStringSubmatch(string(source), -1) {
			if !strings.Contains(section, "(journal/bug-"+match[1]+"-") {
				t.Errorf("%s expects bug %s to fail, which the README's known issues do not link", path, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
