package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// The network has a record of only one id, as after the holders have dropped the other's withdrawal.
// The restored provider reaches no server, so it can adopt nothing before its own backup.
func TestBackupBeforeTheAdoptionOfWithdrawalsIsCheckedAtItsRestore(t *testing.T) {
	t.Parallel()
	network, ids := nodetest.StartForTest(t), newMultihashes("id", 2)
	online := newConfig(t, network.Config, config.RoleClient)
	provider := startNode(t, online)
	_, err := provider.Provide(t.Context(), ids[:1], time.Minute)
	storetest.RequireNoError(t, err)
	closeNode(t, provider)

	offline := online
	offline.Network = network.Config.Clone()
	silent := nodetest.NewSilentConfig(t)
	offline.Network.Coordinators[0].Address, offline.Network.Bootstrap = silent.Coordinators[0].Address, nil
	offline.DataDirectory = t.TempDir()
	provider = startNode(t, offline)
	_, err = provider.ProvideStream(t.Context(), yieldAll(ids, func() {}), time.Millisecond, nil)
	storetest.RequireNoError(t, err)
	var first, second bytes.Buffer
	_, err = provider.WriteBackup(t.Context(), &first)
	storetest.RequireNoError(t, err)
	closeNode(t, provider)

	online.DataDirectory = t.TempDir()
	result, err := node.RestoreCatalog(t.Context(), online, &first, node.RestoreOptions{})
	if result.RestoredCount != 2 || err != nil {
		t.Fatalf("the first restore returned %+v and %v, expected 2 ids without a check", result, err)
	}
	offline.DataDirectory = online.DataDirectory
	provider = startNode(t, offline)
	_, err = provider.WriteBackup(t.Context(), &second)
	storetest.RequireNoError(t, err)
	closeNode(t, provider)

	online.DataDirectory = t.TempDir()
	if result, err = node.RestoreCatalog(t.Context(), online, &second, node.RestoreOptions{}); result.OmittedCount != 1 || err != nil {
		t.Errorf("the second restore returned %+v and %v, expected 1 omitted id", result, err)
	}
}
