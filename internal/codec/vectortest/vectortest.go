// Package vectortest checks the test vectors in a document.
package vectortest

import (
	"bytes"
	"encoding/hex"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Vectors maps names to values.
type Vectors map[string][]byte

// Read returns the lines "NAME = HEX" of a document. A value may contain spaces
// and continue on indented lines.
func Read(t *testing.T, path string) Vectors {
	t.Helper()
	document, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	vectors := Vectors{}
	for _, match := range regexp.MustCompile(`(?m)^([a-z0-9-]+) += ([0-9a-f ]+(?:\n +[0-9a-f ]+)*)$`).FindAllStringSubmatch(string(document), -1) {
		if vectors[match[1]], err = hex.DecodeString(strings.Join(strings.Fields(match[2]), "")); err != nil {
			t.Fatalf("vector %s: %v", match[1], err)
		}
	}
	return vectors
}

// Check requires that the vectors other than inputNames are exactly computed.
func (v Vectors) Check(t *testing.T, inputNames []string, computed Vectors) {
	t.Helper()
	for name, actual := range computed {
		if expected, exists := v[name]; !exists || !bytes.Equal(actual, expected) {
			t.Errorf("%s = %x, but the document has %x", name, actual, expected)
		}
	}
	for name := range v {
		if _, isComputed := computed[name]; !isComputed && !slices.Contains(inputNames, name) {
			t.Errorf("vector %s is not checked", name)
		}
	}
}
