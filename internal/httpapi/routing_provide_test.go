package httpapi

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

var testKey = identity.NewKey([32]byte{1})

func newProvidePayload(age time.Duration) string {
	return fmt.Sprintf(`{"Keys":[%q],"Timestamp":%d,"AdvisoryTTL":1,"ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/1","/future-transport"]}`,
		testCID, time.Now().Add(-age).UnixMilli(), testKey.ID())
}

func signProvideCall(key identity.Key, payload string) string {
	hash := sha256.Sum256([]byte(payload))
	signature := key.Sign(hash[:])
	return fmt.Sprintf(`{"Providers":[{"Schema":"bitswap","Protocol":"transport-bitswap","Signature":"m%s","Payload":%s}]}`,
		base64.RawStdEncoding.EncodeToString(signature[:]), payload)
}

// putProvideCall sends body from another host, without the token.
func putProvideCall(handler http.Handler, body string) *httptest.ResponseRecorder {
	request := newLocalRequest(http.MethodPut, "/routing/v1/providers/", body)
	request.RemoteAddr = "192.0.2.1:1"
	return serve(handler, request)
}

// storingPeer confirms every multihash.
type storingPeer struct {
	mockPeer
	multihashCount int
}

func (p *storingPeer) StartProvide(_ context.Context, multihashes [][]byte) (func() ([]announce.Result, error), error) {
	p.multihashCount += len(multihashes)
	results := make([]announce.Result, len(multihashes))
	for i := range results {
		results[i].IsStored, results[i].Expiry = true, time.Now().Add(time.Hour)
	}
	return func() ([]announce.Result, error) { return results, nil }, nil
}

func TestProvideCallAnnouncesContentAndTheAddressRecordOnce(t *testing.T) {
	peer := &storingPeer{}
	handler := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler
	for _, expectedCount := range []int{2, 3} {
		response := putProvideCall(handler, signProvideCall(testKey, newProvidePayload(0)))
		var body provideCallResponse
		if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || len(body.ProvideResults) != 1 || body.ProvideResults[0].AdvisoryTTL.Round(time.Hour) != time.Hour {
			t.Fatalf("got %d %s, expected one result that lasts an hour", response.Code, response.Body)
		}
		if peer.multihashCount != expectedCount || fmt.Sprint(peer.addresses) != "[/ip4/127.0.0.1/tcp/1]" {
			t.Errorf("announced %d multihashes at %v, expected %d at the valid address", peer.multihashCount, peer.addresses, expectedCount)
		}
	}
}

func decodeProvideResult(t *testing.T, response *httptest.ResponseRecorder) provideCallResult {
	t.Helper()
	var body provideCallResponse
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || response.Code != http.StatusOK || len(body.ProvideResults) != 1 {
		t.Errorf("got %d %s, expected 200 with one result", response.Code, response.Body)
		return provideCallResult{}
	}
	return body.ProvideResults[0]
}

func TestProvideCallReportsAnUnconfirmedRecordWithoutFailing(t *testing.T) {
	result := decodeProvideResult(t, putProvideCall((&mockPeer{}).newHandler(), signProvideCall(testKey, newProvidePayload(0))))
	if result.UnconfirmedCount != 1 || result.AdvisoryTTL != 0 {
		t.Errorf("got %+v, expected 1 unconfirmed record and no lifetime", result)
	}
}

func TestProvideCallSkipsInvalidKeys(t *testing.T) {
	peer := &storingPeer{}
	payload := strings.Replace(newProvidePayload(0), `"Keys":[`, `"Keys":["bafkqaaa","nonsense",`, 1)
	result := decodeProvideResult(t, putProvideCall(NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler, signProvideCall(testKey, payload)))
	if result.InvalidCount != 2 || result.UnconfirmedCount != 0 || peer.multihashCount != 2 {
		t.Errorf("got %+v after %d announces, expected 2 invalid keys, and the valid one and the address record announced", result, peer.multihashCount)
	}
}

// congestedPeer has a full queue at first, and then confirms nothing until release is closed.
type congestedPeer struct {
	storingPeer
	refusalCount int
	queued       sync.WaitGroup
	release      chan struct{}
}

func (p *congestedPeer) StartProvide(ctx context.Context, multihashes [][]byte) (func() ([]announce.Result, error), error) {
	if p.refusalCount--; p.refusalCount >= 0 {
		return func() ([]announce.Result, error) { return nil, announce.ErrQueueFull }, nil
	}
	wait, err := p.storingPeer.StartProvide(ctx, multihashes)
	p.queued.Done()
	return func() ([]announce.Result, error) {
		<-p.release
		return wait()
	}, err
}

