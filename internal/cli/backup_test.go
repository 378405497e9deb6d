package cli_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/backup/backuptest"
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/cli/migrationcli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

const contentAddress = "/dns/example.com/tcp/443/https"

// readRestoreRunbook returns the two scripts of the manual: the backup, and the restore on a new disk.
func readRestoreRunbook(t *testing.T) (backupScript, restoreScript string) {
	t.Helper()
	page, err := os.ReadFile("../../docs/cli.md")
	storetest.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n### Backups\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(blocks) != 2 {
		t.Fatalf("the runbook has %d scripts, expected 2", len(blocks))
	}
	return blocks[0][1], blocks[1][1]
}

// runScript runs script in workDirectory, with the test binary as wayfern.
func runScript(t *testing.T, script, workDirectory string, environment ...string) {
	t.Helper()
	executable, err := os.Executable()
	storetest.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), "sh", "-ec", `wayfern() { "$0" "$@"; }; `+script, executable)
	command.Dir, command.Env = workDirectory, append(append(os.Environ(), mainVariable+"=1"), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s failed with %v: %s", script, err, output)
	}
}

func stopProcess(t *testing.T, p *process) {
	t.Helper()
	p.sendSignal(t, os.Interrupt)
	p.expectExit(t, 0)
}

func TestRunbookRestoresAProviderOnANewDisk(t *testing.T) {
	t.Parallel()
	backupScript, restoreScript := readRestoreRunbook(t)
	network := nodetest.StartForTest(t)
	settingFlags := []string{"--role=client", "--listen=127.0.0.1:0", "--api=127.0.0.1:0"}
	for _, isSettingsFileLost := range []bool{false, true} {
		oldHome, newHome, workDirectory := t.TempDir(), t.TempDir(), t.TempDir()
		oldDirectory, newDirectory := filepath.Join(oldHome, ".wayfern"), filepath.Join(newHome, ".wayfern")
		id := expectRun(t, 0, "", append([]string{"init", "--data-dir", oldDirectory, "--network", network.File, "--provider-address", contentAddress}, settingFlags...)...)
		provider, content := startProcess(t, oldDirectory), nodetest.NewCID(id).String()
		provider.waitUntilReady(t)
		expectRun(t, 0, "stored 1", "provide", "--api", provider.apiURL, "--timeout=5m", "--group=pin", content)
		for range 2 {
			runScript(t, backupScript, workDirectory, "HOME="+oldHome, "WAYFERN_API_URL="+provider.apiURL)
		}
		stopProcess(t, provider)
		storetest.RequireNoError(t, os.RemoveAll(oldDirectory))
		if isSettingsFileLost {
			storetest.RequireNoError(t, os.Remove(filepath.Join(workDirectory, "saved", config.PeerFileName)))
		}
		runScript(t, restoreScript, workDirectory, "HOME="+newHome)
		if isSettingsFileLost {
			expectRun(t, 0, id, append([]string{"init", "--data-dir", newDirectory}, settingFlags...)...)
		}
		provider = startProcess(t, newDirectory)
		provider.waitUntilReady(t)
		api, added := "--api="+provider.apiURL, nodetest.NewCID(id+" added").String()
		expectRun(t, 0, "1 pin", "provide", "groups", api)
		expectRun(t, 0, "stored 2", "provide", api, "--timeout=5m", content, added)
		for _, provided := range []string{content, added} {
			expectRun(t, 0, `"providers":[{"id":"`+id+`","addrs":["`+contentAddress+`"]`, "find", api, "--json", "--timeout=1m", provided)
		}
		stopProcess(t, provider)
	}
}

