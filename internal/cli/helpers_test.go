package cli_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/cli/migrationcli"
)

const (
	cidV0 = "QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR"
	// cidV1 has the multihash of cidV0.
	cidV1    = "bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi"
	otherCID = "bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku"
)

// mainVariable makes the test binary run as the command itself.
const mainVariable = "WAYFERN_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		cli.Main(migrationcli.NewProgram())
	}
	os.Exit(m.Run())
}

type output struct {
	exitCode       int
	stdout, stderr string
}

func runWithInput(ctx context.Context, input io.Reader, arguments ...string) output {
	var stdout, stderr strings.Builder
	root := cli.NewRootCommand(migrationcli.NewProgram())
	root.SetArgs(append([]string{}, arguments...))
	root.SetIn(input)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	exitCode := cli.Execute(ctx, root)
	return output{exitCode, stdout.String(), stderr.String()}
}

// expectRun runs a command, and checks its exit code and that it prints text on
// either stream. It returns the standard output, trimmed.
func expectRun(t *testing.T, exitCode int, text string, arguments ...string) string {
	t.Helper()
	result := runWithInput(t.Context(), strings.NewReader(""), arguments...)
	if result.exitCode != exitCode || !strings.Contains(result.stdout+result.stderr, text) {
		t.Errorf("%q = %+v, expected exit code %d and %q", arguments, result, exitCode, text)
	}
	return strings.TrimSpace(result.stdout)
}

// startMockAPI answers every request with the JSON of what respond returns.
func startMockAPI(t *testing.T, respond func(*http.Request) any) (apiFlag string) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(respond(r))
	}))
	t.Cleanup(server.Close)
	return "--api=" + server.URL
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "list.txt")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
