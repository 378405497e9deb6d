package httpapi

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

func expectStatusCode(t *testing.T, err error, expected int) {
	t.Helper()
	if failure, isFailure := errors.AsType[*Error](err); !isFailure || failure.StatusCode != expected {
		t.Errorf("error = %#v, expected status %d", err, expected)
	}
}

func TestClientReadsStatus(t *testing.T) {
	client := startServer(t, (&mockPeer{}).newHandler())
	genesis := Policy{MinReadVersion: 1, Required: []int{1}, Complete: []int{1}}
	expected := Status{
		Role: config.RoleServer, Version: 2, PeerID: testEndpoint.ID, NetworkID: identity.NetworkID{5}, Address: testEndpoint.Address,
		PID: os.Getpid(), IsReady: true, Policy: &genesis, ProvidedCount: 7, Keyspaces: []peer.KeyspaceStatus{{Keyspace: 1, EntryCount: 3}},
	}
	if status, err := client.GetStatus(t.Context()); err != nil || !reflect.DeepEqual(status, expected) {
		t.Errorf("GetStatus = %+v, %v, expected %+v", status, err, expected)
	}
	expectedNetwork := NetworkStatus{Epoch: 9, InstalledPolicy: genesis, CommandSequence: 4, Keyspaces: []NetworkKeyspace{{Keyspace: 1, MemberCount: 8}}}
	if status, err := client.GetNetworkStatus(t.Context()); err != nil || !reflect.DeepEqual(status, expectedNetwork) {
		t.Errorf("GetNetworkStatus = %+v, %v, expected %+v", status, err, expectedNetwork)
	}
}

func TestClientFindPassesTheTimeoutAndReturnsNoNull(t *testing.T) {
	client := startServer(t, (&mockPeer{find: func(_ context.Context, options lookup.Options) lookup.Result {
		return lookup.Result{Outcome: lookup.Unavailable, Reason: options.Timeout.String()}
	}}).newHandler())
	response, err := client.Find(t.Context(), "/ipfs/"+testCID, 1500*time.Microsecond)
	if err != nil || response.Outcome != lookup.Unavailable || response.Reason != "1.5ms" || response.Providers == nil {
		t.Errorf("Find = %#v, %v", response, err)
	}
	response, err = startServer(t, newFinder(lookup.Found, newProvider(time.Hour)).newHandler()).Find(t.Context(), testCID, 0)
	if err != nil || len(response.Providers) != 1 || response.Providers[0].Addresses == nil {
		t.Errorf("Find = %#v, %v, expected one provider with an empty address list", response, err)
	}
}

func TestClientSplitsLongLists(t *testing.T) {
	client, cids := startServer(t, (&mockPeer{}).newHandler()), slices.Repeat([]string{testCID}, MaxCIDCount+2)
	response, err := client.Provide(t.Context(), cids, 0)
	if err != nil || response.Unconfirmed != 2 || response.Stored != MaxCIDCount || len(response.Results) != len(cids) {
		t.Fatalf("Provide = %d stored, %d unconfirmed, %v", response.Stored, response.Unconfirmed, err)
	}
	if last := response.Results[len(cids)-1]; last.CID != testCID || !last.IsStored || !maps.Equal(last.HolderCounts, map[keyspace.Version]int{2: 17}) {
		t.Errorf("last result = %+v", last)
	}
	if count, err := client.Withdraw(t.Context(), cids); err != nil || count != len(cids) {
		t.Errorf("Withdraw = %d, %v, expected %d", count, err, len(cids))
	}
}

