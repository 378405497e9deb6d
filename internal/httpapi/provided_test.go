package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/peer"
	software "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// startClientNode returns a real client with the key testKey, and its API.
func startClientNode(t *testing.T, network *config.Network, hooks node.Hooks) (*node.Node, http.Handler) {
	t.Helper()
	started, err := node.Start(node.Config{Network: network, Settings: nodetest.NewSettings(config.RoleClient), Key: testKey, Software: software.NewSoftware(), Hooks: hooks})
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { _ = started.Close() })
	return started, NewPeerServer(started, Config{Token: testToken, Role: config.RoleClient, Logger: slog.New(slog.DiscardHandler)}).Handler
}

func listProvidedCIDs(t *testing.T, client *Client) string {
	t.Helper()
	var list strings.Builder
	storetest.RequireNoError(t, client.ListProvided(t.Context(), &list))
	return list.String()
}

func TestReplayedProvideCallDoesNotUndoAReplacement(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.StartForTest(t).Config, node.Hooks{})
	client, call := startServer(t, handler), signProvideCall(testKey, newProvidePayload(0))
	if response := putProvideCall(handler, call); response.Code != http.StatusOK {
		t.Fatalf("the provide call got %d %s", response.Code, response.Body)
	}
	last, err := client.ReplaceProvided(t.Context(), strings.NewReader(nodetest.NewCID("kept").String()), time.Minute, func(ProvideProgress) {})
	if storetest.RequireNoError(t, err); last.Withdrawn == 0 {
		t.Fatalf("the replacement ended with %+v, expected a withdrawal", last)
	}
	before := listProvidedCIDs(t, client)
	if response := putProvideCall(handler, call); response.Code != http.StatusForbidden || listProvidedCIDs(t, client) != before {
		t.Errorf("the replay got %d and left the list %q, expected 403 and %q", response.Code, listProvidedCIDs(t, client), before)
	}
}

func TestProvideCallRestoresAWithdrawnAddressRecord(t *testing.T) {
	t.Parallel()
	provider, handler := startClientNode(t, nodetest.StartForTest(t).Config, node.Hooks{})
	storetest.RequireNoError(t, provider.WaitUntilReady(t.Context()))
	client, self := startServer(t, handler), cid.NewCidV1(cid.Raw, testKey.ID().Multihash()).String()
	for _, age := range []time.Duration{time.Minute, 0} {
		putProvideCall(handler, signProvideCall(testKey, newProvidePayload(age)))
		if list := listProvidedCIDs(t, client); !strings.Contains(list, self) {
			t.Fatalf("the list is %q after the call of age %s, expected the peer's own id", list, age)
		}
		serve(handler, newLocalRequest(http.MethodPost, withdrawPath, `{"cids":["`+self+`"]}`))
	}
}

func TestRetriedProvideCallSetsItsAddresses(t *testing.T) {
	state := &failingState{State: memory.NewState()}
	for name, setFault := range map[string]func(peer *storingPeer, err error){
		"saving the timestamp fails":  func(_ *storingPeer, err error) { state.err = err },
		"setting the addresses fails": func(peer *storingPeer, err error) { peer.err = err },
	} {
		peer := &storingPeer{}
		state.State = memory.NewState()
		handler, call := newHandlerWithState(peer, state), signProvideCall(testKey, newProvidePayload(0))
		setFault(peer, errors.New("the disk is full"))
		firstCode := putProvideCall(handler, call).Code
		setFault(peer, nil)
		peer.addresses = nil
		if code := putProvideCall(handler, call).Code; firstCode != http.StatusServiceUnavailable || code != http.StatusOK || len(peer.addresses) != 1 {
			t.Errorf("%s: the attempts got %d and %d and set addresses %v, expected 503, 200 and one address", name, firstCode, code, peer.addresses)
		}
	}
}

// failingState fails to save while err is set.
type failingState struct {
	store.State
	err error
}

func (s *failingState) SaveState(state []byte) error {
	if s.err != nil {
		return s.err
	}
	return s.State.SaveState(state)
}

// failingCatalog fails to add while isFull is set.
type failingCatalog struct {
	store.Catalog
	isFull *atomic.Bool
}

func (c failingCatalog) Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error) {
	if c.isFull.Load() {
		return nil, errors.New("the disk is full")
	}
	return c.Catalog.Add(multihashes, firstSerial, state)
}

