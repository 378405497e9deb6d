package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
)

func TestSurvivorsOfAnOutageRenewRecordsWithoutCoordinators(t *testing.T) {
	t.Parallel()
	const lifetime = 12 * time.Second
	network := startNetwork(t, "--servers 20 --hold --record-lifetime "+lifetime.String())
	providers, readers := network.getClientPairs()
	servers := network.getPeers(roleServer)
	records := provideRecords(t, 3, providers...)

	network.killPeers(append(network.getPeers(roleCoordinator), servers[3:]...)...)
	time.Sleep(lifetime + time.Second) // every lease from before the crash has then expired
	requireFound(t, records, readers...)
}

// provideWithTimeout announces id, and returns the result whether or not it is stored.
func provideWithTimeout(t *testing.T, provider devnet.Peer, id string, timeout time.Duration) httpapi.ProvideResult {
	t.Helper()
	response, err := provider.NewClient().Provide(newCommandContext(t), []string{id}, timeout)
	requireNoError(t, err)
	return response.Results[0]
}

func TestSplitOfMostServersConfirmsNoRecordOnTheRest(t *testing.T) {
	t.Parallel()
	const listedCount, writeQuorum = 9, 15
	network := startNetwork(t, "--servers 22 --hold")
	providers, readers := network.getClientPairs()
	servers, provider, id := network.getPeers(roleServer), providers[0], newCID()

	network.sendSignal(syscall.SIGSTOP, servers[listedCount:]...)
	waitUntil(t, func() error {
		status, err := provider.NewClient().GetNetworkStatus(newCommandContext(t))
		if err == nil && status.Keyspaces[0].MemberCount != listedCount {
			return fmt.Errorf("v1 has %d members, expected %d", status.Keyspaces[0].MemberCount, listedCount)
		}
		return err
	})
	// The listed servers take the record, so only the quorum keeps it unconfirmed.
	if result := provideWithTimeout(t, provider, id, 15*time.Second); result.IsStored || result.HolderCounts[oldVersion] != listedCount {
		t.Errorf("the announce during the split is %+v, expected it unconfirmed on %d holders", result, listedCount)
	}
	requireFound(t, []storedRecord{{id, provider}}, readers...)

	network.sendSignal(syscall.SIGCONT, servers[listedCount:]...)
	network.waitUntilStable()
	if result := provideWithTimeout(t, provider, id, 15*time.Second); !result.IsStored || result.HolderCounts[oldVersion] < writeQuorum {
		t.Errorf("the announce after the split is %+v, expected it stored on at least %d holders", result, writeQuorum)
	}
}
