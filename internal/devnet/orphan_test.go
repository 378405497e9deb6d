package devnet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

const starterVariable = "DEVNET_TEST_STARTER_DIRECTORY"

// A second copy of the test starts processes until it is killed, mostly in the middle of a start.
func TestKilledStarterLeavesNoProcessWithoutItsPID(t *testing.T) {
	if directory := os.Getenv(starterVariable); directory != "" {
		for index := range 200 {
			storetest.RequireNoError(t, pidFile(filepath.Join(directory, strconv.Itoa(index)+".pid")).startProcess(t.Context(), os.DevNull, "sleep", "120"))
		}
		return
	}
	for range 20 {
		directory := t.TempDir()
		starter := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		starter.Env = append(os.Environ(), starterVariable+"="+directory)
		storetest.RequireNoError(t, starter.Start())
		for deadline := time.Now().Add(testTimeout); !pidFile(filepath.Join(directory, "1.pid")).isRunning() && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		_, _ = starter.Process.Kill(), starter.Wait() // Wait reports the signal
		paths, err := filepath.Glob(filepath.Join(directory, "*.pid"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("the starter left the files %v, with error %v", paths, err)
		}
		for _, path := range paths {
			requireStoppable(t, pidFile(path))
		}
	}
}

// requireStoppable kills the process of path, and waits until nothing holds its lock.
func requireStoppable(t *testing.T, path pidFile) {
	t.Helper()
	file, err := os.Open(string(path))
	storetest.RequireNoError(t, err)
	defer file.Close()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		storetest.RequireNoError(t, path.sendSignal(syscall.SIGKILL))
		if isUnlocked, _ := tryLock(file, syscall.LOCK_SH); isUnlocked {
			return
		}
	}
	t.Fatalf("a process holds %s, which does not have its id", path)
}

func TestAdminRequestsCarryThePeersToken(t *testing.T) {
	authorizations := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { authorizations <- r.Header.Get("Authorization") }))
	defer server.Close()
	d, peer := &Devnet{directory: t.TempDir()}, peerState{Name: "server-0", Port: server.Listener.Addr().(*net.TCPAddr).AddrPort().Port()}
	storetest.RequireNoError(t, os.MkdirAll(d.getDataDirectory(peer), 0o700))
	token, err := config.LoadOrCreateToken(d.getDataDirectory(peer))
	storetest.RequireNoError(t, err)
	_ = d.requestExit(t.Context(), peer, StopWithoutHandoff) // the mock's reply is empty
	if authorization := <-authorizations; authorization != "Bearer "+token {
		t.Errorf("the stop request has the Authorization %q, expected the peer's token", authorization)
	}
}
