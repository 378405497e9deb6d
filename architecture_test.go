package wayfern_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const internalImportPrefix = `"github.com/wayfern/wayfern/internal/`

// readLayers returns the number of the list item in docs/architecture.md that first names each package.
func readLayers(t *testing.T) map[string]int {
	layers, namePattern := map[string]int{}, regexp.MustCompile("`([\\w/]+)`")
	for _, item := range regexp.MustCompile(`(?m)^(\d)\. (.*)$`).FindAllStringSubmatch(readPage(t, "docs/architecture.md"), -1) {
		for _, name := range namePattern.FindAllStringSubmatch(item[2], -1) {
			if layers[name[1]] == 0 {
				layers[name[1]], _ = strconv.Atoi(item[1])
			}
		}
	}
	return layers
}

// findLayer returns that of packagePath or of its closest listed parent, or 0.
func findLayer(layers map[string]int, packagePath string) int {
	for packagePath != "." && layers[packagePath] == 0 {
		packagePath = path.Dir(packagePath)
	}
	return layers[packagePath]
}

func TestImportsPointDownTheListOfPackages(t *testing.T) {
	layers, checkedCount := readLayers(t), 0
	err := filepath.WalkDir("internal", func(filePath string, _ fs.DirEntry, err error) error {
		importer := strings.TrimPrefix(filepath.Dir(filePath), "internal/")
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") || strings.HasSuffix(importer, "test") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, isInternal := strings.CutPrefix(strings.TrimSuffix(spec.Path.Value, `"`), internalImportPrefix)
			if importedLayer, importerLayer := findLayer(layers, imported), findLayer(layers, importer); isInternal && importedLayer != 0 {
				checkedCount++
				if importedLayer < importerLayer {
					t.Errorf("%s, of layer %d, imports %s, of layer %d", filePath, importerLayer, imported, importedLayer)
				}
			}
		}
		return nil
	})
	if err != nil || checkedCount == 0 {
		t.Fatalf("%d imports were checked, with error %v", checkedCount, err)
	}
}