func TestRestoreJudgesABackupByTheLifetimeOfItsTime(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	directory, _ := initServer(t, network.File)
	provider, path := startProcess(t, directory, "--role=client"), filepath.Join(t.TempDir(), "backup")
	provider.waitUntilReady(t)
	api := "--api=" + provider.apiURL
	expectRun(t, 0, "stored 2", "provide", api, "--timeout=5m", cidV0, otherCID)
	expectRun(t, 0, "", "provide", "backup", api, path)
	expectRun(t, 0, "withdrawn 1", "unprovide", api, otherCID)
	for deadline := time.Now().Add(nodetest.ReadyTimeout); time.Now().Before(deadline) && strings.Contains(expectRun(t, 0, "", "provide", "status", api), "pending withdrawals"); {
		time.Sleep(50 * time.Millisecond)
	}
	stopProcess(t, provider)
	catalogPath := filepath.Join(directory, "catalog")
	storetest.RequireNoError(t, os.RemoveAll(catalogPath))
	// The network's lifetime of an hour has been raised from a minute.
	backuptest.EditFileHeader(t, path, func(header *backup.Header) {
		if header.RecordLifetime != network.Config.RecordLifetime {
			t.Errorf("the backup has the lifetime %s, expected %s", header.RecordLifetime, network.Config.RecordLifetime)
		}
		header.Time, header.RecordLifetime = header.GetTime().Add(-2*time.Minute).UnixMilli(), time.Minute
	})

	closedOutput, err := os.Create(filepath.Join(t.TempDir(), "output"))
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, closedOutput.Close())
	root := cli.NewRootCommand(migrationcli.NewProgram())
	root.SetArgs([]string{"provide", "restore", "--data-dir", directory, path})
	root.SetOut(closedOutput)
	root.SetErr(closedOutput)
	exitCode := cli.Execute(t.Context(), root)
	if _, err := os.Stat(catalogPath); exitCode == 0 || err == nil {
		t.Fatalf("a restore that cannot print the omitted id exited %d, and Stat of the catalog returned %v; expected a failure and no catalog", exitCode, err)
	}
	expectRun(t, 0, "restored 1 ids", "provide", "restore", "--data-dir", directory, path)
}

func TestBackupKeepsAFileWithIDsAndRemovesAbandonedOnes(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	provider, backups := startProcess(t, directory, "--role=client"), t.TempDir()
	provider.waitUntilReady(t)
	api, path := "--api="+provider.apiURL, filepath.Join(backups, "a*.backup")
	for _, name := range []string{".a*.backup.1.tmp", ".a*.backup.2.tmp", ".ab.backup.3.tmp"} {
		storetest.RequireNoError(t, os.WriteFile(filepath.Join(backups, name), nil, 0o600))
	}
	running := flock.New(filepath.Join(backups, ".a*.backup.2.tmp"))
	storetest.RequireNoError(t, running.Lock())
	defer running.Close()
	for range 2 {
		expectRun(t, 0, "", "provide", "backup", api, path)
	}
	expectRun(t, 0, "stored 1", "provide", api, "--timeout=5m", cidV0)
	expectRun(t, 0, "", "provide", "backup", api, path)
	expectRun(t, 0, "withdrawn 1", "unprovide", api, cidV0)
	expectRun(t, cli.ExitUsage, "was kept", "provide", "backup", api, path)
	if entries, err := os.ReadDir(backups); err != nil || len(entries) != 3 || entries[0].Name() != ".a*.backup.2.tmp" {
		t.Errorf("the directory has %v with error %v, expected the backup and the temporary files 2 and 3", entries, err)
	}
}

func TestAuditDuringAnnouncesDoesNotAdviseProvidingAgain(t *testing.T) {
	t.Parallel()
	for unconfirmedCount, expected := range map[int]string{0: "provide those ids again", 5: "repeat the command once"} {
		api := startMockAPI(t, func(r *http.Request) any {
			var status httpapi.Status
			if status.Provider.UnconfirmedCount = unconfirmedCount; r.Method == http.MethodGet {
				return status
			}
			return map[string]any{"is_final": true, "keyspaces": []any{map[string]any{"keyspace": 1, "is_required": true, "missing": 1}}}
		})
		expectRun(t, cli.ExitNotFound, expected, "provide", "verify", api)
	}
}
