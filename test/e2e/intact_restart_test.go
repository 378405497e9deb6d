package e2e

import (
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// The snapshots are restored in place and keep their markers, so only the watermark in memory can reveal them.
func TestOnlyKilledServersWithRolledBackStoresVerify(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("other systems keep no watermark in memory")
	}
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	killed := network.getPeers(roleServer)[:4]
	restored := killed[:2]
	network.sendSignal(syscall.SIGSTOP, restored...)
	runOnDirectories(t, `cp -Rp "$1/store" "$1.snapshot"; cd "$1/store"; for s in v*; do rm -r "$1.snapshot/$s/MARKER"; cp -al "$s/MARKER" "$1.snapshot/$s"; done`, restored...)
	network.sendSignal(syscall.SIGCONT, restored...)
	network.waitUntilStable()
	records := provideRecords(t, 5, providers...)

	network.sendSignal(syscall.SIGKILL, killed...)
	runOnDirectories(t, `rm -r "$1/store"; mv "$1.snapshot" "$1/store"`, restored...)
	network.runDevnet("start", killed.Names()...)
	for index, server := range killed {
		log, err := os.ReadFile(server.LogFile)
		requireNoError(t, err)
		if isVerifying := strings.Contains(string(log), "the store may be a snapshot"); isVerifying != (index < len(restored)) || mentionsBackup(t, server) {
			t.Errorf("%s has verified its store: %t, and found a copy: %t, expected %t and false", server.Name, isVerifying, mentionsBackup(t, server), index < len(restored))
		}
	}
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)
}
