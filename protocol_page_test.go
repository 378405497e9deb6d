package wayfern_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEveryMechanismOfTheProtocolPageHasAnInvariantAndAnExample(t *testing.T) {
	page, err := os.ReadFile("docs/protocol.md")
	sections := regexp.MustCompile(`(?m)^##+ `).Split(string(page), -1)[1:]
	if err != nil || len(sections) == 0 {
		t.Fatalf("the page has %d sections, with error %v", len(sections), err)
	}
	for _, section := range sections {
		title, body, _ := strings.Cut(section, "\n")
		if !strings.HasPrefix(title, "Why ") && (!strings.Contains(body, "\n**Invariant.** ") || !strings.Contains(body, "\nFor example, ")) {
			t.Errorf(`the section %q needs paragraphs that start with "**Invariant.**" and "For example,"`, title)
		}
	}
}
