package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
)

func TestProvideListReportsProgressBeforeTheListEnds(t *testing.T) {
	client := startServer(t, (&mockPeer{}).newHandler())
	reader, writer := io.Pipe()
	go fmt.Fprintf(writer, "\ufeff/ipfs/%s\r\n# comment\r\nnonsense\r\n", testCID)
	last, err := client.ProvideList(t.Context(), reader, 0, func(progress ProvideProgress) {
		if progress.Accepted == 1 {
			fmt.Fprint(writer, strings.ToUpper(testCID))
			_ = writer.Close()
		}
	})
	if err != nil || last.Stored != 1 || last.Unconfirmed != 1 || last.Invalid != 1 || !strings.HasPrefix(last.LineErrors[0], "line 3: ") ||
		len(last.UnconfirmedCIDs) != 1 || len(last.Holders) != 1 || last.Holders[0] != (HolderRange{Keyspace: 2, Max: 17}) {
		t.Errorf("ProvideList = %+v, %v", last, err)
	}
}

func TestProvideListReturnsTheErrorOfThePeer(t *testing.T) {
	client := startServer(t, (&mockPeer{err: errors.New("the disk is full")}).newHandler())
	_, err := client.ProvideList(t.Context(), strings.NewReader(testCID), 0, func(ProvideProgress) {})
	expectStatusCode(t, err, http.StatusServiceUnavailable)
}

// failingStreamPeer fails a list after its first id.
type failingStreamPeer struct{ mockPeer }

func (*failingStreamPeer) ProvideStream(_ context.Context, multihashes iter.Seq2[[]byte, error], _ time.Duration, onProgress func(announce.Progress)) (announce.Progress, error) {
	multihashes(func([]byte, error) bool { return false })
	onProgress(announce.Progress{HasFailed: true})
	return announce.Progress{}, errors.New("the disk is full")
}

func TestErrorOfThePeerReachesACallerThatIsStillSending(t *testing.T) {
	t.Parallel()
	client := startServer(t, NewPeerServer(&failingStreamPeer{}, (&mockPeer{}).newConfig(config.RoleClient)).Handler)
	list := strings.Repeat(testCID+"\n", 1<<18)
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for range 8 {
				if last, err := client.ProvideList(t.Context(), strings.NewReader(list), 0, func(ProvideProgress) {}); last.Error != "the disk is full" {
					t.Errorf("ProvideList returned %v, expected the error of the peer", err)
				}
			}
		})
	}
	callers.Wait()
}
