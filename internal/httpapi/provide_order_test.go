package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
)

func newProvideCallWithPort(age time.Duration, port int) string {
	return signProvideCall(testKey, strings.Replace(newProvidePayload(age), "tcp/1", fmt.Sprint("tcp/", port), 1))
}

func newHandlerWithState(peer *storingPeer, state store.State) http.Handler {
	settings := peer.newConfig(config.RoleClient)
	settings.ProvideCallState = state
	return NewPeerServer(peer, settings).Handler
}

func TestReplayedProvideCallUndoesNothing(t *testing.T) {
	peer, state := &storingPeer{}, memory.NewState()
	handler := newHandlerWithState(peer, state)
	expectResult := func(name, call string, expectedStatus, expectedPort int) {
		t.Helper()
		previousCount := peer.multihashCount
		statusCode := putProvideCall(handler, call).Code
		if statusCode != expectedStatus || (peer.multihashCount > previousCount) != (expectedStatus == http.StatusOK) ||
			fmt.Sprint(peer.addresses) != fmt.Sprintf("[/ip4/127.0.0.1/tcp/%d]", expectedPort) {
			t.Errorf("%s: got %d, %d announces and %v, expected %d and port %d", name, statusCode, peer.multihashCount-previousCount, peer.addresses, expectedStatus, expectedPort)
		}
	}
	first, second, third := newProvideCallWithPort(3*time.Minute, 1), newProvideCallWithPort(2*time.Minute, 2), newProvideCallWithPort(time.Minute, 3)
	expectResult("first call", first, http.StatusOK, 1)
	expectResult("second call", second, http.StatusOK, 2)
	expectResult("replayed or reordered call", first, http.StatusOK, 2)

	handler = newHandlerWithState(peer, state)
	expectResult("replay after a restart", first, http.StatusForbidden, 2)
	expectResult("new call after a restart", third, http.StatusOK, 3)

	if response := serve(handler, newLocalRequest(http.MethodPost, withdrawPath, `{"cids":["`+testCID+`"]}`)); response.Code != http.StatusOK {
		t.Fatalf("withdraw: got %d %s", response.Code, response.Body)
	}
	expectResult("replay after a withdrawal", third, http.StatusForbidden, 3)
	expectResult("new call after a withdrawal", newProvideCallWithPort(0, 4), http.StatusOK, 4)
}

// Of Kubo's concurrent calls, an older one can wait in an inherited socket's queue while a newer one is served.
func TestCallThatWaitedThroughAStopIsAdmittedUnlessAWithdrawalFollowedIt(t *testing.T) {
	for events, expectedStatus := range map[string]int{
		"stop": 200, "stop stop": 200, "crash": 403, "withdraw stop": 403, "stop withdraw stop": 403, "stop withdraw crash": 403,
	} {
		peer := &storingPeer{}
		settings := peer.newConfig(config.RoleClient)
		settings.ProvideCallState = memory.NewState()
		server := NewPeerServer(peer, settings)
		decodeProvideResult(t, putProvideCall(server.Handler, newProvideCallWithPort(0, 2)))
		withdraw := func() int {
			return serve(server.Handler, newLocalRequest(http.MethodPost, withdrawPath, `{"cids":["`+testCID+`"]}`)).Code
		}
		for event := range strings.FieldsSeq(events) {
			if event == "withdraw" {
				withdraw()
				continue
			}
			if event == "stop" {
				if server.Drain(t.Context()); withdraw() != http.StatusServiceUnavailable {
					t.Errorf("%s: a withdrawal has followed the last save", events)
				}
			}
			server = NewPeerServer(peer, settings)
		}
		if response := putProvideCall(server.Handler, newProvideCallWithPort(time.Second, 1)); response.Code != expectedStatus || fmt.Sprint(peer.addresses) != "[/ip4/127.0.0.1/tcp/2]" {
			t.Errorf("after %s, the older call got %d and left %v, expected %d and the newer address", events, response.Code, peer.addresses, expectedStatus)
		}
	}
}

func TestStateOfFormat1ClosesItsTimestamp(t *testing.T) {
	var order provideOrder
	state := memory.NewState()
	if err := errors.Join(state.SaveState([]byte{1, 100}), order.load(state)); err != nil || order.newestTimestamp != 100 || order.closedTimestamp != 100 {
		t.Errorf("load gave the timestamps %d and %d with error %v, expected 100", order.newestTimestamp, order.closedTimestamp, err)
	}
}

// Kubo's concurrent calls arrive in any order, also while its garbage is withdrawn.
func TestWithdrawalCostsAnEarlierCallOnlyTheWithdrawnKeys(t *testing.T) {
	peer := &storingPeer{}
	handler := newHandlerWithState(peer, memory.NewState())
	delayed := signProvideCall(testKey, strings.Replace(newProvidePayload(time.Second), `"Keys":[`, `"Keys":["bafkqaalb",`, 1))
	decodeProvideResult(t, putProvideCall(handler, newProvideCallWithPort(0, 1)))
	serve(handler, newLocalRequest(http.MethodPost, withdrawPath, `{"cids":["`+testCID+`"]}`))
	previousCount := peer.multihashCount
	if decodeProvideResult(t, putProvideCall(handler, delayed)); peer.multihashCount != previousCount+1 {
		t.Errorf("the delayed call announced %d keys, expected only the one that was not withdrawn", peer.multihashCount-previousCount)
	}
}

