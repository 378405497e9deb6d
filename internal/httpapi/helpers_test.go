package httpapi

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	testCID       = "bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi"
	providersPath = "/routing/v1/providers/" + testCID
	testToken     = "secret"
	// tokenHeader is for requests that a test writes to a socket.
	tokenHeader = "Authorization: Bearer " + testToken + "\r\n"
)

var testEndpoint = identity.Endpoint{ID: identity.NewKey([32]byte{1}).ID(), Address: netip.MustParseAddrPort("127.0.0.1:4100")}

// mockPeer implements Peer. Its calls fail with err.
type mockPeer struct {
	// Peer is nil, and stands for the methods that no test calls.
	Peer
	find    func(context.Context, lookup.Options) lookup.Result
	err     error
	command policy.Command
	// addresses is the argument of ReportProviderAddresses.
	addresses []multiaddr.Multiaddr

	writeCount, atExpiryCount, leaveCount, stopCount atomic.Int64
}

func (*mockPeer) Endpoint() identity.Endpoint    { return testEndpoint }
func (*mockPeer) GetIncompatibility() error      { return nil }
func (*mockPeer) Registry() *prometheus.Registry { return prometheus.NewRegistry() }

// mockCoordinator implements Coordinator.
type mockCoordinator struct{ *mockPeer }

func (mockCoordinator) FindRecentSurvey(context.Context) (*survey.Result, error) {
	return &survey.Result{}, nil
}

func (mockCoordinator) PlanRebuild(context.Context, coordinator.RebuildRequest) (*coordinator.RebuildPlan, error) {
	return nil, errors.ErrUnsupported
}

func (mockCoordinator) Rebuild(context.Context, *config.Revision) error { return errors.ErrUnsupported }

func (mockCoordinator) GetStatus(context.Context) (coordinator.Status, error) {
	return coordinator.Status{IsReady: true, IsLeader: true}, nil
}

func (m *mockPeer) GetStatus(context.Context) (peer.Status, error) {
	return peer.Status{IsReady: true, Policy: policy.NewGenesis(), ProvidedCount: 7, Keyspaces: []peer.KeyspaceStatus{{Keyspace: 1, EntryCount: 3}}}, m.err
}

func (m *mockPeer) GetNetworkStatus(context.Context) (*wire.NetworkStatus, error) {
	return &wire.NetworkStatus{Epoch: 9, InstalledPolicy: *policy.NewGenesis(), CommandSequence: 4, Keyspaces: []wire.KeyspaceStatus{{Keyspace: 1, MemberCount: 8}}}, m.err
}

func (m *mockPeer) ExecuteCommand(_ context.Context, command policy.Command) error {
	m.command = command
	m.writeCount.Add(1)
	return m.err
}

func (m *mockPeer) Find(ctx context.Context, _ []byte, options lookup.Options) (lookup.Result, error) {
	return m.find(ctx, options), m.err
}

// Provide confirms every multihash of a call but the first.
func (m *mockPeer) Provide(_ context.Context, multihashes [][]byte, _ time.Duration) ([]announce.Result, error) {
	m.writeCount.Add(1)
	results := make([]announce.Result, len(multihashes))
	for i := 1; i < len(results); i++ {
		results[i].IsStored, results[i].HolderCounts[2] = true, 17
	}
	return results, m.err
}

func (m *mockPeer) StartProvide(ctx context.Context, multihashes [][]byte) (func() ([]announce.Result, error), error) {
	results, err := m.Provide(ctx, multihashes, 0)
	return func() ([]announce.Result, error) { return results, err }, nil
}

// ProvideStream reports each multihash, and confirms all but the first.
func (m *mockPeer) ProvideStream(_ context.Context, multihashes iter.Seq2[[]byte, error], _ time.Duration, onProgress func(announce.Progress)) (progress announce.Progress, _ error) {
	m.writeCount.Add(1)
	for multihash, err := range multihashes {
		if err != nil {
			return progress, err
		}
		if progress.AcceptedCount++; progress.AcceptedCount == 1 {
			progress.UnconfirmedCount, progress.UnconfirmedSample = 1, [][]byte{multihash}
		}
		progress.StoredCount, progress.Holders[2].Max = progress.AcceptedCount-1, 17
		onProgress(progress)
	}
	return progress, m.err
}

