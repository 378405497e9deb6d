package cli_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// newShellCommand runs serve on directory after the shell commands in prefix, with the shell's process id.
func newShellCommand(t *testing.T, prefix, directory string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "sh", "-c", prefix+`; exec "$0" serve --data-dir "$1"`, os.Args[0], directory)
}

func TestIdleConnectionsLeaveDescriptorsForTheStore(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	server := startCommand(t, newShellCommand(t, "ulimit -n 256", directory))
	server.waitUntilReady(t)
	for range 300 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.apiURL, "http://"))
		storetest.RequireNoError(t, err)
		defer conn.Close()
		// After a request, only the idle timeout of 2 minutes would close the connection.
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		// The connection is idle only after the response. A table full of running requests refuses new callers.
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		storetest.RequireNoError(t, err)
		storetest.RequireNoError(t, response.Body.Close())
	}
	// The first announce creates the catalog's files.
	expectRun(t, 0, "stored 1,", "provide", "--api", server.apiURL, cidV0)
	server.sendSignal(t, syscall.SIGTERM)
	if server.expectExit(t, 0); strings.Contains(server.log.String(), "too many open files") {
		t.Errorf("the process ran out of descriptors:\n%s", &server.log)
	}
}

func TestCallsWaitThroughARestartOnAnInheritedSocket(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	storetest.RequireNoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	storetest.RequireNoError(t, err)
	defer socket.Close()
	startClient := func() *process {
		command := newShellCommand(t, "export LISTEN_PID=$$ LISTEN_FDS=1 WAYFERN_ROLE=client", directory)
		command.ExtraFiles = []*os.File{socket}
		return startCommand(t, command)
	}
	client := startClient()
	client.waitUntilReady(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		client.sendSignal(t, signal)
		client.expectExit(t, map[syscall.Signal]int{syscall.SIGKILL: -1}[signal])
		conn, err := net.Dial("tcp", listener.Addr().String())
		storetest.RequireNoError(t, err)
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		var command sync.WaitGroup
		command.Go(func() {
			expectRun(t, 0, "stored 1,", "provide", "--api", listener.Addr().String(), "--timeout=2m", nodetest.NewCID(signal.String()).String())
		})
		client = startClient()
		command.Wait()
		expectResponse(t, conn, http.StatusOK)
	}
}

// expectResponse reads one response and closes conn.
func expectResponse(t *testing.T, conn net.Conn, statusCode int) {
	t.Helper()
	defer conn.Close()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	storetest.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != statusCode {
		t.Errorf("the response has status %d, expected %d", response.StatusCode, statusCode)
	}
}

func TestInvalidInheritedSocketIsAnError(t *testing.T) {
	t.Parallel()
	for message, prefix := range map[string]string{`LISTEN_FDS is "2"`: "export LISTEN_FDS=2", "inherited socket": "export LISTEN_FDS=1; exec 3</dev/null"} {
		command := newShellCommand(t, prefix+"; export LISTEN_PID=$$", initIsolatedServer(t))
		command.Env = append(os.Environ(), mainVariable+"=1")
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != cli.ExitError || !strings.Contains(string(output), message) {
			t.Errorf("after %q, serve ended with %v and printed %q, expected %q", prefix, err, output, message)
		}
	}
}

// No server answers, so the lookup lasts until its timeout.
func TestRunningLookupFinishesAtAStop(t *testing.T) {
	t.Parallel()
	client := startProcess(t, initIsolatedServer(t), "--role=client")
	conn, err := net.Dial("tcp", strings.TrimPrefix(client.apiURL, "http://"))
	storetest.RequireNoError(t, err)
	fmt.Fprintf(conn, "GET /api/v1/find/%s?timeout=3s HTTP/1.1\r\nHost: localhost\r\n\r\n", cidV0)
	expectRun(t, 0, "role", "status", "--api", client.apiURL) // connections are accepted in order
	client.sendSignal(t, syscall.SIGTERM)
	expectResponse(t, conn, http.StatusOK)
	client.expectExit(t, 0)
}

func TestSIGHUPIsLoggedAndIgnored(t *testing.T) {
	t.Parallel()
	client := startProcess(t, initIsolatedServer(t), "--role=client")
	client.sendSignal(t, syscall.SIGHUP)
	client.readUntil(t, "ignoring SIGHUP")
	expectRun(t, 0, "role", "status", "--api", client.apiURL)
}