func TestWithdrawalsBeyondTheLimitRefuseEveryEarlierCall(t *testing.T) {
	var order provideOrder
	admit := func(timestamp int64) error {
		return order.admit(timestamp, [][]byte{{1}}, func() error { return nil }, func([][]byte) error { return nil })
	}
	if err := admit(2); err != nil {
		t.Fatal(err)
	}
	order.noteWithdrawal(make([][]byte, maxWithdrawalCount+1))
	if earlierErr, laterErr := admit(1), admit(3); earlierErr == nil || laterErr != nil || len(order.withdrawals) > 0 {
		t.Errorf("an earlier call returned %v and a later one %v, with %d withdrawals kept; expected an error, nil and 0", earlierErr, laterErr, len(order.withdrawals))
	}
}

// blockingPeer has a catalog of one id. Its announces end after a withdrawal.
type blockingPeer struct {
	storingPeer
	admitted, withdrawn chan struct{}
	isProvided          atomic.Bool
}

func (p *blockingPeer) StartProvide(ctx context.Context, multihashes [][]byte) (func() ([]announce.Result, error), error) {
	close(p.admitted)
	select { // an unordered withdrawal runs during this delay
	case <-p.withdrawn:
	case <-time.After(200 * time.Millisecond):
	}
	p.isProvided.Store(true)
	wait, err := p.storingPeer.StartProvide(ctx, multihashes)
	return func() ([]announce.Result, error) {
		select {
		case <-p.withdrawn:
			return wait()
		case <-time.After(30 * time.Second):
			return nil, context.DeadlineExceeded
		}
	}, err
}

func (p *blockingPeer) Withdraw(context.Context, [][]byte) (int, error) {
	p.isProvided.Store(false)
	close(p.withdrawn)
	return 1, nil
}

func TestWithdrawalFollowsAnAdmittedCallWithoutWaitingForItsAnnounce(t *testing.T) {
	peer := &blockingPeer{admitted: make(chan struct{}), withdrawn: make(chan struct{})}
	handler := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler
	statusCodes := make(chan int)
	go func() { statusCodes <- putProvideCall(handler, newProvideCallWithPort(0, 1)).Code }()
	<-peer.admitted
	response := serve(handler, newLocalRequest(http.MethodPost, withdrawPath, `{"cids":["`+testCID+`"]}`))
	if statusCode := <-statusCodes; statusCode != http.StatusOK || response.Code != http.StatusOK || peer.isProvided.Load() {
		t.Errorf("provide got %d, withdraw got %d and isProvided is %t, expected 200, 200 and false", statusCode, response.Code, peer.isProvided.Load())
	}
}

func TestProvideCallIsAdmittedAfterTheClockIsSetBack(t *testing.T) {
	peer, state := &storingPeer{}, memory.NewState()
	if err := state.SaveState(codec.Encode(&savedOrder{time.Now().Add(time.Hour).UnixMilli(), time.Now().Add(time.Hour).UnixMilli()})); err != nil {
		t.Fatal(err)
	}
	if response := putProvideCall(newHandlerWithState(peer, state), newProvideCallWithPort(0, 1)); response.Code != http.StatusOK || len(peer.addresses) != 1 {
		t.Errorf("got %d %s and addresses %v, expected 200 and one address", response.Code, response.Body, peer.addresses)
	}
}

// FuzzProvideCallState starts a server from any saved state.
func FuzzProvideCallState(f *testing.F) {
	f.Add(codec.Encode(&savedOrder{1, 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		state := memory.NewState()
		if err := state.SaveState(data); err != nil {
			t.Fatal(err)
		}
		statusCode := putProvideCall(newHandlerWithState(&storingPeer{}, state), newProvideCallWithPort(0, 1)).Code
		if statusCode != http.StatusOK && statusCode != http.StatusForbidden {
			t.Fatalf("the status is %d, expected 200 or 403", statusCode)
		}
	})
}

func TestReplayedProvideCallDoesNotUndoAWithdrawalOfTheConnector(t *testing.T) {
	peer, call := &storingPeer{}, newProvideCallWithPort(time.Minute, 1)
	server := NewPeerServer(peer, peer.newConfig(config.RoleClient))
	firstStatus := putProvideCall(server.Handler, call).Code
	_, err := server.WithdrawProvided(t.Context(), parseValidKeys([]string{testCID}))
	if status := putProvideCall(server.Handler, call).Code; err != nil || firstStatus != http.StatusOK || status != http.StatusForbidden {
		t.Errorf("the call got %d, the withdrawal %v, and the replay %d, expected 403", firstStatus, err, status)
	}
}

func TestReplayedProvideCallDoesNotRestoreTheAddressRecord(t *testing.T) {
	peer, call := &storingPeer{}, newProvideCallWithPort(time.Minute, 1)
	server := NewPeerServer(peer, peer.newConfig(config.RoleClient))
	putProvideCall(server.Handler, call)
	firstCount := peer.multihashCount
	_, err := server.WithdrawProvided(t.Context(), [][]byte{peer.Endpoint().ID.Multihash()})
	server.api.addressRecordVersion.Store(0) // the mock counts no address withdrawals
	putProvideCall(server.Handler, call)
	replayCount := peer.multihashCount - firstCount
	putProvideCall(server.Handler, newProvideCallWithPort(0, 1))
	if laterCount := peer.multihashCount - firstCount - replayCount; err != nil || replayCount != firstCount-1 || laterCount != firstCount {
		t.Errorf("the call, its replay and a later one announced %d, %d and %d ids (%v), expected only the replay to omit one", firstCount, replayCount, laterCount, err)
	}
}