func (m *mockPeer) ReportProviderAddresses(_ context.Context, addresses []multiaddr.Multiaddr) error {
	m.addresses = addresses
	m.writeCount.Add(1)
	return m.err
}

func (m *mockPeer) Withdraw(_ context.Context, multihashes [][]byte) (int, error) {
	m.writeCount.Add(1)
	return len(multihashes), m.err
}

func (m *mockPeer) WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (int, error) {
	m.atExpiryCount.Add(1)
	return m.Withdraw(ctx, multihashes)
}

func (m *mockPeer) Leave(context.Context, time.Duration) error {
	m.leaveCount.Add(1)
	return m.err
}

func (m *mockPeer) PrepareDowngrade(context.Context, time.Duration) error {
	m.writeCount.Add(1)
	return m.err
}

func (m *mockPeer) newConfig(role config.Role) Config {
	return Config{Token: testToken, Role: role, Version: 2, NetworkID: identity.NetworkID{5}, Stop: func() { m.stopCount.Add(1) }, Logger: slog.New(slog.DiscardHandler)}
}

func (m *mockPeer) newHandler() http.Handler {
	return NewPeerServer(m, m.newConfig(config.RoleServer)).Handler
}

// newFinder returns a peer whose lookups end with outcome.
func newFinder(outcome lookup.Outcome, providers ...lookup.Provider) *mockPeer {
	return &mockPeer{find: func(_ context.Context, options lookup.Options) lookup.Result {
		providers := providers[:min(len(providers), cmp.Or(options.Limit, lookup.DefaultLimit))]
		for _, provider := range providers {
			if options.OnProvider != nil {
				options.OnProvider(provider)
			}
		}
		return lookup.Result{Outcome: outcome, Providers: providers}
	}}
}

func newProvider(lifetime time.Duration, addresses ...string) lookup.Provider {
	provider := lookup.Provider{ID: identity.GenerateKey().ID(), Expiry: time.Now().Add(lifetime)}
	for _, address := range addresses {
		provider.Addresses = append(provider.Addresses, multiaddr.StringCast(address).Bytes())
	}
	return provider
}

func startServer(t *testing.T, handler http.Handler) *Client {
	t.Helper()
	server := httptest.NewUnstartedServer(handler)
	server.Listener, server.Config.ConnState = NewLingeringListener(server.Listener, 0), trackActiveState
	server.Start()
	t.Cleanup(server.Close)
	client, err := NewClient(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	client.Token = testToken
	return client
}

// newLocalRequest returns a request as a local program with the token sends it.
func newLocalRequest(method, path, body string) *http.Request {
	request := httptest.NewRequest(method, "http://127.0.0.1:4180"+path, strings.NewReader(body))
	request.RemoteAddr = "127.0.0.1:50000"
	request.Header.Set("Authorization", "Bearer "+testToken)
	return request
}

// serve passes request to handler without a socket.
func serve(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func (*mockPeer) GetConfiguration(context.Context) (*config.Network, error) {
	return nil, context.Canceled
}

func (*mockPeer) ListServers(context.Context, *wire.GetServers) (*wire.Servers, error) {
	return nil, context.Canceled
}

func (*mockPeer) ProbeCoordinators(context.Context) ([]membership.CoordinatorHealth, error) {
	return nil, context.Canceled
}

func (m *mockPeer) ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), _ *node.ReplaceOptions) (announce.Progress, int, error) {
	progress, err := m.ProvideStream(ctx, multihashes, timeout, onProgress)
	return progress, 0, err
}

// ListProvided yields one part, and then the mock's error.
func (m *mockPeer) ListProvided(context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		_ = yield(nil, nil) && m.err != nil && yield(nil, m.err)
	}
}

func (*mockPeer) GetAddressWithdrawalCount() uint64 { return 0 }
func (*mockPeer) HasContentAddress() bool           { return true }