func TestProvideCallsWaitInsteadOfBeingRefused(t *testing.T) {
	const callCount = 3 * maxUnverifiedCallCount
	peer := &congestedPeer{refusalCount: callCount / 2, release: make(chan struct{})}
	handler, call := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler, signProvideCall(testKey, newProvidePayload(0))
	var calls sync.WaitGroup
	peer.queued.Add(callCount)
	for range callCount {
		calls.Go(func() {
			if decodeProvideResult(t, putProvideCall(handler, call)).AdvisoryTTL == 0 {
				peer.queued.Done() // the test has failed, and must not wait for this call
			}
		})
	}
	peer.queued.Wait()
	close(peer.release)
	calls.Wait()
}

func TestStalledBodiesFailNoProvideCall(t *testing.T) {
	peer := &storingPeer{}
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewPeerServer(peer, peer.newConfig(config.RoleClient)).Server
	server.Config.ReadTimeout = 2 * time.Second
	server.Start()
	defer server.Close()
	call := signProvideCall(testKey, newProvidePayload(0))
	// sendPrefix sends the first sentSize bytes of body.
	sendPrefix := func(body string, sentSize int) net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil {
			_, err = fmt.Fprintf(conn, "PUT /routing/v1/providers HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body[:sentSize])
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	expectSuccess := func(conn net.Conn) {
		t.Helper()
		defer func() { _ = conn.Close() }()
		_ = conn.SetReadDeadline(time.Now().Add(readTimeout / 2))
		if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, "200 OK") {
			t.Errorf("the status line is %q with error %v, expected 200", line, err)
		}
	}

	largeCall := call + strings.Repeat(" ", 2*smallProvideCallSize)
	var stalled []net.Conn
	for range 2 * maxUnverifiedCallCount {
		stalled = append(stalled, sendPrefix(largeCall, len(largeCall)-1))
	}
	time.Sleep(server.Config.ReadTimeout / 4) // lets them take every slot
	waiting := sendPrefix(largeCall, len(largeCall)-1)
	expectSuccess(sendPrefix(call, len(call)))

	time.Sleep(server.Config.ReadTimeout) // the waiting call's first deadline passes
	for _, conn := range stalled {
		_ = conn.Close()
	}
	if _, err := io.WriteString(waiting, " "); err != nil {
		t.Fatal(err)
	}
	expectSuccess(waiting)
}

func TestRefusedProvideCallChangesNothing(t *testing.T) {
	valid := signProvideCall(testKey, newProvidePayload(0))
	for name, test := range map[string]struct {
		body     string
		expected int
	}{
		"another key":      {signProvideCall(identity.GenerateKey(), newProvidePayload(0)), 403},
		"changed payload":  {strings.Replace(valid, "tcp/1", "tcp/2", 1), 403},
		"no signature":     {strings.Replace(valid, "Signature", "Other", 1), 403},
		"long signature":   {strings.Replace(valid, `"m`, `"z`+strings.Repeat("2", 900_000), 1), 403},
		"old timestamp":    {signProvideCall(testKey, newProvidePayload(time.Hour)), 403},
		"future timestamp": {signProvideCall(testKey, newProvidePayload(-time.Hour)), 403},
		"another schema":   {strings.Replace(valid, `"bitswap"`, `"peer"`, 1), 422},
		"no record":        {"{}", 422},
		"invalid payload":  {signProvideCall(testKey, "[]"), 400},
		"truncated":        {valid[:len(valid)-1], 400},
		"too large":        {valid + strings.Repeat(" ", maxProvideCallSize), 413},
	} {
		mock := &mockPeer{}
		if response := putProvideCall(mock.newHandler(), test.body); response.Code != test.expected || mock.writeCount.Load() != 0 {
			t.Errorf("%s: got %d %s and %d writes, expected %d and none", name, response.Code, response.Body, mock.writeCount.Load(), test.expected)
		}
	}
}

// FuzzProvideCall sends its input both as a body and as a signed payload.
func FuzzProvideCall(f *testing.F) {
	f.Add(newProvidePayload(0))
	f.Add(signProvideCall(identity.NewKey([32]byte{2}), newProvidePayload(0)))
	f.Fuzz(func(t *testing.T, text string) {
		peer := &storingPeer{}
		handler := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler
		if putProvideCall(handler, text).Code == http.StatusOK || peer.writeCount.Load() > 0 {
			t.Fatal("a call without this peer's signature was accepted")
		}
		statusCode := putProvideCall(handler, signProvideCall(testKey, text)).Code
		if statusCode >= http.StatusInternalServerError || (statusCode == http.StatusOK) != (peer.multihashCount > 0) {
			t.Fatalf("the status is %d after %d announces", statusCode, peer.multihashCount)
		}
	})
}
