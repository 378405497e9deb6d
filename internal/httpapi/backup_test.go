package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// endlessBackupPeer writes a backup until that fails.
type endlessBackupPeer struct {
	mockPeer
	started chan struct{}
	ended   chan error
}

func (p *endlessBackupPeer) WriteBackup(_ context.Context, output io.Writer) (_ int, err error) {
	close(p.started)
	for data := make([]byte, 1<<20); err == nil; {
		_, err = output.Write(data)
	}
	p.ended <- err
	return 0, err
}

// The caller reads slowly, so that no write reaches writeTimeout.
func TestDrainEndsARunningBackup(t *testing.T) {
	t.Parallel()
	peer := &endlessBackupPeer{started: make(chan struct{}), ended: make(chan error, 1)}
	server := NewPeerServer(peer, peer.newConfig(config.RoleClient))
	conn, err := net.Dial("tcp", strings.TrimPrefix(startServer(t, server.Handler).baseURL, "http://"))
	storetest.RequireNoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n", backupPath, tokenHeader)
	go func() {
		defer conn.Close() // the server lingers until then
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, conn, 1<<20)
		}
	}()
	<-peer.started
	server.Drain(t.Context())
	select {
	case err := <-peer.ended:
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the backup ended with %v, expected its deadline", err)
		}
	case <-time.After(time.Minute):
		t.Error("the backup still runs, and would block the close of the catalog")
	}
}
