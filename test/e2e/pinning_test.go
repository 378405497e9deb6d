package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
)

// expectOutput runs a command against peer, and expects text on either stream.
func expectOutput(t *testing.T, peer devnet.Peer, exitCode int, text string, arguments ...string) {
	t.Helper()
	result := runCommand(t, peer.Version, append(arguments, "--api", peer.API)...)
	if checkExit(t, result, exitCode, ""); !strings.Contains(result.Stdout+result.Stderr, text) {
		t.Fatalf("expected %q: %v", text, result)
	}
}

// waitForCounts waits until the lookups of a list have the counts that find prints.
func waitForCounts(t *testing.T, reader devnet.Peer, path string, foundCount, absentCount int) {
	t.Helper()
	expected := fmt.Sprintf("found %d, not found %d, unavailable 0,", foundCount, absentCount)
	waitUntil(t, func() error {
		if result := runCommand(t, reader.Version, "find", "--api", reader.API, "--from-file", path); !strings.HasPrefix(result.Stderr, expected) {
			return fmt.Errorf("find printed %q, expected %q", result.Stderr, expected)
		}
		return nil
	})
}

// exportPin has Kubo write a CAR file of 1 kB blocks: one for each of parts, and their root.
func (k *kuboNode) exportPin(parts []string) (path string) {
	k.t.Helper()
	path = filepath.Join(k.t.TempDir(), "pin.car")
	var content string
	for _, part := range parts {
		content += fmt.Sprintf("%1024s", part)
	}
	requireNoError(k.t, os.WriteFile(path, []byte(content), 0o600))
	root := k.run("add", "--quieter", "--chunker=size-1024", path)
	runTool(k.t, ".", "sh", append([]string{"-ec", `"$@" >` + path, "sh"}, k.getCommand("dag", "export", "--progress=false", root)...)...)
	return path
}

func TestUnpinningKeepsSharedBlocksAcrossACrashAndARestore(t *testing.T) {
	prepareClients(t)
	network, kubo := startNetwork(t, "--servers 8 --hold"), newKubo(t)
	providers, readers := network.getClientPairs()
	for _, provider := range providers {
		parts := make([]string, 30)
		for index := range parts {
			parts[index] = rand.Text()
		}
		first, second := kubo.exportPin(parts[:20]), kubo.exportPin(parts[10:])
		for range 2 {
			expectOutput(t, provider, 0, "stored 21,", "provide", "--group", "pin 1/a&b", "--from-file", first)
			expectOutput(t, provider, 0, "stored 21,", "provide", "--group", "..", "--replace", "--from-file", second)
		}
		content, err := os.ReadFile(second)
		requireNoError(t, err)
		cut := filepath.Join(t.TempDir(), "cut.car")
		requireNoError(t, os.WriteFile(cut, content[:len(content)/2], 0o600))
		expectOutput(t, provider, 2, "the file is cut off", "provide", "--group", "..", "--replace", "--from-file", cut)
		expectOutput(t, provider, 2, "invalid group name", "provide", "--group", "", "--replace", "--from-file", first)
		backup := filepath.Join(t.TempDir(), "backup")
		for range 2 {
			expectOutput(t, provider, 0, "", "provide", "backup", backup)
		}

		network.killPeers(provider)
		network.runDevnet("start", provider.Name)
		expectOutput(t, provider, 0, "21 ..\n21 pin 1/a&b\n", "provide", "groups")
		expectOutput(t, provider, 0, "withdrawn 11, kept for other groups 10", "unprovide", "--group", "pin 1/a&b")
		expectOutput(t, provider, 0, "the group has no ids", "unprovide", "--group", "pin 1/a&b")
		expectPinStates := func() {
			for _, reader := range readers {
				waitForCounts(t, reader, first, 10, 11)
				waitForCounts(t, reader, second, 21, 0)
			}
		}
		expectPinStates()

		restore := func(exitCode int, message, path string) {
			t.Helper()
			checkExit(t, runCommand(t, provider.Version, "provide", "restore", "--data-dir", provider.DataDirectory, path), exitCode, message)
		}
		restore(1, "in use by another process", backup)
		network.killPeers(provider)
		restore(2, "move it away first", backup)
		requireNoError(t, os.RemoveAll(filepath.Join(provider.DataDirectory, "catalog")))
		restore(2, "not a complete backup", first)
		restore(0, "restored 32 ids", backup)
		network.runDevnet("start", provider.Name)
		waitUntil(t, func() error {
			if status := getPeerStatus(t, provider); status.ProvidedCount != 21 {
				return fmt.Errorf("the peer provides %d ids, expected 21", status.ProvidedCount)
			}
			return nil
		})
		expectPinStates()
		if names := runCommand(t, provider.Version, "provide", "groups", "--api", provider.API).Stdout; !slices.Contains(strings.Split(names, "\n"), "21 ..") {
			t.Errorf("the restored groups are %q, expected the second pin", names)
		}
	}
}