func TestOpenListEndsWithTheErrorOfThePeer(t *testing.T) {
	t.Parallel()
	for name, expectedText := range map[string]string{"full disk": "the disk is full", "stop": node.ErrClosed.Error()} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			provider, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{WrapStores: func(c *peer.Config) { c.Catalog = failingCatalog{c.Catalog, &isFull} }})
			reader, writer := io.Pipe()
			defer writer.Close()
			timeout := time.AfterFunc(nodetest.ReadyTimeout, func() { _ = writer.Close() })
			go fmt.Fprintln(writer, nodetest.NewCID("first"))
			last, err := startServer(t, handler).ProvideList(t.Context(), reader, time.Millisecond, func(progress ProvideProgress) {
				switch {
				case progress.IsFinal || progress.Processed == 0 || isFull.Swap(true):
				case name == "stop":
					_ = provider.Close()
				default:
					go fmt.Fprintln(writer, nodetest.NewCID("second"))
				}
			})
			if isOpen := timeout.Stop(); !isOpen || err == nil || !strings.Contains(last.Error, expectedText) || last.Accepted != 1 {
				t.Errorf("the list ended with %+v and error %v while open=%t, expected 1 accepted id and %q before its end", last, err, isOpen, expectedText)
			}
		})
	}
}

// After a handler in full duplex has left the end of its body unread, net/http panics if it reuses the connection.
func TestListThatEndsEarlyLogsNoPanic(t *testing.T) {
	t.Parallel()
	var log strings.Builder // the handler of slog serializes its writes
	server := httptest.NewUnstartedServer(NewPeerServer(&stoppedPeer{}, (&mockPeer{}).newConfig(config.RoleClient)).Handler)
	server.Config.ErrorLog = slog.NewLogLogger(slog.NewTextHandler(&log, nil), slog.LevelWarn)
	server.Start()
	for range 20 {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		storetest.RequireNoError(t, err)
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\n"+tokenHeader+"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", provideListPath, len(testCID), testCID)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		storetest.RequireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		time.Sleep(5 * time.Millisecond) // the server waits for the next request
		_, _ = response.Body.Close(), conn.Close()
	}
	if server.Close(); log.String() != "" {
		t.Errorf("the server logged %.200s", log.String())
	}
}

// stoppedPeer reads nothing of a list.
type stoppedPeer struct{ mockPeer }

func (*stoppedPeer) ProvideStream(context.Context, iter.Seq2[[]byte, error], time.Duration, func(announce.Progress)) (announce.Progress, error) {
	return announce.Progress{}, node.ErrClosed
}

// deadlineRecorder notes the write deadline that a handler sets.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func TestListingWaitsForASlowReader(t *testing.T) {
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	if (&mockPeer{}).newHandler().ServeHTTP(recorder, newLocalRequest(http.MethodGet, providedPath, "")); recorder.Code != http.StatusOK || !recorder.deadline.IsZero() {
		t.Errorf("the listing got %d with the write deadline %v, expected 200 and none", recorder.Code, recorder.deadline)
	}
}

// The second list is too long for the server to see the disconnect behind it.
func TestWaitingReplacementEndsWhenItsCallerDisconnects(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{})
	ended := make(chan struct{}, 2)
	client := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		ended <- struct{}{}
	}))
	reader, writer := io.Pipe()
	defer writer.Close()
	started := make(chan struct{})
	onProgress := sync.OnceFunc(func() { close(started) })
	go func() {
		_, _ = client.ReplaceProvided(t.Context(), reader, time.Millisecond, func(ProvideProgress) { onProgress() })
	}()
	fmt.Fprintln(writer, testCID)
	<-started
	conn, err := net.Dial("tcp", strings.TrimPrefix(client.baseURL, "http://"))
	storetest.RequireNoError(t, err)
	list := strings.Repeat(testCID+"\n", 200)
	fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: localhost\r\n"+tokenHeader+"Content-Length: %d\r\n\r\n%s", providedPath, len(list), list)
	storetest.RequireNoError(t, conn.Close())
	select {
	case <-ended:
	case <-time.After(nodetest.ReadyTimeout):
		t.Error("the request of a caller that is gone still waits to replace the catalog")
	}
}

func TestWaitingReplacementGetsTheContinueThatItExpects(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{})
	client, started := startServer(t, handler), make(chan struct{})
	reader, writer := io.Pipe()
	defer writer.Close()
	onProgress := sync.OnceFunc(func() { close(started) })
	go func() {
		_, _ = client.ReplaceProvided(t.Context(), reader, time.Millisecond, func(ProvideProgress) { onProgress() })
	}()
	fmt.Fprintln(writer, testCID)
	<-started
	conn, err := net.Dial("tcp", strings.TrimPrefix(client.baseURL, "http://"))
	storetest.RequireNoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: localhost\r\n"+tokenHeader+"Expect: 100-continue\r\nContent-Length: 1\r\n\r\n", providedPath)
	var protocol, statusCode string
	if _, err := fmt.Fscan(conn, &protocol, &statusCode); err != nil || statusCode != "100" {
		t.Errorf("the first response has the status %q and error %v, expected 100", statusCode, err)
	}
}
