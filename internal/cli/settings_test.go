package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

// initIsolatedServer returns the data directory of a server whose coordinator never answers.
func initIsolatedServer(t *testing.T) string {
	t.Helper()
	networkFile := filepath.Join(t.TempDir(), config.NetworkFileName)
	if err := config.SaveNetwork(networkFile, nodetest.NewSilentConfig(t)); err != nil {
		t.Fatal(err)
	}
	directory, _ := initServer(t, networkFile)
	return directory
}

func TestFlagsOverrideVariablesWhichOverrideTheFile(t *testing.T) {
	t.Setenv("WAYFERN_DATA_DIR", initIsolatedServer(t))
	expectRun(t, 0, "listen = '127.0.0.1:0'", "config")
	t.Setenv("WAYFERN_LISTEN", "[::1]:1")
	expectRun(t, 0, "listen = '[::1]:1'", "config")
	expectRun(t, 0, "listen = '127.0.0.1:2'", "config", "--listen=127.0.0.1:2")
	expectRun(t, 0, "['/dns/a/tcp/1', '/dns/b/tcp/2']", "config", "--provider-address=/dns/a/tcp/1", "--provider-address=/dns/b/tcp/2")
	expectRun(t, 0, "start_held = true", "config", "--network")
	expectRun(t, cli.ExitUsage, `--max-entries is "many"`, "serve", "--max-entries=many")
	t.Setenv("WAYFERN_LISTNE", "x")
	expectRun(t, 0, "variable=WAYFERN_LISTNE", "config")
	t.Setenv("WAYFERN_API", "ftp://")
	expectRun(t, cli.ExitUsage, `API URL "ftp://"`, "status")
}

func TestKeyFileThatOthersCanReadIsReported(t *testing.T) {
	directory := initIsolatedServer(t)
	if result := runWithInput(t.Context(), strings.NewReader(""), "config", "--data-dir", directory); result.exitCode != 0 || result.stderr != "" {
		t.Errorf("config = %+v, expected no warning for a new directory", result)
	}
	keyPath := filepath.Join(directory, config.KeyFileName)
	if err := os.Chmod(keyPath, 0o640); err != nil {
		t.Fatal(err)
	}
	var event struct{ Level, Detail string }
	log := runWithInput(t.Context(), strings.NewReader(""), "config", "--data-dir", directory, "--log-format=json").stderr
	if err := json.Unmarshal([]byte(log), &event); err != nil || event.Level != "WARN" || !strings.HasPrefix(event.Detail, keyPath+" had mode 0640") {
		t.Errorf("the log is %q (%v), expected one JSON warning about the key file", log, err)
	}
}

func TestShellCompletionOffersCommandsAndValues(t *testing.T) {
	expectRun(t, 0, "__start_wayfern", "completion", "bash")
	expectRun(t, 0, "step-back", "__complete", "migration", "st")
	expectRun(t, 0, "text\njson\n", "__complete", "serve", "--log-format", "")
}

func TestInitImportsAnIdentity(t *testing.T) {
	source := t.TempDir()
	id := expectRun(t, 0, "", "init", "--role=operator", "--data-dir", source)
	expectRun(t, 0, id, "init", "--role=client", "--data-dir", t.TempDir(), "--identity", filepath.Join(source, config.KeyFileName))
	expectRun(t, cli.ExitUsage, "list.txt", "init", "--role=client", "--data-dir", t.TempDir(), "--identity", writeFile(t, "text"))
}

func TestRequiredTokenComesFromItsFile(t *testing.T) {
	t.Parallel()
	directory := initIsolatedServer(t)
	api := "--api=" + startProcess(t, directory, "--api-token-required").apiURL
	expectRun(t, cli.ExitError, "token", "unprovide", api, cidV0)
	expectRun(t, 0, `"not_provided":1`, "unprovide", api, "--json", "--api-token-file", filepath.Join(directory, config.TokenFileName), cidV0)
}

func TestServerCanBeConfiguredForIPv6AndPortForwarding(t *testing.T) {
	directory := "--data-dir=" + initIsolatedServer(t)
	expectRun(t, 0, "advertise = '[2001:db8::1]:4100'", "config", directory, "--listen=[::]:4100", "--advertise=[2001:db8::1]:4100", "--api=[::1]:4180")
	expectRun(t, 0, "advertise = '192.0.2.1:14100'", "config", directory, "--listen=10.0.0.2:4100", "--advertise=192.0.2.1:14100")
	expectRun(t, cli.ExitUsage, "set advertise", "config", directory, "--listen=[::]:4100")
	expectRun(t, 0, "role = 'client'", "config", directory, "--listen=[::]:0", "--role=client")
}
