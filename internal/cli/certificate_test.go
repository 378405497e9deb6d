package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/transport/udp/udptest"
)

// initCertifyingNetwork returns the directory of a coordinator at address, which has the network file, and the flag of the operator's key.
func initCertifyingNetwork(t *testing.T, address string) (directory, keyFlag string) {
	t.Helper()
	directory, operatorDirectory := t.TempDir(), t.TempDir()
	id := expectRun(t, 0, "", "init", "--role=coordinator", "--data-dir", directory, "--listen", address, "--api=127.0.0.1:0")
	operator := expectRun(t, 0, "", "init", "--role=operator", "--data-dir", operatorDirectory)
	expectRun(t, 0, "", "init", "network", "--development", "--coordinator", id+"@"+address, "--operator", operator, "--output", filepath.Join(directory, config.NetworkFileName))
	return directory, "--operator-key=" + filepath.Join(operatorDirectory, config.KeyFileName)
}

func TestCertificateCommandsRefuseBadInputAndKeepTheInstalledOne(t *testing.T) {
	t.Parallel()
	coordinator, key := initCertifyingNetwork(t, "127.0.0.1:1")
	otherCoordinator, otherKey := initCertifyingNetwork(t, "127.0.0.1:1")
	networkFile := filepath.Join(coordinator, config.NetworkFileName)
	if network, err := config.LoadNetwork(networkFile); err != nil || !network.RequireCertificates {
		t.Fatalf("a new network requires no certificates, with error %v", err)
	}
	server, id := initServer(t, networkFile)
	_, otherID := initServer(t, networkFile)
	issue := func(exitCode int, text string, arguments ...string) string {
		t.Helper()
		return expectRun(t, exitCode, text, append([]string{"certificate", "issue", "--network", networkFile}, arguments...)...)
	}
	issue(cli.ExitUsage, "--operator-key is required", id, "--owner=a")
	issue(cli.ExitUsage, `owner is ""`, id, key)
	issue(cli.ExitUsage, `owner is "Acme"`, id, key, "--owner=Acme")
	issue(cli.ExitUsage, "not a base58", id, "x", key, "--owner=a")
	issue(cli.ExitUsage, "not among the operators", id, otherKey, "--owner=a")
	expectRun(t, cli.ExitUsage, "or --owner", "certificate", "revoke", key)
	expectRun(t, cli.ExitUsage, `owner is ""`, "certificate", "revoke", id, key, "--owner=")

	valid := issue(0, id+" of a", otherID, id, key, "--owner=a")
	if result := runWithInput(t.Context(), strings.NewReader(valid), "certificate", "install", "--data-dir", server); result.exitCode != 0 {
		t.Fatalf("install = %+v", result)
	}
	for text, content := range map[string]string{
		"1 for other servers":  issue(0, "", otherID, key, "--owner=a"),
		"for another network":  issue(0, "", id, otherKey, "--owner=a", "--network", filepath.Join(otherCoordinator, config.NetworkFileName)),
		"truncated or damaged": valid[:90],
		"0 for other servers":  "",
	} {
		expectRun(t, cli.ExitUsage, text, "certificate", "install", writeFile(t, content), "--data-dir", server)
	}
	if installed, err := os.ReadFile(filepath.Join(server, config.CertificateFileName)); err != nil || !strings.HasSuffix(valid+"\n", "\n"+string(installed)) {
		t.Errorf("the installed certificate is %q, with error %v", installed, err)
	}
}

func TestRunningServerIsRevokedAndCertifiedAgain(t *testing.T) {
	t.Parallel()
	conn := udptest.ListenOnStablePort(t, udptest.CLIPorts)
	coordinatorDirectory, key := initCertifyingNetwork(t, conn.LocalAddr().String())
	if err := conn.Close(); err != nil {
		t.Fatal(err)
	}
	coordinator, networkFile := startProcess(t, coordinatorDirectory), filepath.Join(coordinatorDirectory, config.NetworkFileName)
	coordinator.waitUntilReady(t)
	directory, id := initServer(t, networkFile)
	api := "--api=" + coordinator.apiURL
	expectRun(t, cli.ExitUsage, "This expels 0 known servers", "certificate", "revoke", id, api, key)
	expectRun(t, 0, "committed as command 1", "certificate", "revoke", id, api, key, "--yes")

	server := startProcess(t, directory)
	server.readUntil(t, "not admitted: an operator has revoked this server")
	expectRun(t, 0, "an operator has revoked this server", "status", "--api", server.apiURL)
	time.Sleep(config.NewDevelopmentParameters(time.Hour).ClockTolerance) // an earlier certificate counts as revoked
	certificate := expectRun(t, 0, "", "certificate", "issue", id, "--network", networkFile, "--owner=example.org", key)
	expectRun(t, 0, "installed", "certificate", "install", writeFile(t, certificate), "--data-dir", directory)
	for deadline := time.Now().Add(nodetest.ReadyTimeout); ; time.Sleep(100 * time.Millisecond) {
		// On a stalled machine the coordinator stops leading for a moment.
		result := runWithInput(t.Context(), strings.NewReader(""), "membership", "list", api)
		if result.exitCode == 0 && strings.Contains(result.stdout, "example.org") {
			break
		}
		if result.exitCode != 0 && result.exitCode != cli.ExitUnavailable || time.Now().After(deadline) {
			t.Fatalf("the server is not listed with its owner: %+v", result)
		}
	}
	if listed := expectRun(t, 0, "", "membership", "list", "--uncertified", api); strings.Contains(listed, id) {
		t.Errorf("the server is listed as uncertified:\n%s", listed)
	}

	expectRun(t, cli.ExitUsage, id, "certificate", "revoke", "--owner=example.org", api, key)
	expectRun(t, 0, "committed as command 2", "certificate", "revoke", "--owner=example.org", api, key, "--yes")
	server.readUntil(t, "not admitted: an operator has revoked the certificate")
}
