package wayfern_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestGuaranteesAndKnownIssuesNameExistingTests(t *testing.T) {
	const namePattern = `((?:Test|Fuzz)[A-Z]\w*)`
	declaration, isDeclared, root := regexp.MustCompile(`(?m)^func `+namePattern+`\(`), map[string]bool{}, os.DirFS(".")
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	const guaranteesPath = "docs/guarantee-tests.md"
	for _, path := range append(listKnownIssues(t), guaranteesPath) {
		names := regexp.MustCompile(namePattern).FindAllString(readPage(t, path), -1)
		if path == guaranteesPath && len(names) == 0 {
			t.Fatalf("%s names no test", path)
		}
		for _, name := range names {
			if !isDeclared[name] {
				t.Errorf("%s names %s, which no test file declares", path, name)
			}
		}
	}
}