func TestBadBodiesReachNoPeer(t *testing.T) {
	mock := &mockPeer{}
	for body, expected := range map[string]int{
		``:                                     400,
		`{"cids": [`:                           400,
		`{"cid": []}`:                          400,
		`{"cids": []} {}`:                      400,
		`{"cids": ["` + testCID + `", "bad"]}`: 422,
		`{"cids": [` + strings.Repeat(`"",`, MaxCIDCount) + `""]}`:  413,
		`{"cids": ["` + strings.Repeat("b", maxRequestSize) + `"]}`: 413,
	} {
		if response := serve(mock.newHandler(), newLocalRequest(http.MethodPost, providePath, body)); response.Code != expected {
			t.Errorf("body %.40q = %d %s, expected %d", body, response.Code, response.Body, expected)
		}
	}
	if response := serve(mock.newHandler(), newLocalRequest(http.MethodPost, commandPath, `{"command": "AQ=="}`)); response.Code != 400 {
		t.Errorf("truncated command = %d, expected 400", response.Code)
	}
	if count := mock.writeCount.Load(); count != 0 {
		t.Errorf("%d requests reached the peer", count)
	}
}

func TestStopHandsOffOnlyOnRequestAndStopsDespiteAFailure(t *testing.T) {
	mock := &mockPeer{err: errors.New("timeout")}
	client := startServer(t, mock.newHandler())
	for index, handoff := range []bool{false, true} {
		if err := client.Stop(t.Context(), handoff); err != nil || mock.leaveCount.Load() != int64(index) || mock.stopCount.Load() != int64(index+1) {
			t.Errorf("Stop(%t) = %v after %d handoffs and %d stops", handoff, err, mock.leaveCount.Load(), mock.stopCount.Load())
		}
	}
}

func TestRefusalsKeepTheirCause(t *testing.T) {
	for expected, cause := range map[int]error{
		403: wire.NewFailure(wire.FailureForbidden, "not an operator"),
		409: errors.Join(wire.NewFailure(wire.FailureRefused, "too few members")),
		503: errors.New("no coordinator could answer"),
	} {
		err := startServer(t, (&mockPeer{err: cause}).newHandler()).PrepareDowngrade(t.Context(), 0)
		if expectStatusCode(t, err, expected); err != nil && err.Error() != cause.Error() {
			t.Errorf("error = %q, expected %q", err, cause)
		}
	}
}

func TestCoordinatorRelaysCommandsButServesNoRecords(t *testing.T) {
	mock := &mockPeer{}
	client := startServer(t, NewCoordinatorServer(mockCoordinator{mock}, mock.newConfig(config.RoleCoordinator)).Handler)
	if status, err := client.GetStatus(t.Context()); err != nil || !status.IsReady || !status.IsLeader || status.Keyspaces == nil {
		t.Errorf("GetStatus = %+v, %v", status, err)
	}
	prefix, _ := keyspace.ParsePrefix("101")
	command := policy.Command{Kind: policy.CommandWaive, Prefix: prefix, Sequence: 5}
	command.Sign(identity.NetworkID{5}, identity.GenerateKey())
	if err := client.ExecuteCommand(t.Context(), command); err != nil || mock.writeCount.Load() != 1 || mock.command != command {
		t.Errorf("ExecuteCommand = %v, and relayed %+v, expected %+v", err, mock.command, command)
	}
	_, err := client.Find(t.Context(), testCID, 0)
	expectStatusCode(t, err, http.StatusNotImplemented)
	if err := client.Stop(t.Context(), true); err != nil || mock.stopCount.Load() != 1 {
		t.Errorf("Stop = %v after %d stops", err, mock.stopCount.Load())
	}
}

func TestClientRejectsOtherURLsAndServices(t *testing.T) {
	for _, baseURL := range []string{"", "ftp://127.0.0.1", "http://", "http://127.0.0.1:port", "http://127.0.0.1/?a"} {
		if _, err := NewClient(baseURL); err == nil {
			t.Errorf("NewClient(%q) succeeded", baseURL)
		}
	}
	if client, err := NewClient(":4180/"); err != nil || client.baseURL != "http://localhost:4180" {
		t.Errorf("NewClient = %v, %v", client, err)
	}
	if _, err := startServer(t, http.NotFoundHandler()).GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "is not a Wayfern API") {
		t.Errorf("GetStatus = %v", err)
	}
}

func TestListThatFailsHalfwayIsAnError(t *testing.T) {
	mock := &mockPeer{err: errors.New("the disk has failed")}
	if err := startServer(t, mock.newHandler()).ListProvided(t.Context(), io.Discard); err == nil {
		t.Error("ListProvided reported a complete list")
	}
}
